package labeljoin.server.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import labeljoin.core.ServiceException;
import labeljoin.core.format.ByteReader;
import labeljoin.core.limits.Limits;
import labeljoin.scoring.MemoryPool;
import org.jspecify.annotations.Nullable;

/**
 * Splits the data of one stream into gRPC messages. What it buffers is charged to a {@link
 * MemoryPool}. A message that arrives in one frame, as a payment does, is not buffered.
 */
final class MessageReader {
  static final int PREFIX_BYTES = 5;

  private static final int INITIAL_BUFFER_BYTES = 64 << 10;

  private final GrpcCall call;
  private final MemoryPool.Account memory;
  private @Nullable ByteBuf buffer;

  /** The messages passed on so far. */
  private long messageCount;

  MessageReader(GrpcCall call, MemoryPool.Account memory) {
    this.call = call;
    this.memory = memory;
  }

  long getMessageCount() {
    return messageCount;
  }

  boolean isEmpty() {
    return buffer == null;
  }

  /** Returns whether a complete message waits for {@link GrpcCall#acceptsMessage}. */
  boolean hasBufferedMessage() {
    return buffer != null
        && buffer.readableBytes() >= PREFIX_BYTES
        && buffer.readableBytes() >= getFramedLength(buffer.array(), getOffset(buffer));
  }

  /** Adds a frame's data, and passes on the messages that the call accepts. */
  void readData(byte[] data, int offset, int length, boolean inputEnded) {
    int position = offset;
    int end = offset + length;
    while (buffer == null && hasMessage(data, position, end - position, inputEnded)) {
      int start = position;
      position += getFramedLength(data, start);
      passMessage(data, start, position - start);
    }
    if (position < end) {
      reserveBytes(data, position, end - position).writeBytes(data, position, end - position);
    }
    if (buffer != null) {
      readBuffered(inputEnded);
    }
  }

  /** Passes on the buffered messages that the call accepts. */
  private void readBuffered(boolean inputEnded) {
    for (ByteBuf input = buffer;
        input != null
            && hasMessage(input.array(), getOffset(input), input.readableBytes(), inputEnded);
        input = buffer) {
      int offset = getOffset(input);
      int length = getFramedLength(input.array(), offset);
      input.skipBytes(length).retain();
      if (!input.isReadable()) {
        release();
      }
      try {
        passMessage(input.array(), offset, length);
      } finally {
        input.release();
      }
    }
  }

  void release() {
    if (buffer != null) {
      memory.release(buffer.capacity());
      buffer.release();
      buffer = null;
    }
  }

  private void passMessage(byte[] array, int offset, int framedLength) {
    messageCount++;
    call.onMessage(array, offset + PREFIX_BYTES, framedLength - PREFIX_BYTES, array[offset] != 0);
  }

  private static int getOffset(ByteBuf heapBuffer) {
    return heapBuffer.arrayOffset() + heapBuffer.readerIndex();
  }

  private boolean hasMessage(byte[] array, int offset, int length, boolean inputEnded) {
    if (length < PREFIX_BYTES) {
      return false;
    }
    int surplus = length - getFramedLength(array, offset);
    if (call.hasOneRequest() && surplus > 0) {
      throw ServiceException.invalid("the call has more than one request");
    }
    return surplus >= 0 && (inputEnded || !call.hasOneRequest()) && call.acceptsMessage();
  }

  private static int getFramedLength(byte[] array, int offset) {
    long length =
        Integer.toUnsignedLong(Integer.reverseBytes(ByteReader.getInt(array, offset + 1)));
    if (length > Limits.MAX_BODY_BYTES) {
      throw Decompression.refuseTooLarge();
    } else if ((array[offset] & 0xFF) > 1) {
      throw ServiceException.invalid(
          "the request is not a valid message: its compression flag is not 0 or 1");
    }
    return PREFIX_BYTES + (int) length;
  }

  /** Grows with the bytes that have arrived, and not beyond the end of the message. */
  private ByteBuf reserveBytes(byte[] data, int offset, int length) {
    ByteBuf old = buffer;
    if (old != null && old.writableBytes() >= length) {
      return old;
    }
    int neededBytes = length + (old == null ? 0 : old.readableBytes());
    int messageBytes = 0;
    if ((old == null ? length : old.readableBytes()) >= PREFIX_BYTES) {
      messageBytes =
          old == null
              ? getFramedLength(data, offset)
              : getFramedLength(old.array(), getOffset(old));
    }
    int capacity = Math.max(INITIAL_BUFFER_BYTES, 2 * neededBytes);
    if (messageBytes >= neededBytes) {
      // The frame that ends a message may start the next.
      capacity =
          Math.min(
              capacity, messageBytes + (call.hasOneRequest() ? 0 : FrameWriter.MAX_FRAME_BYTES));
    } else {
      capacity = 2 * neededBytes;
    }
    memory.acquire(capacity - (old == null ? 0 : old.capacity()));
    buffer = ByteBufAllocator.DEFAULT.heapBuffer(capacity, capacity);
    if (old != null) {
      buffer.writeBytes(old);
      old.release();
    }
    return buffer;
  }
}
