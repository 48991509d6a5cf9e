package labeljoin.learning.serving;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.model.Model;
import labeljoin.core.model.ServedModels.Version;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RetryPolicy;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.model.MerchantTable;
import labeljoin.learning.serving.ModelFileCache.Route;
import labeljoin.learning.serving.ServingProtocol.StagedModel;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the staged model and the schedule's versions, off the scoring path, and unloads all others.
 * A version that cannot be had is retried, and meanwhile the last loaded one serves. Use it on its
 * loop.
 */
final class ModelLoader {
  private record LoadKey(List<String> hashes, Route route) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(ModelLoader.class);

  /**
   * Requests wait for this many attempts to load a version, so that one timeout does not make them
   * use a stale one. Attempts count only while there is one: version 0 never stands in.
   */
  private static final int AWAITED_ATTEMPT_COUNT = 3;

  private static final long CONFIRM_TIMEOUT_MILLIS = 1000;

  private final PipelineConfig config;
  private final ClusterState state;
  private final EventLoop loop;
  private final ModelFileCache fileStore;
  private final ModelDirectory directory;
  private final Version prior;
  private final Consumer<LoadedVersions> listener;
  private final LongConsumer failureCounter;

  /** Versions of an imported model share one forest, and may differ in their tables. */
  private final Map<List<String>, Model> modelsByFiles = new HashMap<>();

  private final Map<String, MerchantTable> tablesByHash = new HashMap<>();
  private final Set<LoadKey> activeLoads = new HashSet<>();
  private final Map<List<String>, Integer> failureCountsByFiles = new HashMap<>();
  private ModelSchedule schedule = ModelSchedule.EMPTY;
  private @Nullable PublishedVersion fallback;
  private @Nullable StagedModel staged;
  private @Nullable StagedModel confirmed;
  private volatile long residentNodeCount;

  ModelLoader(
      NodeContext context,
      ClusterState state,
      EventLoop loop,
      ModelFileCache fileStore,
      ModelDirectory directory,
      Version prior,
      Consumer<LoadedVersions> listener) {
    config = context.getCluster().config();
    this.state = state;
    this.loop = loop;
    this.fileStore = fileStore;
    this.directory = directory;
    this.prior = prior;
    this.listener = listener;
    failureCounter =
        context
            .getMetrics()
            .addCounter(
                "model_load_failures_total", "Failed attempts to load a committed model version.");
  }

  /** Loads what is on disk. Call it first. */
  void restore(ModelDirectory.Contents contents) {
    schedule = contents.schedule();
    fallback = contents.fallback();
    for (PublishedVersion version : listVersions()) {
      fileStore.restoreFiles(directory, version.files().getHashes());
      loadIfLocal(version.files());
    }
    reconcile();
  }

  void setSchedule(ModelSchedule newSchedule) {
    for (PublishedVersion version : listVersions()) {
      if (version.getNumber() < newSchedule.getFirstNumber() && isLoaded(version.files())) {
        fallback = version;
      }
    }
    schedule = newSchedule;
    reconcile();
  }

  void setStaged(StagedModel newStaged) {
    staged = newStaged;
    reconcile();
  }

  private void reconcile() {
    if (fallback != null
        && (!isLoaded(fallback.files()) || isLoaded(schedule.versions().getFirst().files()))) {
      fallback = null;
    }
    for (PublishedVersion version : schedule.versions().reversed()) {
      startLoad(version.files(), Route.COMMITTED);
    }
    if (staged != null) {
      startLoad(staged.files(), Route.STAGED);
      confirmIfLoaded(staged);
    }
    publishSnapshot();
    unloadAndSave();
  }

  private void startLoad(ModelFiles files, Route route) {
    LoadKey key = new LoadKey(files.getHashes(), route);
    if (isLoaded(files) || !activeLoads.add(key)) {
      return;
    }
    loop.onComplete(
        CompletableFuture.allOf(
            files.getHashes().stream()
                .map(hash -> fileStore.fetch(files.period(), hash, route))
                .toArray(CompletableFuture<?>[]::new)),
        _ -> {
          activeLoads.remove(key);
          loadIfLocal(files);
          reconcile();
        },
        failure -> handleLoadFailure(key, failure));
  }

  private void handleLoadFailure(LoadKey key, ServiceException failure) {
    if (key.route() == Route.COMMITTED) {
      failureCounter.accept(1);
      if (failureCountsByFiles.putIfAbsent(key.hashes(), 0) == null) {
        LOGGER.warn(
            "cannot load model {}; retrying: {}", key.hashes().getFirst(), failure.getMessage());
      }
      if (listVersions().stream().anyMatch(version -> isLoaded(version.files()))
          && failureCountsByFiles.merge(key.hashes(), 1, Integer::sum) == AWAITED_ATTEMPT_COUNT) {
        publishSnapshot();
      }
    }
    loop.scheduleMillis(
        RetryPolicy.FILE_COPY.firstDelayMillis(),
        () -> {
          activeLoads.remove(key);
          reconcile();
        });
  }

  private void loadIfLocal(ModelFiles files) {
    byte[] artifact = fileStore.findLocalFile(files.artifactHash());
    if (artifact == null || isLoaded(files)) {
      return;
    }
    List<MerchantTable> tables = new ArrayList<>();
    for (String hash : files.tableHashes()) {
      byte[] table = fileStore.findLocalFile(hash);
      if (table == null) {
        return;
      }
      tables.add(tablesByHash.computeIfAbsent(hash, _ -> MerchantTable.wrap(table)));
    }
    Model sameForest = indexModelsByArtifact().get(files.artifactHash());
    modelsByFiles.put(
        files.getHashes(),
        sameForest == null
            ? Artifacts.load(artifact, tables)
            : Artifacts.replaceTables(sameForest, tables));
  }

  /** Returns one loaded model for each artifact hash. */
  private Map<String, Model> indexModelsByArtifact() {
    Map<String, Model> modelsByArtifact = new HashMap<>();
    modelsByFiles.forEach((hashes, model) -> modelsByArtifact.put(hashes.getFirst(), model));
    return modelsByArtifact;
  }

  /** Thread-safe. */
  long getResidentNodeCount() {
    return residentNodeCount;
  }

  private void confirmIfLoaded(StagedModel model) {
    if (!isLoaded(model.files()) || model.equals(confirmed)) {
      return;
    }
    confirmed = model;
    loop.onComplete(
        state.callController(ServingProtocol.CONFIRM_STAGED, model, CONFIRM_TIMEOUT_MILLIS, loop),
        _ -> {},
        _ ->
            loop.scheduleMillis(
                RetryPolicy.FILE_COPY.firstDelayMillis(),
                () -> {
                  if (model.equals(staged)) {
                    confirmed = null;
                    confirmIfLoaded(model);
                  }
                }));
  }

  private void publishSnapshot() {
    List<Version> versions = new ArrayList<>();
    long loadingFrom = Long.MAX_VALUE;
    for (PublishedVersion version : listVersions()) {
      Model model = modelsByFiles.get(version.files().getHashes());
      if (model != null) {
        versions.add(version.toLoaded(config, model));
      } else if (failureCountsByFiles.getOrDefault(version.files().getHashes(), 0)
          < AWAITED_ATTEMPT_COUNT) {
        loadingFrom = Math.min(loadingFrom, version.getEffectiveFrom());
      }
    }
    if (versions.isEmpty() || schedule.getPreviousNumber() == 0) {
      versions.addFirst(prior);
    }
    listener.accept(new LoadedVersions(versions, schedule, loadingFrom));
  }

  private void unloadAndSave() {
    Set<String> hashes = new HashSet<>();
    listVersions().forEach(version -> hashes.addAll(version.files().getHashes()));
    if (staged != null) {
      hashes.addAll(staged.files().getHashes());
    }
    modelsByFiles.keySet().removeIf(key -> !hashes.containsAll(key));
    residentNodeCount =
        indexModelsByArtifact().values().stream().mapToLong(Model::getNodeCount).sum();
    tablesByHash.keySet().retainAll(hashes);
    failureCountsByFiles.keySet().removeIf(key -> !hashes.containsAll(key));
    directory.save(new ModelDirectory.Contents(schedule, fallback), fileStore.retainFiles(hashes));
  }

  private boolean isLoaded(ModelFiles files) {
    return modelsByFiles.containsKey(files.getHashes());
  }

  private List<PublishedVersion> listVersions() {
    return Stream.concat(Stream.ofNullable(fallback), schedule.versions().stream()).toList();
  }
}
