package labeljoin.core.record;

import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;

/**
 * The content of log streams: a concatenation of entries. The log itself treats them as opaque
 * bytes.
 *
 * <pre>
 * body length (i32) | kind (u8) | id hash (i64) | body
 * </pre>
 *
 * <p>The kind is also the body's format version: a layout that changes how earlier bodies read
 * takes a new kind.
 */
public final class LogEntries {
  public static final int HEADER_BYTES = 13;

  /** The body is a {@link PredictionRecord}. */
  public static final int PREDICTION = 1;

  /** The body is a {@link LabelEvent}. */
  public static final int LABEL = 2;

  /** Stands in for log data that an operator declared lost. Readers skip it. */
  public static final int PADDING = 3;

  /**
   * The body is a {@link PredictionRecord}, and then the cluster time (i64) at which it was scored.
   * In cuts before {@code ProtocolVersions.RELEASE_0_4_1}, its attempt or resend number is above 0.
   * Releases before 0.3.0 wrote these as {@link #PREDICTION}.
   */
  public static final int ATTEMPT = 4;

  /**
   * The body has the records of one scoring pass by column, and its id hash is unused; see {@link
   * BatchFormat}. Scorers log only this kind. The shuffle gives each of its rows to a partition as
   * a {@link #PREDICTION} or an {@link #ATTEMPT}.
   */
  public static final int BATCH = 5;

  /** The body is an {@link Alias}, and the id hash is {@link IdHasher#hashAlias} of its name. */
  public static final int ALIAS = 6;

  /** The body is a {@link LabelEvent} that names an alias, and the id hash is that of the alias. */
  public static final int ALIASED_LABEL = 7;

  /** The body is a request id (u8 length, UTF-8) to erase. The entry goes to every partition. */
  public static final int ERASURE = 8;

  /**
   * A {@link #LABEL} that was unmatched when its alias arrived. Only the join's outboxes have it,
   * from {@code ProtocolVersions.RELEASE_0_4_1} on.
   */
  public static final int UNMATCHED_LABEL = 9;

  private LogEntries() {}

  /** Returns one {@link #PADDING} entry of {@code length} bytes, header included. */
  public static byte[] createPadding(int length) {
    ByteWriter writer = new ByteWriter(length);
    writer.setInt(beginEntry(writer, PADDING, 0), length - HEADER_BYTES);
    return writer.getArray();
  }

  public static void writePrediction(ByteWriter writer, IdHasher hasher, PredictionRecord record) {
    int offset =
        beginEntry(writer, PREDICTION, hasher.hash(record.requestId, 0, record.requestIdLength));
    record.encode(writer);
    finishEntry(writer, offset);
  }

  public static void writeLabel(ByteWriter writer, IdHasher hasher, LabelEvent event) {
    int offset =
        event.aliased()
            ? beginEntry(writer, ALIASED_LABEL, hasher.hashAlias(event.requestId()))
            : beginEntry(writer, LABEL, hasher.hash(event.requestId()));
    event.encode(writer);
    finishEntry(writer, offset);
  }

  public static void writeUnmatchedLabel(ByteWriter writer, IdHasher hasher, LabelEvent event) {
    int offset = beginEntry(writer, UNMATCHED_LABEL, hasher.hash(event.requestId()));
    event.encode(writer);
    finishEntry(writer, offset);
  }

  public static void writeAlias(ByteWriter writer, IdHasher hasher, Alias alias) {
    int offset = beginEntry(writer, ALIAS, hasher.hashAlias(alias.name()));
    alias.encode(writer);
    finishEntry(writer, offset);
  }

  public static void writeErasure(ByteWriter writer, IdHasher hasher, String requestId) {
    int offset = beginEntry(writer, ERASURE, hasher.hash(requestId));
    LabelEvent.writeId(writer, requestId);
    finishEntry(writer, offset);
  }

  /** Appends the entry at {@code offset} of {@code entries}, with {@code idHash} as its id hash. */
  public static void copyEntry(ByteWriter writer, byte[] entries, int offset, long idHash) {
    int start = beginEntry(writer, getKind(entries, offset), idHash);
    writer.writeBytes(entries, offset + HEADER_BYTES, ByteReader.getInt(entries, offset));
    finishEntry(writer, start);
  }

  /** Returns whether entries of {@code kind} go to the partition of an alias. */
  public static boolean isAliasKind(int kind) {
    return kind == ALIAS || kind == ALIASED_LABEL;
  }

  /** Returns the length, header included, of the entry at {@code offset}. */
  public static int getEntryLength(byte[] entries, int offset) {
    return HEADER_BYTES + ByteReader.getInt(entries, offset);
  }

  public static int getKind(byte[] entries, int offset) {
    return entries[offset + 4];
  }

  public static long getIdHash(byte[] entries, int offset) {
    return ByteReader.getLong(entries, offset + 5);
  }

  public static ByteReader readBody(byte[] entries, int offset) {
    return new ByteReader(entries, offset + HEADER_BYTES, ByteReader.getInt(entries, offset));
  }

  static void finishEntry(ByteWriter writer, int offset) {
    writer.setInt(offset, writer.getSize() - offset - HEADER_BYTES);
  }

  /** Returns the offset for {@link #finishEntry}. */
  static int beginEntry(ByteWriter writer, int kind, long idHash) {
    int offset = writer.reserve(Integer.BYTES);
    writer.writeByte(kind);
    writer.writeLong(idHash);
    return offset;
  }
}
