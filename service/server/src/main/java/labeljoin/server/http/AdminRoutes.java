package labeljoin.server.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import labeljoin.control.AdminClient;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.model.Manifest;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.Policy;
import labeljoin.core.record.Schema;
import labeljoin.core.request.FieldNames;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.learning.declaration.Resolution;
import labeljoin.learning.trainer.ModelAdmin;
import labeljoin.learning.trainer.Reproduction;
import labeljoin.learning.trainer.protocol.TrainingProtocol;
import labeljoin.node.NodeServices;
import labeljoin.server.api.Blocking;
import labeljoin.server.api.ScorerApi;
import labeljoin.server.http.json.ClusterWriter;
import labeljoin.server.http.json.JsonInput;
import labeljoin.server.http.json.JsonOutput;
import labeljoin.server.http.json.PolicyJson;
import labeljoin.server.security.Authorizer;

/** The operator's commands. Each may be sent again after a 503. */
final class AdminRoutes {
  private static final FieldNames FEATURE_FIELDS = new FieldNames(2, "name", "type", "log_only");

  private static final FieldNames AGGREGATE_FIELDS =
      new FieldNames(0, "name", "key", "function", "feature", "window");
  private static final FieldNames RESIZE_FIELDS = new FieldNames(1, "partitions");

  /** A reproduction trains every round since a base checkpoint. */
  private static final Duration REPRODUCTION_TIMEOUT = Duration.ofHours(6);

  private static final Duration RETIREMENT_POLL_PERIOD = Duration.ofMillis(50);
  private static final int RETIREMENT_POLL_COUNT = 160;

  private final ScorerApi api;
  private final ClusterState state;
  private final ClusterClock clock;
  private final AdminClient admin;
  private final ModelAdmin modelAdmin;
  private final CandidateRoutes candidateRoutes;
  private final TokenRoutes tokenRoutes;
  private final ReplacementRoute replacementRoute;
  private final ColdStorageRoutes coldStorageRoutes;
  private final BackupRoutes backupRoutes;
  private final DeclarationRoutes declarationRoutes;
  private final ClusterWriter clusterWriter;

  AdminRoutes(ScorerApi api) {
    NodeServices services = api.services;
    this.api = api;
    state = services.state();
    clock = services.context().getClusterClock();
    admin = new AdminClient(services.context(), services.state());
    modelAdmin = api.modelAdmin;
    candidateRoutes = new CandidateRoutes(api);
    tokenRoutes = new TokenRoutes(api, admin);
    replacementRoute =
        new ReplacementRoute(admin, services.context().getCluster(), api.isTlsEnabled());
    coldStorageRoutes = new ColdStorageRoutes(api, admin);
    declarationRoutes = new DeclarationRoutes(api, modelAdmin);
    backupRoutes = new BackupRoutes(api);
    clusterWriter = new ClusterWriter(api);
  }

  List<Route> getRoutes() {
    return Stream.of(
            createCommands(),
            candidateRoutes.getRoutes(),
            List.of(replacementRoute.getRoute()),
            tokenRoutes.getRoutes(),
            coldStorageRoutes.getRoutes(),
            declarationRoutes.getRoutes(),
            backupRoutes.getRoutes(),
            new ErasureRoutes(api, admin).getRoutes(),
            List.of(QuarantineRoute.createRoute(admin)))
        .flatMap(List::stream)
        .toList();
  }

  private List<Route> createCommands() {
    return List.of(
        createCommand(
            "nodes/{id}/drain",
            request -> getAdmin(request).drainNode(request.getPathString("id"))),
        createCommand(
            "nodes/{id}/cancel-drain",
            request -> getAdmin(request).cancelDrain(request.getPathString("id"))),
        createCommand(
            "nodes/{id}/remove",
            request -> getAdmin(request).removeNode(request.getPathString("id"))),
        createCommand(
            "nodes/{id}/confirm",
            request -> getAdmin(request).confirmDisk(request.getPathString("id"))),
        createRoute("upgrade/finalize", this::finalizeUpgrade),
        createRoute("data-loss", request -> declareDataLost(request)),
        createCommand("clock/confirm", request -> getAdmin(request).confirmTime()),
        createCommand(
            "features",
            request ->
                getAdmin(request)
                    .addFeature(JsonInput.readBody(request.body, AdminRoutes::readFeature))),
        createRoute("features/{name}/retire", this::retireFeature),
        createCommand("aggregates", this::addAggregate),
        createRoute("aggregates/{name}/retire", this::retireAggregate),
        createCommand("policy", this::setPolicy),
        createCommand("policy/clear", request -> getAdmin(request).setPolicy(null)),
        createCommand("sources", request -> ConfigCommands.addSource(getAdmin(request), request)),
        createCommand("windows", request -> ConfigCommands.addWindow(getAdmin(request), request)),
        createCommand(
            "retention", request -> ConfigCommands.setRetention(getAdmin(request), request)),
        createCommand(
            "sources/{name}/resize",
            request ->
                getAdmin(request)
                    .resizeSource(
                        getSourceIndex(request),
                        JsonInput.readBody(request.body, AdminRoutes::readPartitionCount))),
        createCommand(
            "sources/{name}/resume",
            request ->
                getAdmin(request)
                    .resumeSource(
                        getSourceIndex(request),
                        request.getString("retire_topic"),
                        request.getFlag("accept_rejected"),
                        request.findNumber("rejected_count"))),
        createRoute("training/pause", request -> awaitPauseState(getModelAdmin(request).pause())),
        createRoute("training/resume", request -> awaitPauseState(resumeTraining(request))),
        createRoute(
            "models/{version}/pin",
            request ->
                awaitManifest(clusterWriter, getModelAdmin(request).pin(request.getPathVersion()))),
        createCommand("models/unpin", request -> getModelAdmin(request).unpin()),
        createRoute(
            "models/{version}/rollback",
            request ->
                awaitManifest(
                    clusterWriter, getModelAdmin(request).rollback(request.getPathVersion()))),
        createRoute("models/{version}/reproduce", this::reproduce));
  }

  private static Route createRoute(String path, Function<Request, Reply> handler) {
    return new Route(HttpMethod.POST, "/v1/admin/" + path, Authorizer.ADMIN, handler);
  }

  /** Creates a route whose reply is an empty object. */
  private static Route createCommand(String path, Function<Request, CompletableFuture<?>> command) {
    return createRoute(
        path,
        request -> {
          Blocking.await(command.apply(request));
          return Reply.createJson(_ -> {});
        });
  }

  private CompletableFuture<TrainingProtocol.PauseState> resumeTraining(Request request) {
    Resolution resolution = declarationRoutes.readResolution(request);
    if (resolution != null) {
      return getModelAdmin(request).resolveChange(resolution);
    }
    return request.getFlag("accept_feeds")
        ? getModelAdmin(request).acceptFeeds()
        : getModelAdmin(request).resume();
  }

  private AdminClient getAdmin(Request request) {
    return admin.withGuard(request.createGuard());
  }

  private ModelAdmin getModelAdmin(Request request) {
    return modelAdmin.withGuard(request.createGuard());
  }

  private int getSourceIndex(Request request) {
    return api.findSourceIndex(request.getPathString("name"));
  }

  private static int readPartitionCount(JsonInput input) throws IOException {
    int partitionCount = 0;
    int seenMask = 0;
    for (String name = input.nextMember(); name != null; name = input.nextMember()) {
      seenMask = RESIZE_FIELDS.markSeen(seenMask, name);
      if (name.equals("partitions")) {
        partitionCount = input.readOptionalCount(name);
      } else {
        input.skipValue();
      }
    }
    RESIZE_FIELDS.checkRequired(seenMask);
    return partitionCount;
  }

  private CompletableFuture<?> addAggregate(Request request) {
    return getAdmin(request)
        .addAggregate(JsonInput.readBody(request.body, AdminRoutes::readDeclaration));
  }

  /** The controller validates the fields, against its schema. */
  private static String readDeclaration(JsonInput input) throws IOException {
    ObjectNode fields = JsonNodeFactory.instance.objectNode();
    int seenMask = 0;
    for (String name = input.nextMember(); name != null; name = input.nextMember()) {
      seenMask = AGGREGATE_FIELDS.markSeen(seenMask, name);
      fields.put(name, input.readString(name));
    }
    return fields.toString();
  }

  private Reply retireAggregate(Request request) {
    String name = request.getPathString("name");
    return awaitRetirement(
        name, getAdmin(request).retireAggregate(name, request.getFlag("immediately")));
  }

  private Reply retireFeature(Request request) {
    String name = request.getPathString("name");
    CompletableFuture<?> command =
        request.getFlag("immediately")
            ? getAdmin(request).retireFeature(name)
            : getAdmin(request).startRetirement(name);
    return awaitRetirement(name, command);
  }

  /** Waits briefly for the model without the feature, which usually takes a few seconds. */
  private Reply awaitRetirement(String name, CompletableFuture<?> command) {
    Blocking.await(command);
    for (int count = 0; count < RETIREMENT_POLL_COUNT && !isRetiredNow(name); count++) {
      Blocking.sleepNanos(RETIREMENT_POLL_PERIOD.toNanos());
    }
    boolean retired = isRetiredNow(name);
    return Reply.createJson(json -> json.writeBooleanField("retired", retired));
  }

  /** Returns whether the feature is retired on the clock of every scorer. */
  private boolean isRetiredNow(String name) {
    long time = clock.getEventTime() - clock.toEventDuration(ClusterClock.MAX_SKEW_MILLIS);
    return state.getSchema().features().stream()
        .anyMatch(
            feature ->
                feature.name().equals(name) && feature.retired() && feature.isRetiredAt(time));
  }

  private CompletableFuture<?> setPolicy(Request request) {
    Policy policy =
        JsonInput.readBody(request.body, input -> PolicyJson.readPolicy(input, state.getSchema()));
    return getModelAdmin(request).setPolicy(policy);
  }

  private Reply finalizeUpgrade(Request request) {
    int version = Blocking.await(getAdmin(request).finalizeUpgrade());
    return Reply.createJson(json -> json.writeNumberField("protocol_version", version));
  }

  private Reply declareDataLost(Request request) {
    List<String> losses = Blocking.await(getAdmin(request).declareDataLost());
    return Reply.createJson(json -> JsonOutput.writeStrings(json, "losses", losses));
  }

  private static Reply awaitPauseState(CompletableFuture<TrainingProtocol.PauseState> command) {
    TrainingProtocol.PauseState result = Blocking.await(command);
    return Reply.createJson(
        json -> {
          json.writeBooleanField("paused", result.paused());
          json.writeBooleanField("feeds_accepted", result.feedsAccepted());
        });
  }

  static Reply awaitManifest(ClusterWriter clusterWriter, CompletableFuture<Manifest> command) {
    Manifest manifest = Blocking.await(command);
    return Reply.createJson(json -> clusterWriter.writeManifest(json, manifest));
  }

  private Reply reproduce(Request request) {
    Reproduction result =
        Blocking.await(modelAdmin.reproduce(request.getPathVersion()), REPRODUCTION_TIMEOUT);
    return Reply.createJson(
        json -> {
          json.writeNumberField("version", result.version());
          json.writeStringField("expected_sha256", result.expectedSha256());
          json.writeStringField("actual_sha256", result.actualSha256());
          json.writeNumberField("round_count", result.roundCount());
        });
  }

  private static Schema.Feature readFeature(JsonInput input) throws IOException {
    String featureName = "";
    String typeName = "";
    boolean logOnly = false;
    int seenMask = 0;
    for (String name = input.nextMember(); name != null; name = input.nextMember()) {
      seenMask = FEATURE_FIELDS.markSeen(seenMask, name);
      switch (name) {
        case "name" -> featureName = input.readString(name);
        case "type" -> typeName = input.readString(name);
        case "log_only" -> logOnly = input.readBool(name);
        default -> input.skipValue();
      }
    }
    FEATURE_FIELDS.checkRequired(seenMask);
    for (FeatureType type : FeatureType.values()) {
      if (type.getPublicName().equals(typeName)) {
        return new Schema.Feature(featureName, type, false, logOnly);
      }
    }
    throw ServiceException.invalid("type must be float32, float64, int64, bool or string");
  }
}
