package labeljoin.connectors.parquet;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import org.apache.parquet.CorruptDeltaByteArrays;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.ValuesType;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DataPageV2;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.column.values.RequiresPreviousReader;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.io.ParquetDecodingException;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the pages of a flat column in one row group. The library's column reader takes several
 * virtual calls for each value, so definition levels, dictionary ids and plain values are read here
 * in bulk. Other encodings use the library's value readers. Not thread-safe.
 */
final class PageDecoder {
  private static final int STEP_ROW_COUNT = 1024;

  private final PageReader pages;
  private final ColumnDescriptor column;
  private final PrimitiveTypeName type;
  private final @Nullable String createdBy;
  private final int[] integers = new int[STEP_ROW_COUNT];
  private @Nullable DecodedColumn dictionary;
  private int pageRowCount;

  /** The page's definition levels: none for a required column, and otherwise one of these. */
  private @Nullable HybridDecoder levels;

  private @Nullable ValuesReader legacyLevels;

  /** The page's values: dictionary ids, or those of a library's reader, or else plain ones. */
  private @Nullable HybridDecoder ids;

  private @Nullable ValuesReader encodedValues;
  private ByteBuffer plainValues = ByteBuffer.allocate(0);

  PageDecoder(PageReader pages, ColumnDescriptor column, @Nullable String createdBy)
      throws IOException {
    this.pages = pages;
    this.column = column;
    this.createdBy = createdBy;
    type = column.getPrimitiveType().getPrimitiveTypeName();
    DictionaryPage page = pages.readDictionaryPage();
    if (page != null) {
      ByteBuffer bytes = toBuffer(page.getBytes());
      if (page.getDictionarySize() / Byte.SIZE > bytes.remaining()) {
        throw new ParquetDecodingException("a dictionary has more values than its page");
      }
      startValues(Encoding.PLAIN, bytes, page.getDictionarySize());
      DecodedColumn values = new DecodedColumn(column.getPrimitiveType(), page.getDictionarySize());
      readValues(values, 0, page.getDictionarySize());
      dictionary = values;
    }
  }

  /** Fills {@code target} with the next rows. After an exception it has the rows before. */
  void readRows(DecodedColumn target) throws IOException {
    for (int start = 0, end; start < target.isPresent.length; start = end) {
      while (pageRowCount == 0) {
        startPage();
      }
      end = Math.min(target.isPresent.length, start + Math.min(pageRowCount, STEP_ROW_COUNT));
      readLevels(end - start);
      boolean[] isPresent = new boolean[end - start];
      int valueCount = 0;
      for (int index = 0; index < isPresent.length; index++) {
        isPresent[index] = integers[index] == 1;
        valueCount += integers[index] == 1 ? 1 : 0;
      }
      readValues(target, start, valueCount);
      target.spreadValues(isPresent, valueCount);
      pageRowCount -= end - start;
    }
  }

  private void readLevels(int count) {
    if (levels != null) {
      levels.readValues(integers, count);
    } else if (legacyLevels != null) {
      for (int index = 0; index < count; index++) {
        integers[index] = legacyLevels.readInteger();
      }
    } else {
      Arrays.fill(integers, 0, count, 1);
    }
  }

  private void startPage() throws IOException {
    DataPage page = pages.readPage();
    boolean isOptional = column.getMaxDefinitionLevel() > 0;
    levels = null;
    legacyLevels = null;
    if (page == null || page.getValueCount() < 0) {
      throw new ParquetDecodingException("it has fewer values than its row group has rows");
    } else if (page instanceof DataPageV2 second) {
      levels = isOptional ? new HybridDecoder(toBuffer(second.getDefinitionLevels()), 1) : null;
      startValues(second.getDataEncoding(), toBuffer(second.getData()), page.getValueCount());
    } else if (page instanceof DataPageV1 first) {
      ByteBuffer bytes = toBuffer(first.getBytes());
      if (isOptional) {
        startLevels(first, bytes);
      }
      startValues(first.getValueEncoding(), bytes, page.getValueCount());
    }
    pageRowCount = page.getValueCount();
  }

  /** Moves {@code bytes} past the levels. */
  private void startLevels(DataPageV1 page, ByteBuffer bytes) throws IOException {
    int length;
    if (page.getDlEncoding() == Encoding.RLE) {
      length = bytes.getInt();
      levels = new HybridDecoder(bytes.slice(bytes.position(), length), 1);
    } else {
      ByteBufferInputStream input = ByteBufferInputStream.wrap(bytes.slice());
      legacyLevels = page.getDlEncoding().getValuesReader(column, ValuesType.DEFINITION_LEVEL);
      legacyLevels.initFromPage(page.getValueCount(), input);
      length = (int) input.position();
    }
    bytes.position(bytes.position() + length);
  }

  private void startValues(Encoding encoding, ByteBuffer bytes, int rowCount) throws IOException {
    ValuesReader previous = encodedValues;
    ids = null;
    encodedValues = null;
    if (encoding.usesDictionary()) {
      if (dictionary == null) {
        throw new ParquetDecodingException("its dictionary is missing");
      }
      // A page of nulls may have no bit width.
      ids = new HybridDecoder(bytes, bytes.hasRemaining() ? bytes.get() : 0);
    } else if (encoding == Encoding.PLAIN && hasPlainDecoder()) {
      plainValues = bytes;
    } else {
      ValuesReader reader = encoding.getValuesReader(column, ValuesType.VALUES);
      reader.initFromPage(rowCount, ByteBufferInputStream.wrap(bytes.slice()));
      if (previous instanceof RequiresPreviousReader
          && reader instanceof RequiresPreviousReader dependent
          && CorruptDeltaByteArrays.requiresSequentialReads(createdBy, encoding)) {
        dependent.setPreviousReader(previous);
      }
      encodedValues = reader;
    }
  }

  private boolean hasPlainDecoder() {
    return switch (type) {
      case INT32, INT64, FLOAT, DOUBLE, BINARY -> true;
      case BOOLEAN, FIXED_LEN_BYTE_ARRAY, INT96 -> false;
    };
  }

  /** Puts the next {@code count} values into consecutive rows. */
  private void readValues(DecodedColumn target, int start, int count) {
    if (ids != null) {
      ids.readValues(integers, count);
      target.copyValues(start, Objects.requireNonNull(dictionary), integers, count);
    } else if (encodedValues != null) {
      readEncodedValues(encodedValues, target, start, start + count);
    } else {
      readPlainValues(plainValues, target, start, start + count);
    }
  }

  private void readPlainValues(ByteBuffer input, DecodedColumn target, int start, int end) {
    if (type == PrimitiveTypeName.BINARY) {
      for (int row = start; row < end; row++) {
        int length = Objects.checkIndex(input.getInt(), input.remaining() + 1);
        target.binaries[row] = new byte[length];
        input.get(target.binaries[row]);
      }
    } else if (type == PrimitiveTypeName.INT32 || type == PrimitiveTypeName.FLOAT) {
      for (int row = start; row < end; row++) {
        target.numbers[row] = input.getInt();
      }
    } else {
      for (int row = start; row < end; row++) {
        target.numbers[row] = input.getLong();
      }
    }
  }

  private void readEncodedValues(ValuesReader reader, DecodedColumn target, int start, int end) {
    for (int row = start; row < end; row++) {
      switch (type) {
        case BOOLEAN -> target.numbers[row] = reader.readBoolean() ? 1 : 0;
        case INT32 -> target.numbers[row] = reader.readInteger();
        case INT64 -> target.numbers[row] = reader.readLong();
        case FLOAT -> target.numbers[row] = Float.floatToRawIntBits(reader.readFloat());
        case DOUBLE -> target.numbers[row] = Double.doubleToRawLongBits(reader.readDouble());
        case BINARY, FIXED_LEN_BYTE_ARRAY, INT96 ->
            target.binaries[row] = reader.readBytes().getBytes();
      }
    }
  }

  private static ByteBuffer toBuffer(BytesInput bytes) throws IOException {
    ByteBufferInputStream input = bytes.toInputStream();
    return input.slice(input.available()).slice().order(ByteOrder.LITTLE_ENDIAN);
  }
}
