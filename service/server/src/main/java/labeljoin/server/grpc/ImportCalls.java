package labeljoin.server.grpc;

import io.grpc.Status;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import labeljoin.api.v1.ImportReceipt;
import labeljoin.core.ServiceException;
import labeljoin.core.format.ByteWriter;
import labeljoin.scoring.MemoryPool;
import labeljoin.server.api.AccessCheck.Kind;
import labeljoin.server.api.Blocking;
import labeljoin.server.api.ImportAdmission;
import labeljoin.server.api.OutOfMemoryGuard;
import labeljoin.server.api.ScorerApi;
import labeljoin.server.security.Authorizer;

/**
 * Serves {@code ImportPayments}. A connection's event loop only copies the message. A worker waits
 * for its {@link ImportAdmission}, and an {@link ImportScorer} scores it. Thread-safe.
 */
final class ImportCalls {
  private static final int MAX_SCORER_COUNT = 4;
  private static final int PROCESSORS_PER_SCORER = 4;

  /** What a call costs besides its message. */
  private static final int CALL_BYTES = 4096;

  private final ScorerApi api;
  private final Executor workers;
  private final MemoryPool.Account memory;
  private final ImportAdmission admission;

  /** Each is created at its first use, since most scorers never import. */
  private final ImportScorer[] scorers;

  private final AtomicLong retainedBytes = new AtomicLong();
  private int lastScorerIndex;

  ImportCalls(ScorerApi api, Executor workers) {
    this.api = api;
    this.workers = workers;
    memory = api.scoring.memory.otherInput;
    admission = new ImportAdmission(api.services.context().getClock(), api.services.state());
    int processorCount = api.services.context().getProcessorCount();
    scorers =
        new ImportScorer[Math.clamp(processorCount / PROCESSORS_PER_SCORER, 1, MAX_SCORER_COUNT)];
  }

  /** Call it on the event loop of {@code stream}. */
  void startCall(GrpcStream stream, Authorizer.Grant grant) {
    grant.check(Authorizer.SCORE);
    stream.setCall(new Call(stream, grant), memory);
  }

  /** Batches that wait for the join leave half of the memory to labels and reads. */
  private void retainBytes(long byteCount) {
    long otherBytes = retainedBytes.getAndAdd(byteCount);
    if ((otherBytes > 0 && otherBytes + byteCount > memory.getMaxBytes() / 2)
        || !memory.tryAcquire(byteCount)) {
      retainedBytes.addAndGet(-byteCount);
      throw ServiceException.unavailable(
          "this scorer is at its limit of imported batches in progress; retry on any scorer");
    }
  }

  private void releaseBytes(long byteCount) {
    memory.release(byteCount);
    retainedBytes.addAndGet(-byteCount);
  }

  private ImportReceipt importCompressed(byte[] message, Authorizer.Grant grant) {
    ByteWriter expanded = Decompression.decompress(memory, message, 0, message.length);
    try {
      return importBatch(expanded.getArray(), expanded.getSize(), grant);
    } finally {
      memory.release(expanded.getSize());
    }
  }

  private ImportReceipt importBatch(byte[] message, int length, Authorizer.Grant grant) {
    try (var _ = admission.acquire(length)) {
      return api.access.runCall(
          grant,
          Kind.WRITE,
          () -> Blocking.await(selectScorer().importBatch(message, length, grant)));
    }
  }

  private synchronized ImportScorer selectScorer() {
    int index = (lastScorerIndex + 1) % scorers.length;
    lastScorerIndex = index;
    if (scorers[index] == null) {
      scorers[index] = new ImportScorer(api, index);
    }
    return scorers[index];
  }

  private final class Call implements GrpcCall {
    private final GrpcStream stream;
    private final Authorizer.Grant grant;

    Call(GrpcStream stream, Authorizer.Grant grant) {
      this.stream = stream;
      this.grant = grant;
    }

    @Override
    public boolean hasOneRequest() {
      return true;
    }

    @Override
    public void onMessage(byte[] array, int offset, int length, boolean compressed) {
      retainBytes(length + CALL_BYTES);
      byte[] message = Arrays.copyOfRange(array, offset, offset + length);
      workers.execute(OutOfMemoryGuard.guardTask(() -> serveRequest(message, compressed)));
    }

    private void serveRequest(byte[] message, boolean compressed) {
      Runnable sendReply;
      try {
        byte[] receipt =
            GrpcStream.frameMessage(
                compressed
                    ? importCompressed(message, grant)
                    : importBatch(message, message.length, grant));
        sendReply =
            () -> {
              stream.sendMessage(receipt);
              stream.close(Status.OK);
            };
      } catch (RuntimeException failure) {
        Status status = GrpcErrors.toStatus(failure);
        sendReply = () -> stream.close(status);
      } finally {
        releaseBytes(message.length + CALL_BYTES);
      }
      stream.getExecutor().execute(OutOfMemoryGuard.guardTask(sendReply));
    }
  }
}
