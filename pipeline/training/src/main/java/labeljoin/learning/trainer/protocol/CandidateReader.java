package labeljoin.learning.trainer.protocol;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.model.Manifest;
import labeljoin.core.model.Model;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.storage.Archive;
import labeljoin.learning.importer.ImportedModel;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.model.MerchantTable;
import labeljoin.learning.serving.ModelFiles;
import labeljoin.learning.trainer.protocol.CandidateList.Entry;

/**
 * Lists and loads the candidates (rule 16) on any node. Thread-safe. Futures fail with a {@link
 * ServiceException}.
 */
public final class CandidateReader {
  /** The name of the learner's newest model that passed the gate. */
  public static final String LEARNER = "learner";

  private static final long TIMEOUT_MILLIS = 3000;

  /**
   * What the API shows of a candidate.
   *
   * @param cut the last one that it was trained on; 0 for an imported model
   */
  public record Summary(String name, String sha256, long cut, Map<String, String> notes) {}

  /** A candidate as it was when it was loaded. Its name may since refer to another model. */
  public static final class LoadedCandidate {
    public final Entry entry;
    public final byte[] artifact;
    private final Model model;

    private LoadedCandidate(Entry entry, byte[] artifact) {
      this.entry = entry;
      this.artifact = artifact;
      model = Artifacts.load(artifact, List.of());
    }

    public boolean isImported() {
      return entry.model().notes().containsKey(ImportedModel.FORMAT_NOTE);
    }

    /**
     * See {@link Manifest#computeTrainedUntil(PipelineConfig)}. For an imported model, it is the
     * time of the import.
     */
    public long computeTrainedUntil(PipelineConfig config) {
      return isImported()
          ? entry.stagedTime()
          : Manifest.computeTrainedUntil(entry.model().windows(), config);
    }

    /** Returns a model for logged records. It has no merchant tables, so it derives no feature. */
    public Model getModel() {
      return model;
    }
  }

  private final ClusterState state;
  private final Archive archive;
  private final EventLoop loop;

  /** Creates a reader that decodes models on {@code loop}. */
  public CandidateReader(ClusterState state, Archive archive, EventLoop loop) {
    this.state = state;
    this.archive = archive;
    this.loop = loop;
  }

  public CompletableFuture<LoadedCandidate> loadCandidate(String name) {
    return readList().thenCompose(list -> loadEntry(list.getEntry(name)));
  }

  /** Returns the merchant tables of the learner's candidate, or none if there is no candidate. */
  public CompletableFuture<List<MerchantTable>> loadLearnerTables() {
    return readList()
        .thenCompose(
            list ->
                list.findEntry(LEARNER)
                    .map(this::loadTables)
                    .orElse(CompletableFuture.completedFuture(List.of())));
  }

  public CompletableFuture<CandidateList> readList() {
    return state.callController(
        TrainingProtocol.READ_CANDIDATES, Empty.INSTANCE, TIMEOUT_MILLIS, loop);
  }

  public static Summary summarizeEntry(Entry entry) {
    return new Summary(
        entry.name(),
        entry.model().files().artifactHash(),
        entry.model().cut(),
        entry.model().notes());
  }

  private CompletableFuture<LoadedCandidate> loadEntry(Entry entry) {
    ModelFiles files = entry.model().files();
    return archive
        .get(entry.directory(), ModelFiles.getArchiveName(files.period(), files.artifactHash()))
        .thenApplyAsync(artifact -> new LoadedCandidate(entry, artifact), loop)
        .exceptionallyCompose(failure -> loadSuccessor(entry, failure, this::loadEntry));
  }

  private CompletableFuture<List<MerchantTable>> loadTables(Entry entry) {
    ModelFiles files = entry.model().files();
    List<CompletableFuture<MerchantTable>> tables =
        files.tableHashes().stream()
            .map(
                hash ->
                    archive.get(entry.directory(), ModelFiles.getArchiveName(files.period(), hash)))
            .map(file -> file.thenApplyAsync(MerchantTable::wrap, loop))
            .toList();
    return CompletableFuture.allOf(tables.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> tables.stream().map(CompletableFuture::resultNow).toList())
        .exceptionallyCompose(failure -> loadSuccessor(entry, failure, this::loadTables));
  }

  /** The files of {@code entry} are deleted as soon as it is replaced. */
  private <T> CompletableFuture<T> loadSuccessor(
      Entry entry, Throwable failure, Function<Entry, CompletableFuture<T>> loadFiles) {
    if (!(ServiceException.unwrap(failure) instanceof ServiceException cause)
        || cause.getCode() != ErrorCode.EXPIRED) {
      return CompletableFuture.failedFuture(failure);
    }
    return readList()
        .thenApply(list -> list.getEntry(entry.name()))
        .thenCompose(
            newest ->
                newest.equals(entry)
                    ? CompletableFuture.failedFuture(cause)
                    : loadFiles.apply(newest));
  }
}
