package labeljoin.connectors.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ParquetCodecsTest {
  @Test
  void readsAZstandardFrameThatDeclaresALargeWindow() throws IOException {
    byte[] page = "payment ".repeat(1000).getBytes(StandardCharsets.UTF_8);
    ByteArrayOutputStream frame = new ByteArrayOutputStream();
    try (ZstdOutputStream encoder = new ZstdOutputStream(frame).setWindowLog(25)) {
      encoder.write(page);
    }
    BytesInput result =
        new ParquetCodecs()
            .getDecompressor(CompressionCodecName.ZSTD)
            .decompress(BytesInput.from(frame.toByteArray()), page.length);
    assertThat(result.toInputStream().readAllBytes()).isEqualTo(page);
  }

  @ParameterizedTest
  @EnumSource(names = {"SNAPPY", "GZIP", "ZSTD", "LZ4_RAW"})
  void readsTheEmptyValuesOfAnAllNullPage(CompressionCodecName codec) throws IOException {
    assertThat(new ParquetCodecs().getDecompressor(codec).decompress(BytesInput.empty(), 0).size())
        .isZero();
  }
}
