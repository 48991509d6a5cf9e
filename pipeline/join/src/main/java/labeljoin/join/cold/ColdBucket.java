package labeljoin.join.cold;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import labeljoin.core.ServiceException;
import labeljoin.core.config.ColdStorage;
import labeljoin.core.runtime.BlobStore;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/** The cold storage settings, with a client of this cluster's part of the bucket. */
public record ColdBucket(
    ColdStorage settings, MeteredBlobStore blobs, Supplier<String> uploadNamePrefix) {
  public static ColdBucket open(
      NodeContext context, ColdStorage settings, Supplier<String> uploadNamePrefix) {
    return new ColdBucket(
        settings,
        new MeteredBlobStore(openBlobs(context, settings), context.getMetrics()),
        uploadNamePrefix);
  }

  /** Returns a client whose requests count in no metric. */
  static BlobStore openBlobs(NodeContext context, ColdStorage settings) {
    BlobStore blobs =
        context.getBlobStore(settings.getClusterLocation(context.getCluster().clusterId()));
    return context.isCopy() ? new ReadOnlyBlobStore(blobs) : blobs;
  }

  /** The bucket of a copy of the data directories belongs to the original. */
  private record ReadOnlyBlobStore(BlobStore blobs) implements BlobStore {
    @Override
    public CompletableFuture<byte[]> readRange(String key, long position, int length) {
      return blobs.readRange(key, position, length);
    }

    @Override
    public CompletableFuture<Page> list(String prefix, @Nullable String token) {
      return blobs.list(prefix, token);
    }

    @Override
    public CompletableFuture<?> put(String key, byte[] content) {
      return delete(key);
    }

    @Override
    public CompletableFuture<?> delete(String key) {
      return CompletableFuture.failedFuture(
          ServiceException.unavailable("a copy of the data directories does not change " + key));
    }
  }
}
