package labeljoin.connectors.parquet;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.temporal.Temporal;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import labeljoin.connectors.table.Cell;
import labeljoin.connectors.table.FileSnapshot;
import labeljoin.connectors.table.NamedRow;
import labeljoin.connectors.table.RowReader;
import labeljoin.connectors.table.Table;
import labeljoin.connectors.table.TableException;
import labeljoin.connectors.table.TableReader;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.ParquetRuntimeException;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.parquet.io.InputFile;
import org.apache.parquet.io.ParquetDecodingException;
import org.apache.parquet.io.SeekableInputStream;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.Float16LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/**
 * A Parquet file as a {@link Table}, one row group in memory at a time. Its columns are decoded in
 * parallel, so a file of one row group is as fast as any. A row's number, from 1, stands for its
 * line. Nested and repeated columns are left out. A column that cannot be decoded is an error only
 * if it is used.
 */
public record ParquetTable(FileSnapshot content) implements Table {
  private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);
  private static final int MAX_BATCH_ROW_COUNT = 16_384;
  private static final int MAX_BATCH_CELL_COUNT = 1 << 20;

  public ParquetTable(Path path) throws IOException {
    this(FileSnapshot.open(path));
  }

  public static boolean isParquet(FileSnapshot content) throws IOException {
    return Arrays.equals(content.openInput().readNBytes(MAGIC.length), MAGIC);
  }

  @Override
  public Path getPath() {
    return content.getPath();
  }

  @Override
  public boolean hasTypedNumbers() {
    return true;
  }

  @Override
  public RowReader openRows(Collection<String> requiredColumns) throws IOException {
    Reader reader = openReader();
    List<String> missing =
        requiredColumns.stream().filter(name -> reader.findColumn(name) < 0).toList();
    if (!missing.isEmpty()) {
      reader.close();
      throw new TableException(
          getPath()
              + " has no column "
              + String.join(", ", missing)
              + "; its columns are "
              + reader.names);
    }
    return reader;
  }

  @Override
  public Set<String> readMetadataKeys() throws IOException {
    try (Reader reader = openReader()) {
      return reader.file.getFileMetaData().getKeyValueMetaData().keySet();
    }
  }

  private Reader openReader() throws IOException {
    try {
      return new Reader(content);
    } catch (TableException changed) {
      throw changed;
    } catch (RuntimeException e) {
      throw new TableException(getPath() + " is not a complete Parquet file: " + e.getMessage(), e);
    }
  }

  @Override
  public void close() throws IOException {
    content.close();
  }

  private record SnapshotInput(FileSnapshot content) implements InputFile {
    @Override
    public long getLength() {
      return content.getByteCount();
    }

    @Override
    public SeekableInputStream newStream() {
      FileSnapshot.Input input = content.openInput();
      return new DelegatingSeekableInputStream(input) {
        @Override
        public long getPos() {
          return input.getPosition();
        }

        @Override
        public void seek(long position) {
          input.setPosition(position);
        }
      };
    }

    @Override
    public String toString() {
      return content.getPath().toString();
    }
  }

  private static final class Reader implements RowReader {
    private final Path path;
    private final ParquetFileReader file;
    private final List<Type> fields;
    private final List<String> names;
    private final Map<String, Integer> indexesByName = new ConcurrentHashMap<>();
    private final @Nullable PageDecoder[] columns;
    private final @Nullable TableException[] failures;
    private int[] selectedIndexes = new int[0];
    private MessageType schema = new MessageType("row");
    private @Nullable PageReadStore group;

    /** The decoded rows, by column index. A column that is not selected is null. */
    private DecodedColumn[] batch = new DecodedColumn[0];

    private int batchRowCount;
    private int batchIndex;
    private long remainingRowCount;
    private long rowNumber;

    Reader(FileSnapshot content) throws IOException {
      path = content.getPath();
      file =
          ParquetFileReader.open(
              new SnapshotInput(content),
              ParquetReadOptions.builder(new PlainParquetConfiguration())
                  .withCodecFactory(new ParquetCodecs())
                  .usePageChecksumVerification()
                  .build());
      fields =
          file.getFileMetaData().getSchema().getFields().stream()
              .filter(field -> field.isPrimitive() && !field.isRepetition(Type.Repetition.REPEATED))
              .toList();
      names = fields.stream().map(Type::getName).toList();
      columns = new PageDecoder[names.size()];
      failures = new TableException[names.size()];
      selectColumns(IntStream.range(0, names.size()).boxed().collect(Collectors.toSet()));
    }

    @Override
    public void selectColumns(Set<Integer> columnIndexes) {
      selectedIndexes = IntStream.range(0, names.size()).filter(columnIndexes::contains).toArray();
      schema =
          new MessageType(
              "row",
              Arrays.stream(selectedIndexes)
                  .mapToObj(fields::get)
                  .filter(field -> !isDuplicate(field.getName()))
                  .toList());
      file.setRequestedSchema(schema);
    }

    private boolean isDuplicate(String name) {
      return names.indexOf(name) != names.lastIndexOf(name);
    }

    @Override
    public List<String> getColumnNames() {
      return names;
    }

    @Override
    public int findColumn(String name) {
      Integer index = indexesByName.get(name);
      return index != null
          ? index
          : indexesByName.computeIfAbsent(
              name,
              _ -> {
                int[] indexes = TableReader.findColumns(names, name);
                if (indexes.length > 1) {
                  throw new TableException(path + ": two columns are named " + name);
                }
                return indexes.length == 0 ? -1 : indexes[0];
              });
    }

    @Override
    public @Nullable NamedRow readRow() {
      if (batchIndex == batchRowCount && !readBatch()) {
        return null;
      }
      return new Row(batch, batchIndex++, ++rowNumber);
    }

    /** Decodes the next rows, and returns false at the end of the file. */
    private boolean readBatch() {
      try {
        while (remainingRowCount == 0) {
          // Otherwise two row groups would be in memory.
          Arrays.fill(columns, null);
          group = null;
          group = file.readNextRowGroup();
          if (group == null) {
            return false;
          }
          remainingRowCount = group.getRowCount();
        }
        batchIndex = 0;
        int maxRowCount =
            Math.clamp(MAX_BATCH_CELL_COUNT / (selectedIndexes.length + 1), 1, MAX_BATCH_ROW_COUNT);
        batchRowCount = (int) Math.min(remainingRowCount, maxRowCount);
        remainingRowCount -= batchRowCount;
        batch = new DecodedColumn[names.size()];
        Arrays.stream(selectedIndexes).parallel().forEach(this::readColumn);
        return true;
      } catch (IOException | RuntimeException e) {
        // The library throws any kind of exception for a damaged page header.
        throw new TableException(
            path + " cannot be read after row " + rowNumber + ": " + e.getMessage(), e);
      }
    }

    private void readColumn(int index) {
      DecodedColumn values = new DecodedColumn(fields.get(index).asPrimitiveType(), batchRowCount);
      try {
        if (failures[index] == null) {
          getDecoder(index).readRows(values);
        }
      } catch (IOException | ParquetRuntimeException e) {
        failures[index] = describeFailure(index, values, e);
      } catch (RuntimeException e) {
        failures[index] = describeFailure(index, values, new IOException("a page is damaged", e));
      }
      values.setFailure(failures[index]);
      batch[index] = values;
    }

    private TableException describeFailure(int index, DecodedColumn values, Exception e) {
      Throwable cause =
          Throwables.getCausalChain(e).stream()
              .filter(IOException.class::isInstance)
              .findFirst()
              .orElse(e);
      return new TableException(
          "%s: column %s cannot be read after row %d: %s"
              .formatted(
                  path, names.get(index), rowNumber + values.getDecodedCount(), cause.getMessage()),
          e);
    }

    private PageDecoder getDecoder(int index) throws IOException {
      PageDecoder column = columns[index];
      if (column == null) {
        String name = names.get(index);
        if (isDuplicate(name)) {
          throw new ParquetDecodingException("two columns have this name");
        }
        ColumnDescriptor descriptor = schema.getColumnDescription(new String[] {name});
        column =
            new PageDecoder(
                Objects.requireNonNull(group).getPageReader(descriptor),
                descriptor,
                file.getFileMetaData().getCreatedBy());
        columns[index] = column;
      }
      return column;
    }

    @Override
    public void close() throws IOException {
      file.close();
    }

    private final class Row implements NamedRow {
      private final DecodedColumn[] values;
      private final int index;
      private final long number;

      Row(DecodedColumn[] values, int index, long number) {
        this.values = values;
        this.index = index;
        this.number = number;
      }

      @Override
      public @Nullable Number findFloatingPoint(int columnIndex) {
        return switch (values[columnIndex].getValue(index)) {
          case Float value when Float.isFinite(value) -> value;
          case Double value when Double.isFinite(value) -> value;
          case null, default -> null;
        };
      }

      @Override
      public List<String> getColumnNames() {
        return names;
      }

      @Override
      public int findColumn(String name) {
        return Reader.this.findColumn(name);
      }

      @Override
      public long getLineNumber() {
        return number;
      }

      @Override
      public boolean isEmpty(int columnIndex) {
        return values[columnIndex].isEmpty(index);
      }

      @Override
      public float findPlainFloat(int columnIndex, boolean acceptsPoint) {
        return values[columnIndex].findPlainFloat(index);
      }

      @Override
      public double findPlainDouble(int columnIndex, boolean acceptsPoint) {
        return values[columnIndex].findPlainDouble(index);
      }

      @Override
      public long findPlainInteger(int columnIndex, boolean acceptsPoint) {
        return values[columnIndex].findPlainInteger(index);
      }

      @Override
      public int copyPlainText(int columnIndex, byte[] target, int offset, int maxLength) {
        return values[columnIndex].copyPlainText(index, target, offset, maxLength);
      }

      @Override
      public @Nullable Temporal findTimestamp(int columnIndex) {
        Object value = values[columnIndex].getValue(index);
        return value == null ? null : ParquetValues.findTimestamp(value, values[columnIndex].type);
      }

      @Override
      public boolean isText(int columnIndex) {
        return values[columnIndex].isBinary(index)
            && switch (values[columnIndex].type.getLogicalTypeAnnotation()) {
              case DecimalLogicalTypeAnnotation _, Float16LogicalTypeAnnotation _ -> false;
              case null, default -> true;
            };
      }

      @Override
      public Cell getCell(int columnIndex) {
        String exactText = values[columnIndex].findExactText(index);
        if (exactText != null) {
          return new Cell(exactText, path, number, names.get(columnIndex));
        }
        Object value = values[columnIndex].getValue(index);
        String text =
            value == null ? "" : ParquetValues.formatValue(value, values[columnIndex].type);
        return new Cell(
            text, path, number, names.get(columnIndex), ParquetValues.isExact(value, text));
      }
    }
  }
}
