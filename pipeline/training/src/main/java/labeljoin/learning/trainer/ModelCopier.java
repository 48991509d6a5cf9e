package labeljoin.learning.trainer;

import java.util.concurrent.CompletableFuture;
import labeljoin.core.storage.Archive;
import labeljoin.learning.serving.ModelFiles;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Candidate;
import org.jspecify.annotations.Nullable;

/** Copies a model's files within the archive. Use it on the scope's loop. */
final class ModelCopier {
  /**
   * A model whose files are in {@code directory}.
   *
   * @param artifact if not null, the directory need not have it
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Source(Candidate model, String directory, byte @Nullable [] artifact) {}

  private final Archive archive;
  private final TaskScope scope;

  ModelCopier(Archive archive, TaskScope scope) {
    this.archive = archive;
    this.scope = scope;
  }

  /** Completes once {@code directory} has each file of {@code source} in {@code period}. */
  CompletableFuture<?> copyModel(Source source, String directory, long period) {
    return CompletableFuture.allOf(
        source.model().files().getHashes().stream()
            .map(
                hash ->
                    scope.retry(
                        "store model file " + hash,
                        () ->
                            readFile(source, hash)
                                .thenCompose(
                                    content ->
                                        archive.put(
                                            directory,
                                            ModelFiles.getArchiveName(period, hash),
                                            content))))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<byte[]> readFile(Source source, String hash) {
    ModelFiles files = source.model().files();
    return source.artifact() != null && hash.equals(files.artifactHash())
        ? CompletableFuture.completedFuture(source.artifact())
        : archive.get(source.directory(), ModelFiles.getArchiveName(files.period(), hash));
  }
}
