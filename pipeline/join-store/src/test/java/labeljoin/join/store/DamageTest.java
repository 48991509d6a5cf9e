package labeljoin.join.store;

import static labeljoin.join.store.StoreFixture.DAY;
import static labeljoin.join.store.StoreFixture.DIRECTORY;
import static labeljoin.join.store.StoreFixture.HOUR;
import static labeljoin.join.store.StoreFixture.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.Expiry;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.Envelope;
import labeljoin.core.join.JoinReader.ExampleQuery;
import labeljoin.core.join.JoinReader.TrainingQuery;
import labeljoin.core.join.Shard;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.join.store.partition.PartitionStore;
import labeljoin.testkit.Fuzzer;
import org.junit.jupiter.api.Test;

/**
 * A damaged file gives an error that names it, never a wrong value. A power loss damages nothing.
 */
class DamageTest {
  private static final int PAGE_BYTES = 1024;
  private static final int PREDICTION_COUNT = 150;

  private final StoreFixture fixture = new StoreFixture(StoreFixture.CONFIG, 8 << 10, 32);
  private final RandomGenerator random = new SplittableRandom(1);

  @Test
  void damageToAnyPageOfAnyFileIsReportedOrHarmless() {
    Checkpoint checkpoint = createCheckpoint();
    List<String> expected = readEverything(checkpoint);
    Set<String> kinds = new TreeSet<>();
    Set<String> reportedKinds = new TreeSet<>();
    for (StoreFile file : checkpoint.files()) {
      String path = DIRECTORY + "/" + file.name();
      String kind = file.name().substring(file.name().indexOf('.') + 1);
      kinds.add(kind);
      byte[] content = fixture.disk.readAll(path);
      assertThat(
              new StoreFile(
                  file.name(),
                  content.length,
                  Envelope.computeChecksum(content, 0, content.length)))
          .isEqualTo(file);
      for (byte[] damaged : createDamagedCopies(content)) {
        fixture.disk.delete(path);
        if (damaged != null) {
          fixture.disk.writeAtomically(path, damaged);
        }
        try {
          assertThat(readEverything(checkpoint)).isEqualTo(expected);
        } catch (CorruptDataException e) {
          assertThat(((CorruptFileException) e.getCause()).getFileName()).isEqualTo(file.name());
          reportedKinds.add(kind);
        }
      }
      fixture.disk.writeAtomically(path, content);
    }
    assertThat(reportedKinds)
        .isEqualTo(kinds)
        .containsExactly(
            "annotations",
            "attempts",
            "blocks",
            "cuts",
            "deadlines",
            "held",
            "heldindex",
            "ids",
            "journal",
            "late",
            "manifest",
            "movable",
            "tail",
            "uses");
  }

  @Test
  void arbitraryDamageIsReportedOrHarmless() {
    Checkpoint checkpoint = createCheckpoint();
    List<String> expected = readEverything(checkpoint);
    for (StoreFile file : checkpoint.files()) {
      String path = DIRECTORY + "/" + file.name();
      byte[] content = fixture.disk.readAll(path);
      new Fuzzer(List.of(content))
          .checkInputs(
              5,
              CorruptDataException.class,
              damaged -> {
                fixture.disk.writeAtomically(path, damaged);
                assertThat(readEverything(checkpoint)).isEqualTo(expected);
              });
      fixture.disk.writeAtomically(path, content);
    }
  }

  @Test
  void aCheckpointSurvivesPowerLoss() {
    Checkpoint checkpoint = createCheckpoint();
    List<String> expected = readEverything(checkpoint);
    for (int round = 0; round < 5; round++) {
      fixture.losePower();
      assertThat(readEverything(checkpoint)).isEqualTo(expected);
    }
  }

  /** Writes every kind of file. The labels are for blocks that earlier checkpoints hold. */
  private Checkpoint createCheckpoint() {
    for (int index = 0; index < PREDICTION_COUNT; index++) {
      fixture.setTime(ORIGIN + index * 2L * HOUR);
      List<Object> entries =
          new ArrayList<>(
              List.of(fixture.createRecord("p" + index, fixture.time, 0, random.nextFloat())));
      if (index % 4 == 0) {
        entries.add(fixture.createRecord("p" + index, fixture.time, 1, random.nextFloat()));
      }
      if (index % 3 == 0) {
        entries.add(new LabelEvent("p" + index / 2, fixture.time, 0, LabelValue.FRAUD, 0, 0));
        entries.add(new LabelEvent("held" + index, fixture.time, 0, LabelValue.FRAUD, 0, 0));
      }
      fixture.applyCut(entries);
      fixture.finishMaintenance(0);
      if (index % 50 == 0) {
        fixture.stores.getFirst().writeCheckpoint();
      }
    }
    return fixture.stores.getFirst().writeCheckpoint();
  }

  /** Returns, for each page, a copy that ends in it and one with a flipped bit; null is no file. */
  private List<byte[]> createDamagedCopies(byte[] content) {
    List<byte[]> copies =
        new ArrayList<>(Arrays.asList(null, new byte[0], new byte[content.length]));
    for (int start = 0; start < content.length; start += PAGE_BYTES) {
      int offset = random.nextInt(start, Math.min(content.length, start + PAGE_BYTES));
      copies.add(Arrays.copyOf(content, offset));
      copies.add(content.clone());
      copies.getLast()[offset] ^= (byte) (1 << random.nextInt(8));
    }
    if (content.length >= 2 * PAGE_BYTES) {
      copies.add(content.clone());
      System.arraycopy(content, 0, copies.getLast(), PAGE_BYTES, PAGE_BYTES);
    }
    return copies;
  }

  private List<String> readEverything(Checkpoint checkpoint) {
    long cut = checkpoint.cut();
    List<String> lines = new ArrayList<>();
    try (PartitionStore store =
        PartitionStore.open(fixture.createOptions(HashRange.ALL), checkpoint.manifestName())) {
      for (int index = 0; index < PREDICTION_COUNT; index += 3) {
        lines.addAll(Descriptions.describe(store.lookUp("p" + index, cut)));
      }
      StoreFixture.drainCursor(
              store.readTrainingChanges(new TrainingQuery(1, cut, 0, Long.MAX_VALUE, 4)))
          .forEach(change -> lines.add(Descriptions.describe(change)));
      lines.add(
          Descriptions.sumActivity(StoreFixture.drainCursor(store.readActivity(0, cut)))
              .toString());

      long time = ORIGIN + 184 * DAY;
      long[] frontiers = {time, time, time, time, time};
      Expiry expiry = new Expiry(time - fixture.config.retentionMillis(), time);
      store.beginCut(
          new CutSummary(cut + 1, time, frontiers, new double[0], new long[0]).withExpiry(expiry),
          fixture.schema);
      byte[] entries =
          StoreFixture.encodeEntries(
              List.of(
                  fixture.createRecord("held147", time, 0, 1),
                  new LabelEvent("p70", ORIGIN, 0, LabelValue.FRAUD, 0, 0),
                  fixture.createRecord("p60", ORIGIN + 9 * DAY, 0, 1)));
      store.applyEntries(entries, 0, entries.length);
      store.endCut();
      lines.add(
          "held "
              + store.getHeldLabelCount()
              + StoreFixture.drainCursor(store.readUnmatchedLabels(cut + 1)));
      StoreFixture.toExamples(
              StoreFixture.drainCursor(
                  store.readExamples(
                      new ExampleQuery(4, cut + 1, 0, Long.MAX_VALUE, Shard.ALL),
                      fixture.getLayout(),
                      StoreFixture.BATCH_BYTES)))
          .forEach(example -> lines.add(Descriptions.describe(example)));

      // The first use of this id has expired.
      store.beginCut(
          new CutSummary(cut + 2, time, frontiers, new double[0], new long[0]).withExpiry(expiry),
          fixture.schema);
      entries =
          StoreFixture.encodeEntries(
              List.of(fixture.createRecord("p45", ORIGIN + 150 * HOUR, 0, 1)));
      store.applyEntries(entries, 0, entries.length);
      store.endCut();
      lines.addAll(Descriptions.describe(store.lookUp("p45", cut + 2)));
    }
    return lines;
  }
}
