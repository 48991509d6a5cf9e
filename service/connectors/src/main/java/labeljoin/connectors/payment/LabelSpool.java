package labeljoin.connectors.payment;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import labeljoin.api.v1.Label;
import labeljoin.connectors.table.TemporaryFiles;
import org.jspecify.annotations.Nullable;

/**
 * The labels of a table in row order, in a temporary file. It spares the import a further pass over
 * the table. Add every label before reading any. Not thread-safe.
 */
final class LabelSpool implements Closeable {
  private static final int BUFFER_BYTES = 1 << 16;

  /** A label, and the row and event time of its payment. */
  record Entry(long rowIndex, long eventTime, int sourceIndex, Label label) {}

  private final FileChannel file = TemporaryFiles.openFile("labels");
  private final DataOutputStream output =
      new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file), BUFFER_BYTES));
  private @Nullable DataInputStream input;
  private long unreadCount;

  void addEntry(Entry entry) {
    try {
      output.writeLong(entry.rowIndex);
      output.writeLong(entry.eventTime);
      output.writeInt(entry.sourceIndex);
      output.writeInt(entry.label.getSerializedSize());
      output.write(entry.label.toByteArray());
      unreadCount++;
    } catch (IOException e) {
      throw TemporaryFiles.describeFailure(e);
    }
  }

  /** Discards the entries so far. */
  void clear() {
    try {
      output.flush();
      file.truncate(0);
      unreadCount = 0;
    } catch (IOException e) {
      throw TemporaryFiles.describeFailure(e);
    }
  }

  /** Returns null at the end. */
  @Nullable Entry readEntry() {
    if (unreadCount == 0) {
      return null;
    }
    try {
      if (input == null) {
        output.flush();
        input =
            new DataInputStream(
                new BufferedInputStream(Channels.newInputStream(file.position(0)), BUFFER_BYTES));
      }
      unreadCount--;
      return new Entry(
          input.readLong(),
          input.readLong(),
          input.readInt(),
          Label.parseFrom(input.readNBytes(input.readInt())));
    } catch (IOException e) {
      throw TemporaryFiles.describeFailure(e);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
