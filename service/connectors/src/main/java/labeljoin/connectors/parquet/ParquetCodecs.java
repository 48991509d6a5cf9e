package labeljoin.connectors.parquet;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.airlift.compress.Decompressor;
import io.airlift.compress.MalformedInputException;
import io.airlift.compress.lz4.Lz4Decompressor;
import io.airlift.compress.snappy.SnappyCompressor;
import io.airlift.compress.snappy.SnappyDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;

/** Compresses and decompresses pages. Parquet's own factory needs Hadoop for some codecs. */
final class ParquetCodecs implements CompressionCodecFactory {
  @Override
  public BytesInputCompressor getCompressor(CompressionCodecName codec) {
    if (codec != CompressionCodecName.SNAPPY) {
      throw new UnsupportedOperationException("this factory cannot write " + codec);
    }
    SnappyCompressor compressor = new SnappyCompressor();
    return new BytesInputCompressor() {
      @Override
      public BytesInput compress(BytesInput input) throws IOException {
        byte[] page = new byte[Math.toIntExact(input.size())];
        input.toInputStream().readNBytes(page, 0, page.length);
        byte[] output = new byte[compressor.maxCompressedLength(page.length)];
        return BytesInput.from(
            output, 0, compressor.compress(page, 0, page.length, output, 0, output.length));
      }

      @Override
      public CompressionCodecName getCodecName() {
        return codec;
      }

      @Override
      public void release() {}
    };
  }

  @Override
  public BytesInputDecompressor getDecompressor(CompressionCodecName codec) {
    return new BytesInputDecompressor() {
      @Override
      public BytesInput decompress(BytesInput input, int size) throws IOException {
        return BytesInput.from(decompressPage(codec, input.toInputStream().readAllBytes(), size));
      }

      @Override
      public void decompress(ByteBuffer input, int inputSize, ByteBuffer output, int size)
          throws IOException {
        byte[] page = new byte[inputSize];
        input.get(page);
        output.put(decompressPage(codec, page, size));
      }

      @Override
      public void release() {}
    };
  }

  @Override
  public void release() {}

  private static byte[] decompressPage(CompressionCodecName codec, byte[] page, int size)
      throws IOException {
    if (size == 0) {
      // Spark marks the empty values of an all-null page as compressed.
      return new byte[0];
    }
    return switch (codec) {
      case UNCOMPRESSED -> page;
      case GZIP -> new GZIPInputStream(new ByteArrayInputStream(page)).readNBytes(size);
      case SNAPPY -> decompressBlock(new SnappyDecompressor(), page, size);
      case ZSTD -> decompressZstandard(page, size);
      case LZ4_RAW -> decompressBlock(new Lz4Decompressor(), page, size);
      case BROTLI, LZO, LZ4 ->
          throw new IOException(
              "the codec "
                  + codec
                  + " is not supported; write the file with Snappy, Zstandard or gzip");
    };
  }

  /** The pure Java decoder refuses the large windows of high compression levels. */
  private static byte[] decompressZstandard(byte[] page, int size) throws IOException {
    byte[] output = new byte[size];
    try (ZstdDecompressCtx context = new ZstdDecompressCtx()) {
      checkLength(context.decompress(output, page), size);
      return output;
    } catch (ZstdException e) {
      throw new IOException("a page is damaged", e);
    }
  }

  private static void checkLength(int length, int size) throws IOException {
    if (length != size) {
      throw new IOException("a page has " + length + " bytes; expected " + size);
    }
  }

  private static byte[] decompressBlock(Decompressor decompressor, byte[] page, int size)
      throws IOException {
    byte[] output = new byte[size];
    try {
      checkLength(decompressor.decompress(page, 0, page.length, output, 0, size), size);
    } catch (MalformedInputException e) {
      throw new IOException("a page is damaged", e);
    }
    return output;
  }
}
