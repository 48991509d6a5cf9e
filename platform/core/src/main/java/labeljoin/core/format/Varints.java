package labeljoin.core.format;

/** Variable-length integers: 7 bits a byte, low bits first. Signed values are zigzag-encoded. */
public final class Varints {
  private Varints() {}

  public static void writeUnsigned(ByteWriter writer, long value) {
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      writer.writeByte((int) remaining | 0x80);
      remaining >>>= 7;
    }
    writer.writeByte((int) remaining);
  }

  public static void writeSigned(ByteWriter writer, long value) {
    writeUnsigned(writer, (value << 1) ^ (value >> 63));
  }

  public static long readUnsigned(ByteReader reader) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      int next = reader.readUnsignedByte();
      value |= (next & 0x7FL) << shift;
      if (next < 0x80) {
        return value;
      }
    }
  }

  public static int readUnsignedInt(ByteReader reader) {
    return (int) readUnsigned(reader);
  }

  public static long readSigned(ByteReader reader) {
    long value = readUnsigned(reader);
    return (value >>> 1) ^ -(value & 1);
  }
}
