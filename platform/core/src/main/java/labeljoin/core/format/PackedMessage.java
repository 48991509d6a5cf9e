package labeljoin.core.format;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A frequent or large message with a fixed binary layout, which {@link Codec} uses in place of
 * CBOR. The class also has {@code public static T readFrom(DataInput)}. The layout has no room for
 * new components, so a change needs a new format version of the endpoint. Never store one.
 */
public interface PackedMessage {
  /**
   * A request whose {@link ByteSlices} may point into the network's buffers. They are valid until
   * the future of its handler completes, normally or not.
   */
  interface Borrowing extends PackedMessage {}

  void writeTo(DataOutput output) throws IOException;

  /** Returns about how many bytes {@link #writeTo} writes, so that a buffer need not grow. */
  int estimateSize();

  static void writeArray(byte[] array, DataOutput output) throws IOException {
    output.writeInt(array.length);
    output.write(array);
  }

  static byte[] readArray(DataInput input) throws IOException {
    int length = input.readInt();
    if (length < 0 || length > Codec.MAX_MESSAGE_BYTES) {
      throw new IOException("an array has the invalid length " + length);
    }
    byte[] array = new byte[length];
    input.readFully(array);
    return array;
  }

  static void writeArrays(List<byte[]> arrays, DataOutput output) throws IOException {
    output.writeInt(arrays.size());
    for (byte[] array : arrays) {
      writeArray(array, output);
    }
  }

  static List<byte[]> readArrays(DataInput input) throws IOException {
    List<byte[]> arrays = new ArrayList<>();
    for (int count = input.readInt(); count > 0; count--) {
      arrays.add(readArray(input));
    }
    return arrays;
  }

  /** Returns how many bytes {@link #writeArrays} writes. */
  static int getArraysSize(List<byte[]> arrays) {
    return Integer.BYTES + arrays.stream().mapToInt(array -> Integer.BYTES + array.length).sum();
  }
}
