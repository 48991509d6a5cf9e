package labeljoin.join.store.block;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Function;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.join.store.ColdFile;
import labeljoin.join.store.StoreFile;
import labeljoin.join.store.file.PagedFile;
import labeljoin.join.store.file.ReadBuffer;
import labeljoin.join.store.file.Run;
import labeljoin.join.store.file.RunHeader;
import labeljoin.join.store.file.StoreDirectory;
import org.jspecify.annotations.Nullable;

/**
 * A file of blocks, followed by their {@link BlockLocation}s in id order, which are loaded on first
 * use. The blocks of a file that is still being written can be read, and each checkpoint saves a
 * version of it.
 *
 * <p>Of a cold file, only the locations, the {@link FileParts} and the first bytes of each block
 * are on the disk. The blocks are in the bucket.
 */
public final class BlockFile implements Run {
  /**
   * What the manifest keeps of a file.
   *
   * @param cold null if the blocks are in the header's file
   * @param segments null unless the file was not finished; they then replace the directory
   */
  public record Descriptor(
      RunHeader header,
      Summary summary,
      long directoryPosition,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ColdFile cold,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<DirectorySegment> segments) {}

  /** The locations of the blocks between the previous segment and {@code position}. */
  public record DirectorySegment(long position, int blockCount) {}

  /** The sum of a file's {@link BlockInfo}s. */
  public record Summary(int blockCount, long minId, long maxId, Extent extent, double rowsPerSlot) {
    Summary addBlock(BlockInfo block) {
      return new Summary(
          blockCount + 1,
          Math.min(minId, block.id()),
          Math.max(maxId, block.id()),
          extent.computeUnion(block.extent()),
          rowsPerSlot + block.estimateRowsPerSlot(Long.MIN_VALUE));
    }
  }

  /**
   * What a cold file keeps of each block: enough for the header of its key group, unless ids have a
   * long common prefix.
   */
  private static final int KEY_HEADER_BYTES = 160;

  private final PagedFile file;
  private Summary summary;
  private @Nullable Descriptor descriptor;
  private @Nullable List<BlockLocation> locations;
  private @Nullable FileParts parts;
  private @Nullable OptionalLong splitTime;

  /** Starts a new file. */
  BlockFile(PagedFile file) {
    this.file = file;
    summary = new Summary(0, Long.MAX_VALUE, Long.MIN_VALUE, Extent.EMPTY, 0);
    locations = new ArrayList<>();
  }

  BlockFile(StoreDirectory directory, Descriptor descriptor) {
    this.file = directory.attachFile(descriptor.header.file());
    this.descriptor = descriptor;
    summary = descriptor.summary;
  }

  @Override
  public RunHeader getHeader() {
    return getDescriptor().header;
  }

  @Override
  public PagedFile getFile() {
    return file;
  }

  @Override
  public long getSizeBytes() {
    return (isCold() ? getColdFile().source() : getHeader().file()).size();
  }

  boolean isCold() {
    return descriptor != null && descriptor.cold != null;
  }

  ColdFile getColdFile() {
    return Objects.requireNonNull(getDescriptor().cold, "the file is not cold");
  }

  /** Returns where this cold file has the start of the block. */
  long getKeyHeaderPosition(BlockLocation block) {
    return getPartsPosition()
        + FileParts.getEncodedBytes(getColdFile().partCount())
        + (long) findIndex(block.info().id()) * KEY_HEADER_BYTES;
  }

  /** Returns whether this cold file has the whole header of the block's key group. */
  boolean hasKeyHeader(BlockLocation block, ReadBuffer buffer) {
    return buffer.read(file, getKeyHeaderPosition(block), Integer.BYTES).readInt()
        <= KEY_HEADER_BYTES - Integer.BYTES;
  }

  private long getPartsPosition() {
    return getDescriptor().directoryPosition
        + (long) summary.blockCount * BlockLocation.ENCODED_BYTES;
  }

  FileParts getParts() {
    if (parts == null) {
      int partCount = getColdFile().partCount();
      long position = getPartsPosition();
      parts =
          FileParts.decode(
              new ReadBuffer().read(file, position, FileParts.getEncodedBytes(partCount)),
              partCount);
    }
    return parts;
  }

  Descriptor getDescriptor() {
    return Objects.requireNonNull(descriptor, "the file is not finished");
  }

  Summary getSummary() {
    return summary;
  }

  /**
   * Returns a lower bound on the event times of the unerased records in {@code extent}, a part of
   * this file.
   */
  long getOldestRecordTime(Extent extent) {
    return Math.max(
        extent.minTime(),
        Objects.requireNonNullElse(getHeader().oldestRecordTime(), Long.MIN_VALUE));
  }

  /**
   * Returns the last event time of the blocks whose records span at most {@code maxSpanMillis},
   * which must not vary.
   */
  OptionalLong findSplitTime(long maxSpanMillis) {
    if (splitTime == null) {
      splitTime =
          getLocations().stream()
              .map(block -> block.info().extent())
              .filter(extent -> getOldestRecordTime(extent) >= extent.maxTime() - maxSpanMillis)
              .mapToLong(Extent::maxTime)
              .max();
    }
    return splitTime;
  }

  /** Returns the index of the object that has the block of this cold file. */
  int findPart(BlockLocation block) {
    return getParts().findPart(block.position() / PagedFile.CONTENT_BYTES);
  }

  /** Returns about how many rows from {@code fromTime} on it has in each slot of its range. */
  double estimateRowsPerSlot(long fromTime) {
    if (fromTime <= summary.extent.minTime()) {
      return summary.rowsPerSlot;
    }
    if (fromTime > summary.extent.maxTime()) {
      return 0;
    }
    return getLocations().stream()
        .mapToDouble(block -> block.info().estimateRowsPerSlot(fromTime))
        .sum();
  }

  void appendBlock(BlockInfo info, int keyBytes, byte[] array, int offset, int length) {
    var location = new BlockLocation(info, file.getEndPosition(), keyBytes, length);
    getLocations().add(findIndex(info.id()), location);
    summary = summary.addBlock(info);
    file.append(array, offset, length);
    file.flush();
  }

  void copyBlock(PagedFile source, BlockLocation block, ReadBuffer buffer) {
    int offset = buffer.load(source, block.position(), block.totalBytes());
    appendBlock(block.info(), block.keyBytes(), buffer.getArray(), offset, block.totalBytes());
  }

  /**
   * Makes the blocks so far durable, as a version of the file. Its directory segment includes each
   * earlier one that is not twice as large. So n blocks have log n segments, and each location is
   * written log n times.
   */
  void saveVersion(Function<StoreFile, RunHeader> headerFactory) {
    List<DirectorySegment> segments =
        new ArrayList<>(
            descriptor == null ? List.of() : Objects.requireNonNull(descriptor.segments));
    int blockCount = summary.blockCount - (descriptor == null ? 0 : descriptor.summary.blockCount);
    if (blockCount == 0) {
      return;
    }
    while (!segments.isEmpty() && segments.getLast().blockCount < 2 * blockCount) {
      blockCount += segments.removeLast().blockCount;
    }
    long startPosition = segments.isEmpty() ? 0 : segments.getLast().position;
    long position = file.getEndPosition();
    segments.add(new DirectorySegment(position, blockCount));
    file.append(
        encodeLocations(
            getLocations().stream().filter(block -> block.position() > startPosition).toList()));
    descriptor =
        new Descriptor(
            headerFactory.apply(file.addVersion()), summary, position, null, List.copyOf(segments));
  }

  void finishFile(Function<StoreFile, RunHeader> headerFactory) {
    long directoryPosition = file.getEndPosition();
    file.append(encodeLocations(getLocations()));
    descriptor =
        new Descriptor(headerFactory.apply(file.finish()), summary, directoryPosition, null, null);
  }

  /**
   * Makes this empty file the local part of {@code cold}, which is the upload of {@code source}.
   */
  void finishColdFile(BlockFile source, ColdFile cold, FileParts coldParts) {
    long directoryPosition = file.getEndPosition();
    ByteWriter directory = encodeLocations(source.getLocations());
    coldParts.encode(directory);
    file.append(directory);
    ReadBuffer buffer = new ReadBuffer();
    byte[] header = new byte[KEY_HEADER_BYTES];
    for (BlockLocation block : source.getLocations()) {
      int length = Math.min(KEY_HEADER_BYTES, block.keyBytes());
      int offset = buffer.load(source.file, block.position(), length);
      Arrays.fill(header, (byte) 0);
      System.arraycopy(buffer.getArray(), offset, header, 0, length);
      file.append(header, 0, KEY_HEADER_BYTES);
    }
    summary = source.summary;
    locations = null;
    descriptor =
        new Descriptor(
            source.getHeader().replaceFile(file.finish()), summary, directoryPosition, cold, null);
  }

  private static ByteWriter encodeLocations(List<BlockLocation> blocks) {
    ByteWriter directory = new ByteWriter(blocks.size() * BlockLocation.ENCODED_BYTES);
    blocks.forEach(location -> location.encode(directory));
    return directory;
  }

  @Nullable BlockLocation findBlock(long id) {
    if (id < summary.minId || id > summary.maxId) {
      return null;
    }
    BlockLocation location = getLocations().get(findIndex(id));
    return location.info().id() == id ? location : null;
  }

  /** Returns the blocks whose ids are in {@code [fromId, toId)}. */
  List<BlockLocation> listLocations(long fromId, long toId) {
    return toId <= summary.minId
        ? List.of()
        : getLocations().subList(findIndex(fromId), findIndex(toId));
  }

  List<BlockLocation> getLocations() {
    if (locations == null) {
      Descriptor stored = getDescriptor();
      List<BlockLocation> loaded = new ArrayList<>(summary.blockCount);
      for (DirectorySegment segment :
          Objects.requireNonNullElse(
              stored.segments,
              List.of(new DirectorySegment(stored.directoryPosition, summary.blockCount)))) {
        int length = segment.blockCount * BlockLocation.ENCODED_BYTES;
        ByteReader reader = new ReadBuffer().read(file, segment.position, length);
        while (reader.getRemaining() > 0) {
          loaded.add(BlockLocation.decode(reader));
        }
      }
      loaded.sort(Comparator.comparingLong(block -> block.info().id()));
      locations = loaded;
    }
    return locations;
  }

  /** Returns the index of the first block whose id is at least {@code id}. */
  private int findIndex(long id) {
    List<BlockLocation> list = getLocations();
    int low = 0;
    int high = list.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (list.get(middle).info().id() < id) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
