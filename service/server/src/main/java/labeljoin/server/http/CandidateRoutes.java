package labeljoin.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.model.Model;
import labeljoin.core.record.Policy;
import labeljoin.learning.importer.ImportedModel;
import labeljoin.learning.importer.ModelHeap;
import labeljoin.learning.quality.ModelReview;
import labeljoin.learning.quality.QualityReport;
import labeljoin.learning.trainer.ModelAdmin;
import labeljoin.learning.trainer.ThresholdFitter;
import labeljoin.learning.trainer.protocol.CandidateReader;
import labeljoin.learning.trainer.protocol.CandidateReader.LoadedCandidate;
import labeljoin.learning.trainer.protocol.CandidateReader.Summary;
import labeljoin.node.NodeServices;
import labeljoin.server.api.Blocking;
import labeljoin.server.api.ScorerApi;
import labeljoin.server.http.json.ClusterWriter;
import labeljoin.server.security.Authorizer;

/** The calls that import models, and list, promote and delete candidates (rule 16). */
final class CandidateRoutes {
  private final ScorerApi api;
  private final ClusterWriter clusterWriter;
  private final ThresholdFitter thresholds;

  CandidateRoutes(ScorerApi api) {
    this.api = api;
    clusterWriter = new ClusterWriter(api);
    NodeServices services = api.services;
    thresholds =
        new ThresholdFitter(
            services.context(),
            services.state(),
            services.cuts(),
            services.join(),
            services.archive());
  }

  List<Route> getRoutes() {
    return List.of(
        new Route(HttpMethod.GET, "/v1/candidates", Authorizer.READ, _ -> listCandidates()),
        createCommand("models/import", this::importModel),
        createCommand("candidates/{name}/stage", this::stageLearner),
        createCommand("candidates/{name}/promote", this::promoteCandidate),
        createCommand("candidates/{name}/delete", this::deleteCandidate));
  }

  private static Route createCommand(String path, Function<Request, Reply> handler) {
    return new Route(HttpMethod.POST, "/v1/admin/" + path, Authorizer.MODEL, handler);
  }

  private Reply listCandidates() {
    List<Summary> candidates = Blocking.await(api.modelAdmin.listCandidates());
    return Reply.createJson(
        json -> {
          json.writeArrayFieldStart("candidates");
          for (Summary candidate : candidates) {
            json.writeStartObject();
            writeCandidate(json, candidate);
            json.writeEndObject();
          }
          json.writeEndArray();
        });
  }

  private Reply importModel(Request request) {
    ImportedModel model =
        ImportedModel.compileFile(
            request.body.toByteArray(), api.services.state().getSchema(), getModelHeap());
    String name = request.findString("stage");
    if (name != null) {
      Summary candidate = Blocking.await(getModelAdmin(request).stageModel(name, model));
      return Reply.createJson(json -> writeCandidate(json, candidate));
    }
    reviewModel(request, model::loadModel);
    return AdminRoutes.awaitManifest(clusterWriter, getModelAdmin(request).importModel(model));
  }

  private ModelHeap getModelHeap() {
    return new ModelHeap(
        api.services.context().getMemoryBytes(), api.services.models().getResidentNodeCount());
  }

  private Reply stageLearner(Request request) {
    LoadedCandidate learner = Blocking.await(api.modelAdmin.loadCandidate(CandidateReader.LEARNER));
    Summary copy =
        Blocking.await(getModelAdmin(request).stageCopy(request.getPathString("name"), learner));
    return Reply.createJson(json -> writeCandidate(json, copy));
  }

  private Reply promoteCandidate(Request request) {
    LoadedCandidate candidate =
        Blocking.await(api.modelAdmin.loadCandidate(request.getPathString("name")));
    getModelHeap().checkNodeCount(candidate.getModel().getNodeCount());
    reviewModel(request, candidate::getModel);
    return AdminRoutes.awaitManifest(clusterWriter, getModelAdmin(request).promote(candidate));
  }

  private Reply deleteCandidate(Request request) {
    Blocking.await(getModelAdmin(request).deleteCandidate(request.getPathString("name")));
    return Reply.createJson(_ -> {});
  }

  /**
   * Throws {@code CONFLICT} if the model is plainly wrong, or if the policy's decline rate can have
   * no threshold for it yet, unless the request has {@code force}.
   */
  private void reviewModel(Request request, Supplier<Model> loadModel) {
    if (request.getFlag("force")) {
      return;
    }
    Policy policy = api.services.state().getSchema().policies().getNewest().policy();
    QualityReport report;
    Optional<String> unfittedFeature;
    try {
      Model model = loadModel.get();
      report = api.quality.compareWithServed(model, ModelReview.DECLINE_RATE);
      unfittedFeature =
          policy != null && policy.hasDeclineRate()
              ? Blocking.await(
                  thresholds.describeUnfittedFeature(policy, model), Blocking.PAGE_TIMEOUT)
              : Optional.empty();
    } catch (ServiceException failure) {
      throw new ServiceException(
          failure.getCode(),
          "cannot check the model on recent payments, which --force (force=true) skips: "
              + failure.getMessage());
    }
    if (unfittedFeature.isPresent()) {
      throw new ServiceException(
          ErrorCode.CONFLICT,
          unfittedFeature.get()
              + ". Repeat the command later; --force (force=true) serves it anyway");
    }
    List<String> objections = new ArrayList<>(ModelReview.listObjections(report.total()));
    if (!objections.isEmpty()) {
      report.notes().stream()
          .filter(note -> note.code() == QualityReport.Code.MISSING_MERCHANT_FEATURES)
          .forEach(note -> objections.add("however, " + note.message()));
      throw new ServiceException(
          ErrorCode.CONFLICT,
          "the model is plainly wrong on %d recent payments. %s. --force (force=true) serves it anyway"
              .formatted(report.total().paymentCount(), String.join("; ", objections)));
    }
  }

  private ModelAdmin getModelAdmin(Request request) {
    return api.modelAdmin.withGuard(request.createGuard());
  }

  private static void writeCandidate(JsonGenerator json, Summary candidate) throws IOException {
    json.writeStringField("name", candidate.name());
    json.writeStringField("sha256", candidate.sha256());
    json.writeNumberField("cut", candidate.cut());
    json.writeObjectFieldStart("notes");
    for (Map.Entry<String, String> note : candidate.notes().entrySet()) {
      json.writeStringField(note.getKey(), note.getValue());
    }
    json.writeEndObject();
  }
}
