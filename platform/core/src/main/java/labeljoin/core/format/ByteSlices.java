package labeljoin.core.format;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A sequence of bytes that stays in the buffers where it was produced or received. It never moves
 * their positions, so several threads may read it. Its layout in a message is that of {@link
 * PackedMessage#writeArray}.
 */
public final class ByteSlices {
  /** The input of a {@link PackedMessage.Borrowing} request. */
  public interface Lender extends DataInput {
    /** Skips {@code length} bytes, and returns the buffers that hold them. */
    ByteBuffer[] lendBytes(int length) throws IOException;
  }

  private final ByteBuffer[] slices;
  private final int length;

  public ByteSlices(ByteBuffer... slices) {
    this.slices = slices;
    int totalLength = 0;
    for (ByteBuffer slice : slices) {
      totalLength += slice.remaining();
    }
    this.length = totalLength;
  }

  public static ByteSlices wrapArray(byte[] array) {
    return new ByteSlices(ByteBuffer.wrap(array));
  }

  /** Copies the bytes unless {@code input} is a {@link Lender}. */
  public static ByteSlices readFrom(DataInput input) throws IOException {
    return input instanceof Lender lender
        ? new ByteSlices(lender.lendBytes(input.readInt()))
        : wrapArray(PackedMessage.readArray(input));
  }

  public void writeTo(DataOutput output) throws IOException {
    output.writeInt(length);
    for (ByteBuffer slice : slices) {
      if (slice.hasArray()) {
        output.write(slice.array(), slice.arrayOffset() + slice.position(), slice.remaining());
      } else {
        output.write(new ByteSlices(slice).toByteArray());
      }
    }
  }

  public int getLength() {
    return length;
  }

  public void appendTo(ByteWriter writer) {
    for (ByteBuffer slice : slices) {
      int index = writer.reserve(slice.remaining());
      slice.get(slice.position(), writer.getArray(), index, slice.remaining());
    }
  }

  public byte[] toByteArray() {
    ByteWriter writer = new ByteWriter(length);
    appendTo(writer);
    return writer.toByteArray();
  }
}
