package labeljoin.server.grpc;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.limits.Limits;
import labeljoin.scoring.MemoryPool;

/** Decompresses gzip messages within the size limit and the memory pool. */
final class Decompression {
  private static final int DECOMPRESSION_STEP_BYTES = 8 << 10;

  private Decompression() {}

  static ServiceException refuseTooLarge() {
    return new ServiceException(
        ErrorCode.TOO_LARGE, "the message exceeds " + Limits.MAX_BODY_BYTES + " bytes");
  }

  /** The caller must release the size of the result from {@code memory}. */
  static ByteWriter decompress(MemoryPool.Account memory, byte[] array, int offset, int length) {
    ByteWriter message = new ByteWriter(DECOMPRESSION_STEP_BYTES);
    boolean complete = false;
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(array, offset, length))) {
      byte[] part = new byte[DECOMPRESSION_STEP_BYTES];
      for (int count; (count = input.read(part)) >= 0; message.writeBytes(part, 0, count)) {
        if (message.getSize() + count > Limits.MAX_BODY_BYTES) {
          throw refuseTooLarge();
        }
        memory.acquire(count);
      }
      complete = true;
      return message;
    } catch (IOException e) {
      throw WireReader.refuseMalformed("it is not gzip data: " + e.getMessage());
    } finally {
      memory.release(complete ? 0 : message.getSize());
    }
  }
}
