package labeljoin.join.store;

import static labeljoin.join.store.StoreFixture.DAY;
import static labeljoin.join.store.StoreFixture.MINUTE;
import static labeljoin.join.store.StoreFixture.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.core.format.FileVersion;
import labeljoin.core.runtime.DiskFile;
import labeljoin.join.store.partition.PartitionStore;
import org.junit.jupiter.api.Test;

/** The block file to which a store appends across checkpoints. */
class GrowingFileTest {
  private static final int CUT_ROW_COUNT = 50;
  private static final int DEVICE_BLOCK_BYTES = 4096;

  private final StoreFixture fixture = new StoreFixture(StoreFixture.CONFIG, 1 << 20, 32);

  @Test
  void checkpointsAppendToOneFileAndEachStillOpens() {
    List<Checkpoint> checkpoints = writeCheckpoints(70, MINUTE);

    assertThat(checkpoints.stream().flatMap(checkpoint -> listBlockFiles(checkpoint).stream()))
        .hasSize(70)
        .extracting(file -> FileVersion.getBaseName(file.name()))
        .containsOnly(FileVersion.getBaseName(listBlockFiles(checkpoints.get(0)).get(0).name()));
    for (int index : new int[] {0, 6, 7, 46, 69}) {
      Checkpoint checkpoint = checkpoints.get(index);
      PartitionStore store =
          PartitionStore.open(fixture.createOptions(HashRange.ALL), checkpoint.manifestName());
      for (int cutIndex = 0; cutIndex < checkpoints.size(); cutIndex++) {
        for (int row = 0; row < CUT_ROW_COUNT; row += 7) {
          assertThat(store.lookUp(cutIndex + "-" + row, checkpoint.cut()).records())
              .hasSize(cutIndex <= index ? 1 : 0);
        }
      }
      store.close();
    }
  }

  @Test
  void aTornAppendDamagesNoCheckpoint() {
    for (Checkpoint checkpoint : writeCheckpoints(12, MINUTE).reversed()) {
      StoreFile version = listBlockFiles(checkpoint).getFirst();
      try (DiskFile file = fixture.disk.open(StoreFixture.DIRECTORY + "/" + version.name())) {
        // A power loss may destroy the whole device block in which the next append starts.
        long blockPosition = version.size() - version.size() % DEVICE_BLOCK_BYTES;
        file.write(blockPosition, ByteBuffer.allocate(DEVICE_BLOCK_BYTES));
      }

      PartitionStore store =
          PartitionStore.open(fixture.createOptions(HashRange.ALL), checkpoint.manifestName());
      for (int row = 0; row < CUT_ROW_COUNT; row++) {
        assertThat(store.lookUp("0-" + row, checkpoint.cut()).records()).hasSize(1);
      }
      store.close();
    }
  }

  @Test
  void aFileEndsAfterAThirtySixthOfTheRetentionAndIsNotMerged() {
    List<Checkpoint> checkpoints = writeCheckpoints(120, DAY);

    // Each spans 5 days, and so has the blocks of 6 cuts.
    assertThat(listBlockFiles(checkpoints.getLast())).hasSize(20);
    assertThat(
            checkpoints.stream()
                .flatMap(checkpoint -> listBlockFiles(checkpoint).stream())
                .map(file -> FileVersion.getBaseName(file.name()))
                .distinct())
        .hasSize(20);
  }

  private List<Checkpoint> writeCheckpoints(int count, long intervalMillis) {
    List<Checkpoint> checkpoints = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      long time = ORIGIN + index * intervalMillis;
      String prefix = index + "-";
      fixture.setTime(time);
      fixture.applyCut(
          IntStream.range(0, CUT_ROW_COUNT)
              .<Object>mapToObj(row -> fixture.createRecord(prefix + row, time - row, 0, row))
              .toList());
      fixture.finishMaintenance(0);
      checkpoints.add(fixture.stores.getFirst().writeCheckpoint());
    }
    return checkpoints;
  }

  private static List<StoreFile> listBlockFiles(Checkpoint checkpoint) {
    return checkpoint.files().stream().filter(file -> file.name().endsWith(".blocks")).toList();
  }
}
