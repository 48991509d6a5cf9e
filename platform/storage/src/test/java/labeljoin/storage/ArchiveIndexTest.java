package labeljoin.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import labeljoin.core.format.Codec;
import org.junit.jupiter.api.Test;

/** The archive's index with the files of 180 days at speed 1. */
class ArchiveIndexTest {
  /** Four cuts a second in pages of 1,024, and a version with one table every 15 minutes. */
  private static final int FILE_COUNT = 180 * 86_400 * 4 / 1024 + 2 * 180 * 96;

  private static final int MAX_LISTED_COUNT = 2000;

  private final ArchiveIndex full = new ArchiveIndex();

  ArchiveIndexTest() {
    IntStream.range(0, FILE_COUNT).forEach(index -> full.add(createFile(index)));
  }

  @Test
  void refillsAnEmptyIndexInSmallMessages() {
    ArchiveIndex empty = new ArchiveIndex();
    BitSet buckets = empty.findDifferingBuckets(full.getBucketDigests());
    List<FileRef> page = full.listFiles(buckets, "", MAX_LISTED_COUNT);
    while (!page.isEmpty()) {
      assertThat(Codec.encode(new ArchiveProtocol.ListReply(page, false)).length)
          .isLessThan(256 << 10);
      page.forEach(file -> empty.add(ArchiveIndex.parseFileName(file.name()).orElseThrow()));
      page = full.listFiles(buckets, ArchiveIndex.getKey(page.getLast()), MAX_LISTED_COUNT);
    }
    assertThat(empty.getFileCount()).isEqualTo(FILE_COUNT);
    assertThat(empty.getDigest()).isEqualTo(full.getDigest());
  }

  @Test
  void listsOneBucketForOneMissingFile() {
    long[] digests = full.getBucketDigests();
    full.add(createFile(FILE_COUNT));

    assertThat(full.listFiles(full.findDifferingBuckets(digests), "", MAX_LISTED_COUNT))
        .contains(createFile(FILE_COUNT))
        .hasSizeLessThan(FILE_COUNT / 500);
    assertThat(Codec.encode(new ArchiveProtocol.CompareReply(Map.of(), digests)).length)
        .isLessThan(16 << 10);
  }

  private static FileRef createFile(int index) {
    return ArchiveIndex.createFileRef(
        ArchiveIndex.createKey("cut-pages", String.format(Locale.ROOT, "%019d", 1024L * index)),
        new byte[] {(byte) index});
  }
}
