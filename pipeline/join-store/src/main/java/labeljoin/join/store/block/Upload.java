package labeljoin.join.store.block;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ServiceException;
import labeljoin.core.runtime.BlobStore;
import labeljoin.join.store.ColdFile;
import labeljoin.join.store.ColdFileId;

/**
 * Copies a block file to the bucket. Each part is verified as it is read from the disk, and read
 * back from the bucket, since the local copies will be deleted.
 */
final class Upload implements Transfer {
  private final BlockFile input;
  private final BlockFile output;
  private final BlobStore bucket;
  private final ColdFileId id;
  private final FileParts parts;

  Upload(BlockFile input, BlockFile output, BlobStore bucket, ColdFileId id, FileParts parts) {
    this.input = input;
    this.output = output;
    this.bucket = bucket;
    this.id = id;
    this.parts = parts;
  }

  ColdFileId getId() {
    return id;
  }

  @Override
  public BlockFile getInput() {
    return input;
  }

  @Override
  public List<BlockFile> listOutputs() {
    return List.of(output);
  }

  @Override
  public int getPartCount() {
    return parts.getCount();
  }

  @Override
  public CompletableFuture<Runnable> startPart(int partIndex) {
    String key = id.getKey(partIndex);
    byte[] content =
        input.getFile().copyPages(parts.getFirstPage(partIndex), parts.getEndPage(partIndex));
    return bucket
        .put(key, content)
        .thenCompose(_ -> bucket.readRange(key, 0, content.length))
        .thenApply(
            stored -> {
              if (!Arrays.equals(stored, content)) {
                throw ServiceException.unavailable(
                    "a read of object " + key + " differs from what was written");
              }
              return () -> {};
            });
  }

  @Override
  public void finishFile() {
    output.finishColdFile(
        input, new ColdFile(id, parts.getCount(), input.getHeader().file()), parts);
  }
}
