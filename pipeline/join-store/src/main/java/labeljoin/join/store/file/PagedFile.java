package labeljoin.join.store.file;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.FileVersion;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.DiskFile;
import labeljoin.join.store.CorruptFileException;
import labeljoin.join.store.StoreFile;
import org.jspecify.annotations.Nullable;

/**
 * An append-only file of checksummed pages, so that a read at any position is verified without
 * reading more than a page or two. Positions count content bytes only. A checkpoint can name a
 * {@link FileVersion} of it before it is finished.
 *
 * <pre>
 * page:    content (1,020 bytes) | CRC-32C of the content + page index + hash of the base name (i32)
 * content: magic "LJPF" | format version (i32) | the owner's data
 * </pre>
 */
public final class PagedFile {
  public static final int PAGE_BYTES = 1024;
  public static final int CONTENT_BYTES = PAGE_BYTES - Integer.BYTES;
  private static final int MAGIC = 0x4650_4A4C;
  private static final int FORMAT_VERSION = 1;
  private static final int WRITE_BUFFER_BYTES = 64 * PAGE_BYTES;

  /** A version ends at a multiple of this, since a power loss may destroy a block being written. */
  private static final int DEVICE_BLOCK_BYTES = 4096;

  /** Bounds the dirty data that a sync of the log may have to wait for. */
  private static final long SYNC_INTERVAL_BYTES = 1 << 20;

  private final Supplier<DiskFile> opener;
  private final String name;
  private final int nameHash;
  private final CRC32C pageChecksum = new CRC32C();
  private final CRC32C fileChecksum = new CRC32C();
  private @Nullable DiskFile handle;
  private @Nullable StoreFile identity;

  /** Gives the file a further name; null unless it is being written. */
  private @Nullable Consumer<String> linker;

  private ByteWriter writeBuffer = new ByteWriter(0);
  private long writtenBytes;
  private long syncedBytes;

  /** Refers to the finished file {@code identity}, which is opened on first use. */
  PagedFile(Disk disk, String path, StoreFile identity) {
    opener = () -> disk.open(path);
    this.name = identity.name();
    nameHash = FileVersion.getBaseName(name).hashCode();
    this.identity = identity;
    writtenBytes = identity.size();
    syncedBytes = writtenBytes;
  }

  /** Creates a file. */
  PagedFile(Disk disk, String path, String name) {
    opener = () -> disk.open(path);
    this.name = name;
    nameHash = FileVersion.getBaseName(name).hashCode();
    String parentPath = path.substring(0, path.length() - name.length());
    linker = linkName -> disk.link(path, parentPath + linkName);
    handle = disk.create(path);
    writeBuffer.writeInt(MAGIC);
    writeBuffer.writeInt(FORMAT_VERSION);
  }

  private PagedFile(String name, PageRange pages) {
    opener = () -> pages;
    this.name = name;
    nameHash = FileVersion.getBaseName(name).hashCode();
    handle = pages;
    writtenBytes = pages.getSize();
    syncedBytes = writtenBytes;
  }

  /**
   * Verifies whole {@code pages} of the file {@code name}, and returns a file that has only those.
   */
  public static PagedFile wrapPages(String name, long firstPage, byte[] pages) {
    PagedFile file = new PagedFile(name, new PageRange(firstPage * PAGE_BYTES, pages));
    file.verifyPages(firstPage, pages.length / PAGE_BYTES, pages);
    return file;
  }

  public String getName() {
    return name;
  }

  /** Returns the names that the file needs on the disk. */
  List<String> listNames() {
    if (identity == null) {
      return List.of(name);
    }
    return linker == null ? List.of(identity.name()) : List.of(name, identity.name());
  }

  /** Returns the finished file, or else its last version. */
  public StoreFile getIdentity() {
    return Objects.requireNonNull(identity, "the file is not finished");
  }

  /** Returns the position of the next appended byte. */
  public long getEndPosition() {
    long size = writtenBytes + writeBuffer.getSize();
    return size / PAGE_BYTES * CONTENT_BYTES + size % PAGE_BYTES;
  }

  public void append(ByteWriter content) {
    append(content.getArray(), 0, content.getSize());
  }

  public void append(byte[] content, int offset, int length) {
    for (int copied = 0; copied < length; ) {
      int space = CONTENT_BYTES - writeBuffer.getSize() % PAGE_BYTES;
      int count = Math.min(space, length - copied);
      writeBuffer.writeBytes(content, offset + copied, count);
      copied += count;
      if (count == space) {
        finishPage();
      }
    }
  }

  /** Pads the last page and writes it, which makes all appended bytes readable. */
  public void flush() {
    padToMultiple(PAGE_BYTES);
    writePages();
  }

  /** Syncs the bytes that have been appended, and names them. More may be appended afterwards. */
  public StoreFile addVersion() {
    padToMultiple(DEVICE_BLOCK_BYTES);
    writePages();
    sync();
    var version = new FileVersion(name, writtenBytes, (int) fileChecksum.getValue());
    Objects.requireNonNull(linker, "the file is finished").accept(version.formatName());
    identity = new StoreFile(version.formatName(), version.size(), version.checksum());
    return identity;
  }

  /** Makes the file immutable. It is durable after {@link #sync}. */
  public StoreFile finish() {
    flush();
    if (identity == null) {
      identity = new StoreFile(name, writtenBytes, (int) fileChecksum.getValue());
    } else if (identity.size() < writtenBytes) {
      addVersion();
    }
    linker = null;
    writeBuffer = new ByteWriter(0);
    return getIdentity();
  }

  public void sync() {
    if (syncedBytes < writtenBytes) {
      getHandle().sync();
      syncedBytes = writtenBytes;
    }
  }

  long getPageCount() {
    return writtenBytes / PAGE_BYTES;
  }

  /** Returns the verified pages before {@code endPage} as they are stored, with their checksums. */
  public byte[] copyPages(long firstPage, long endPage) {
    byte[] pages = new byte[Math.toIntExact((endPage - firstPage) * PAGE_BYTES)];
    readStoredPages(firstPage, pages.length / PAGE_BYTES, pages);
    return pages;
  }

  /** Reads and verifies pages, and leaves their content, contiguous, at the start of the array. */
  void readPages(long firstPage, int pageCount, byte[] target) {
    readStoredPages(firstPage, pageCount, target);
    for (int page = 1; page < pageCount; page++) {
      System.arraycopy(target, page * PAGE_BYTES, target, page * CONTENT_BYTES, CONTENT_BYTES);
    }
  }

  private void readStoredPages(long firstPage, int pageCount, byte[] target) {
    try {
      getHandle().read(firstPage * PAGE_BYTES, ByteBuffer.wrap(target, 0, pageCount * PAGE_BYTES));
    } catch (UncheckedIOException e) {
      throw CorruptFileException.createReport(name, "cannot read page " + firstPage, e);
    }
    verifyPages(firstPage, pageCount, target);
  }

  private void verifyPages(long firstPage, int pageCount, byte[] target) {
    for (int page = 0; page < pageCount; page++) {
      int offset = page * PAGE_BYTES;
      if (ByteReader.getInt(target, offset + CONTENT_BYTES)
          != computePageChecksum(target, offset, firstPage + page)) {
        throw CorruptFileException.createReport(
            name, "checksum mismatch in page " + (firstPage + page), null);
      }
    }
  }

  void close() {
    if (handle != null) {
      handle.close();
      handle = null;
    }
  }

  private void padToMultiple(int alignmentBytes) {
    while ((writtenBytes + writeBuffer.getSize()) % alignmentBytes != 0) {
      int offset = writeBuffer.reserve(CONTENT_BYTES - writeBuffer.getSize() % PAGE_BYTES);
      Arrays.fill(writeBuffer.getArray(), offset, writeBuffer.getSize(), (byte) 0);
      finishPage();
    }
  }

  private void finishPage() {
    int offset = writeBuffer.getSize() - CONTENT_BYTES;
    long pageIndex = (writtenBytes + offset) / PAGE_BYTES;
    writeBuffer.writeInt(computePageChecksum(writeBuffer.getArray(), offset, pageIndex));
    if (writeBuffer.getSize() >= WRITE_BUFFER_BYTES) {
      writePages();
    }
  }

  private void writePages() {
    int size = writeBuffer.getSize();
    if (size == 0) {
      return;
    }
    getHandle().write(writtenBytes, ByteBuffer.wrap(writeBuffer.getArray(), 0, size));
    fileChecksum.update(writeBuffer.getArray(), 0, size);
    writtenBytes += size;
    writeBuffer.truncate(0);
    if (writtenBytes - syncedBytes >= SYNC_INTERVAL_BYTES) {
      sync();
    }
  }

  private int computePageChecksum(byte[] array, int offset, long pageIndex) {
    pageChecksum.reset();
    pageChecksum.update(array, offset, CONTENT_BYTES);
    return (int) (pageChecksum.getValue() + pageIndex + nameHash);
  }

  private DiskFile getHandle() {
    if (handle != null) {
      return handle;
    }
    DiskFile opened = opener.get();
    handle = opened;
    try {
      verifyHeader(opened.getSize());
    } catch (RuntimeException e) {
      close();
      throw e;
    }
    return opened;
  }

  private void verifyHeader(long actualSize) {
    if (!FileVersion.isValidSize(name, writtenBytes, actualSize)) {
      throw CorruptFileException.createReport(
          name, "size is " + actualSize + "; expected " + writtenBytes, null);
    }
    byte[] page = new byte[PAGE_BYTES];
    readPages(0, 1, page);
    int version = ByteReader.getInt(page, Integer.BYTES);
    if (ByteReader.getInt(page, 0) != MAGIC || version != FORMAT_VERSION) {
      throw CorruptFileException.createReport(
          name, "format version is " + version + "; expected " + FORMAT_VERSION, null);
    }
  }
}
