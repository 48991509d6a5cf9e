package labeljoin.connectors.table;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/**
 * A text file, plain or gzip, that can be read several times, with the same bytes in every pass. A
 * pipe is copied to an unlinked temporary file.
 */
public final class TextFile implements Closeable {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final Map<String, String> BINARY_FORMATS_BY_MAGIC =
      Map.of(
          "50415231",
          "a Parquet file, which cannot be read from a pipe",
          "504b0304",
          "a workbook or ZIP archive",
          "d0cf11e0",
          "a workbook",
          "28b52ffd",
          "a Zstandard file");

  private final Path path;
  private final Charset encoding;
  private final FileSnapshot file;

  /** A byte-order mark overrides {@code encoding}. */
  public TextFile(FileSnapshot file, Charset encoding) {
    path = file.getPath();
    this.encoding = encoding;
    this.file = file;
  }

  /**
   * A {@code path} of {@code -} is the standard input. A byte-order mark overrides {@code
   * encoding}.
   */
  public static TextFile open(Path path, Charset encoding) throws IOException {
    if (path.toString().equals("-")) {
      return new TextFile(
          new FileSnapshot(Path.of("standard input"), copyStream(System.in)), encoding);
    } else if (Files.isRegularFile(path)) {
      return new TextFile(FileSnapshot.open(path), encoding);
    }
    try (InputStream pipe = Files.newInputStream(path)) {
      return new TextFile(new FileSnapshot(path, copyStream(pipe)), encoding);
    }
  }

  private static FileChannel copyStream(InputStream stream) throws IOException {
    FileChannel copy = TemporaryFiles.openFile("input");
    try {
      stream.transferTo(Channels.newOutputStream(copy));
      return copy;
    } catch (IOException e) {
      copy.close();
      throw e;
    }
  }

  public Path getPath() {
    return path;
  }

  /** Starts a pass. */
  public LineReader openLines() throws IOException {
    InputStream bytes = new BufferedInputStream(file.openInput(), BUFFER_BYTES);
    bytes.mark(Integer.BYTES);
    byte[] magic = bytes.readNBytes(Integer.BYTES);
    bytes.reset();
    String binaryFormat = BINARY_FORMATS_BY_MAGIC.get(HexFormat.of().formatHex(magic));
    if (binaryFormat != null) {
      throw new TableException(path + " is " + binaryFormat + "; convert it to CSV, plain or gzip");
    }
    boolean isGzip = GzipCompressorInputStream.matches(magic, magic.length);
    try {
      BOMInputStream content =
          BOMInputStream.builder()
              .setInputStream(
                  isGzip
                      ? new GzipCompressorInputStream(bytes, /* decompressConcatenated= */ true)
                      : bytes)
              .setByteOrderMarks(
                  ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
              .get();
      Charset charset = content.hasBOM() ? Charset.forName(content.getBOMCharsetName()) : encoding;
      return new LineReader(
          path,
          charset,
          new InputStreamReader(
              content,
              charset
                  .newDecoder()
                  .onMalformedInput(CodingErrorAction.REPLACE)
                  .onUnmappableCharacter(CodingErrorAction.REPLACE)
                  .replaceWith(String.valueOf(LineReader.UNDECODABLE))));
    } catch (IOException e) {
      throw LineReader.describeFailure(path, e);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
