package labeljoin.join.cold;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.LongConsumer;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.runtime.BlobStore;
import labeljoin.core.runtime.Futures;
import labeljoin.core.runtime.Metrics;
import org.jspecify.annotations.Nullable;

/** Counts a joiner's requests to the bucket, and remembers which objects may be lost. */
public final class MeteredBlobStore implements BlobStore {
  private record Counters(LongConsumer requests, LongConsumer failures, LongConsumer bytes) {
    static Counters register(Metrics metrics, String operation) {
      return new Counters(
          metrics.addCounter(
              "bucket_requests_total", "Requests to the bucket.", "operation", operation),
          metrics.addCounter(
              "bucket_failures_total", "Failed requests to the bucket.", "operation", operation),
          metrics.addCounter(
              "bucket_bytes_total",
              "Content moved to or from the bucket.",
              "operation",
              operation));
    }

    <T> CompletableFuture<T> countRequest(CompletableFuture<T> request, long byteCount) {
      requests.accept(1);
      return request.whenComplete(
          (_, failure) -> {
            failures.accept(failure == null ? 0 : 1);
            bytes.accept(failure == null ? byteCount : 0);
          });
    }
  }

  private static final String PROBE_KEY = "probe";
  private static final int MAX_SUSPECT_COUNT = 256;

  private final BlobStore bucket;
  private final Counters puts;
  private final Counters reads;
  private final Counters lists;
  private final Counters deletes;
  private final Counters probes;
  private final Set<String> suspectKeys = new ConcurrentSkipListSet<>();
  private volatile boolean probeWritten;

  MeteredBlobStore(BlobStore bucket, Metrics metrics) {
    this.bucket = bucket;
    puts = Counters.register(metrics, "put");
    reads = Counters.register(metrics, "read");
    lists = Counters.register(metrics, "list");
    deletes = Counters.register(metrics, "delete");
    probes = Counters.register(metrics, "probe");
  }

  /**
   * Reads a small object, which the first probe and each after a failure write first. An absent key
   * would not do: S3 answers 403 for it under a policy that limits listing to a prefix.
   */
  CompletableFuture<?> probe() {
    CompletableFuture<?> written =
        probeWritten ? CompletableFuture.allOf() : bucket.put(PROBE_KEY, new byte[1]);
    return probes.countRequest(
        written
            .thenCompose(_ -> bucket.readRange(PROBE_KEY, 0, 1))
            .whenComplete((_, failure) -> probeWritten = failure == null),
        0);
  }

  @Override
  public CompletableFuture<?> put(String key, byte[] content) {
    return puts.countRequest(bucket.put(key, content), content.length);
  }

  @Override
  public CompletableFuture<byte[]> readRange(String key, long position, int length) {
    return reads
        .countRequest(bucket.readRange(key, position, length), length)
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                suspectKeys.remove(key);
              } else if (isAbsence(failure)) {
                addSuspect(key);
              }
            });
  }

  /** Thread-safe. */
  void addSuspect(String key) {
    if (suspectKeys.size() < MAX_SUSPECT_COUNT) {
      suspectKeys.add(key);
    }
  }

  /** Reads each suspect again, and returns and forgets those that the bucket says do not exist. */
  public CompletableFuture<List<String>> takeAbsentKeys() {
    return Futures.collectAll(
            List.copyOf(suspectKeys).stream()
                .map(
                    key ->
                        readRange(key, 0, 1)
                            .handle(
                                (_, failure) ->
                                    failure != null && isAbsence(failure) && suspectKeys.remove(key)
                                        ? List.of(key)
                                        : List.<String>of()))
                .toList())
        .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
  }

  private static boolean isAbsence(Throwable failure) {
    return ServiceException.unwrap(failure) instanceof ServiceException cause
        && cause.getCode() == ErrorCode.NOT_FOUND;
  }

  @Override
  public CompletableFuture<Page> list(String prefix, @Nullable String token) {
    return lists.countRequest(bucket.list(prefix, token), 0);
  }

  @Override
  public CompletableFuture<?> delete(String key) {
    return deletes.countRequest(bucket.delete(key), 0);
  }
}
