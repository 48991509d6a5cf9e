package labeljoin.log.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.runtime.Disk;
import labeljoin.log.protocol.Chunk;
import labeljoin.log.protocol.StreamIds;
import labeljoin.log.protocol.StreamKind;
import labeljoin.testkit.Fuzzer;
import labeljoin.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;

/**
 * Cuts a file short at every length and flips every bit: a scan or a read never returns wrong data.
 */
class WalFormatTest {
  private static final int ALIGNMENT_BYTES = 64;
  private static final WalFileId FILE = new WalFileId(1, 77);
  private static final String STREAM_ID = StreamIds.createId("n1", StreamKind.PREDICTIONS, 1, 2, 3);

  private final Disk disk = SimulatedDisk.createStandalone();
  private final List<Chunk> chunks = new ArrayList<>();
  private final List<ChunkLocation> locations = new ArrayList<>();
  private final byte[] content = encodeCommits();

  private byte[] encodeCommits() {
    ByteWriter file = new ByteWriter(0);
    ByteWriter commit = new ByteWriter(0);
    Random random = new Random(1);
    for (int index = 0; index < 6; index++) {
      byte[] data = new byte[13 + index];
      random.nextBytes(data);
      chunks.add(
          new Chunk(STREAM_ID, 4, index == 0 ? 0 : chunks.getLast().getEndOffset(), true, data));
      if (index % 2 == 1) {
        locations.addAll(
            WalFormat.encodeCommit(
                chunks.subList(index - 1, index + 1),
                FILE,
                file.getSize(),
                ALIGNMENT_BYTES,
                commit));
        file.writeBytes(commit.toByteArray());
      }
    }
    return file.toByteArray();
  }

  private WalScanner.Result scanBytes(byte[] bytes, WalFileId id, long knownLength) {
    disk.writeAtomically(id.getPath(), bytes);
    return WalScanner.recoverFile(
        disk, new WalFile.Summary(id, knownLength, 0), ALIGNMENT_BYTES, false);
  }

  private byte[] flipBit(int bit) {
    byte[] damaged = content.clone();
    damaged[bit / 8] ^= (byte) (1 << (bit % 8));
    return damaged;
  }

  @Test
  void findsWholeFramesOfTruncatedFileAndReportsDamageOnlyBelowKnownLength() {
    for (int length = 0; length <= content.length; length++) {
      byte[] truncated = Arrays.copyOf(content, length);
      List<ChunkLocation> expected =
          locations.stream().filter(chunk -> chunk.endPosition() <= truncated.length).toList();
      WalScanner.Result tornTail = scanBytes(truncated, FILE, 0);
      assertThat(tornTail.chunks()).isEqualTo(expected);
      assertThat(tornTail.damagedBytes()).isZero();
      assertThat(scanBytes(truncated, FILE, content.length).damagedBytes() > 0)
          .isEqualTo(length < content.length);
    }
  }

  @Test
  void detectsEveryBitFlipAndSalvagesOtherCommits() {
    long lastCommitStart = locations.get(3).endPosition();
    for (int bit = 0; bit < content.length * 8; bit++) {
      WalScanner.Result scan = scanBytes(flipBit(bit), FILE, content.length);
      assertThat(scan.damagedBytes()).isPositive();
      assertThat(scan.chunks()).hasSizeBetween(4, 5).isSubsetOf(locations);
      assertThat(scanBytes(flipBit(bit), FILE, 0).damagedBytes() > 0)
          .isEqualTo(bit / 8 < lastCommitStart);
    }
  }

  @Test
  void readsCorrectDataOrFailsAfterEveryBitFlip() {
    long endOffset = chunks.getLast().getEndOffset();
    List<WalReader.Span> spans = List.of(new WalReader.Span(FILE, 0, content.length, endOffset));
    int failureCount = 0;
    for (int bit = 0; bit < content.length * 8; bit++) {
      disk.writeAtomically(FILE.getPath(), flipBit(bit));
      try {
        List<Chunk> read = new WalReader(disk).readChunks(STREAM_ID, 0, endOffset, spans);
        assertThat(read.stream().map(chunk -> chunk.data().toByteArray()))
            .containsExactlyElementsOf(
                chunks.stream().map(chunk -> chunk.data().toByteArray()).toList());
      } catch (WalReader.UnreadableSpanException e) {
        failureCount++;
      }
    }
    assertThat(failureCount).isGreaterThanOrEqualTo(8 * (int) endOffset);
  }

  @Test
  void findsOnlyIntactChunksAfterArbitraryDamage() {
    new Fuzzer(List.of(content))
        .checkInputs(
            3000,
            CorruptDataException.class,
            damaged -> {
              WalScanner.Result scan = scanBytes(damaged, FILE, content.length);
              assertThat(scan.chunks()).isSubsetOf(locations);
              if (scan.chunks().size() < locations.size()) {
                assertThat(scan.damagedBytes()).isPositive();
              }
            });
  }

  @Test
  void readsFormatVersion1AndRefusesALaterOne() {
    assertThat(scanBytes(setFirstFormatVersion(1), FILE, content.length).chunks())
        .isEqualTo(locations);
    assertThatIllegalStateException()
        .isThrownBy(() -> scanBytes(setFirstFormatVersion(3), FILE, content.length))
        .withMessageContaining("format version 3");
  }

  private byte[] setFirstFormatVersion(int version) {
    byte[] bytes = content.clone();
    ByteWriter.setInt(bytes, WalFormat.FRAME_HEADER_BYTES + 4, version);
    int length = WalFormat.readFrameLength(bytes, 0, bytes.length);
    ByteWriter.setInt(bytes, 0, WalFormat.computeChecksum(bytes, 0, length, FILE, 0));
    return bytes;
  }

  @Test
  void ignoresContentFromEarlierUseOfRecycledFile() {
    assertThat(scanBytes(content, new WalFileId(2, 78), 0))
        .isEqualTo(new WalScanner.Result(List.of(), 0, 0, List.of(), 0));
  }
}
