package labeljoin.join.store;

import static labeljoin.join.store.StoreFixture.DAY;
import static labeljoin.join.store.StoreFixture.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.config.Times;
import labeljoin.core.format.ByteReader;
import labeljoin.core.join.ChangeFilter;
import labeljoin.core.join.Example;
import labeljoin.core.join.FeatureMatch;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.JoinReader;
import labeljoin.core.join.JoinReader.TrainingQuery;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.Shard;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.record.Alias;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.PredictionRecord;
import labeljoin.join.store.partition.PartitionStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Erasures among random splits and restarts, with and without a bucket. */
class ErasedPredictionsTest {
  private static final String SECRET = "Zq/secret";
  private static final String KEPT = "Zq/kept";
  private static final int ID_COUNT = 60;

  /** More than a row keeps inline. */
  private static final int OVERFLOW_COUNT = 12;

  private final StoreFixture fixture = new StoreFixture();
  private final int featureIndex = List.of(fixture.schema.getTypes()).indexOf(FeatureType.STRING);
  private SplittableRandom random = new SplittableRandom(0);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void noReadAndNoFileHasAnErasedPrediction(int seed) {
    random = new SplittableRandom(seed);
    if (seed % 2 == 1) {
      fixture.enableColdStorage(2 * DAY);
    }
    for (int index = 0; index < ID_COUNT; index++) {
      advanceRandomly(HOUR);
      fixture.applyCut(createEntries(index));
    }
    advanceDays(8);
    long earlierCut = fixture.cut;
    List<Example> earlierChanges = readChanges(false);
    List<String> keptExamples =
        formatKeys(fixture.readExamples(0).stream().filter(example -> !isErased(example)).toList());
    assertThat(readFiles()).contains(SECRET + "-card", SECRET + "-label", SECRET + "-alias");
    assertThat(listMatchingIds())
        .containsExactlyInAnyOrderElementsOf(
            listErasedIds().stream().filter(id -> !isUnpaid(id)).toList());

    fixture.applyCut(listErasedIds().stream().map(StoreFixture.Erasure::new).toList());
    long erasureCut = fixture.cut;
    for (int step = 0; step < 3; step++) {
      assertThat(
              formatKeys(
                  fixture.readExamples(
                      new JoinReader.ExampleQuery(
                          0, earlierCut, Long.MIN_VALUE, Long.MAX_VALUE, Shard.ALL))))
          .isEqualTo(keptExamples);
      assertThat(readChanges(false)).noneMatch(ErasedPredictionsTest::isErased);
      assertThat(
              formatKeys(
                  readChanges(true).stream()
                      .filter(
                          example ->
                              example.revision() == Example.DELETED_REVISION
                                  && example.cut() == erasureCut)
                      .toList()))
          .isEqualTo(
              formatKeys(
                  earlierChanges.stream()
                      .filter(example -> isErased(example) && example.revision() == 1)
                      .toList()));
      checkLookUpsAndLists();
      if (step == 0) {
        // Later writes of the same ids, and under their aliases.
        IntStream.range(0, ID_COUNT)
            .filter(index -> isErased("id" + index))
            .forEach(index -> fixture.applyCut(createEntries(index)));
      } else if (step == 1) {
        // Less than an eighth of the retention.
        advanceDays(14);
      }
    }
    assertThat(readFiles())
        .doesNotContain(SECRET)
        .contains(KEPT + "-card", KEPT + "-label", KEPT + "-alias");

    fixture.applyCut(List.of(createLabel("id0", 0).withName(SECRET + "-alias0", true)));
    checkLookUpsAndLists();
  }

  @Test
  void trainingGetsTheSameEarlierChangesThenARemovalAndNoFurtherExample() {
    fixture.advanceTime(fixture.time + HOUR);
    fixture.applyCut(
        List.of(
            fixture.createRecord("erased", fixture.time, 0, 1),
            fixture.createRecord("kept", fixture.time, 0, 1)));
    fixture.advanceTime(fixture.time + 2 * HOUR);
    long trainedCut = fixture.cut;
    fixture.applyCut(
        List.of(
            new StoreFixture.Erasure("erased"),
            fixture.createRecord("erased", fixture.time, 0, 1)));
    fixture.advanceTime(fixture.time + 2 * DAY);
    fixture.finishMaintenance(trainedCut);

    assertThat(readTrainingChanges(0, trainedCut)).hasSize(2).noneMatch(TrainingChange::isErasure);
    assertThat(readTrainingChanges(trainedCut, fixture.cut))
        .extracting(change -> List.of(change.idHash(), change.isErasure()))
        .containsExactlyInAnyOrder(
            List.of(StoreFixture.HASHER.hash("erased"), true),
            List.of(StoreFixture.HASHER.hash("kept"), false));
    JoinActivity activity =
        fixture.readAll(store -> store.readActivity(trainedCut, fixture.cut)).getFirst();
    assertThat(activity.predictionCount()).isZero();
    assertThat(activity.exampleCounts()).containsExactly(0, 1, 0, 0, 0);
  }

  /** The conflicts arrive before the erasure, and before, during and after its purge. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void noFileHasAnErasedAliasThatWasSentForOtherIds(int seed) {
    random = new SplittableRandom(seed);
    fixture.advanceTime(fixture.time + HOUR);
    fixture.applyCut(
        List.of(new Alias(SECRET + "-early", "id0"), new Alias(KEPT + "-alias", "id1")));
    for (int step = 0; step < 60; step++) {
      if (step == 10) {
        fixture.applyCut(List.of(new StoreFixture.Erasure("id0")));
        fixture.applyCut(
            List.of(new Alias(SECRET + "-late", "id0"), new Alias(KEPT + "-alias", "id0")));
      }
      for (int slice = 0; slice < 10; slice++) {
        String otherId = "other-" + step + "-" + slice;
        fixture.applyCut(
            List.of(
                new Alias(SECRET + (step > 10 && slice % 2 == 0 ? "-late" : "-early"), otherId)));
        fixture.stores.forEach(store -> store.runMaintenance(fixture.cut));
      }
      if (random.nextBoolean()) {
        advanceRandomly(DAY / 2);
      } else {
        fixture.advanceTime(fixture.time + DAY / 2);
      }
    }
    advanceRandomly(HOUR);

    assertThat(readFiles()).doesNotContain(SECRET).contains(KEPT + "-alias");
    fixture.applyCut(
        List.of(
            createLabel("id0", 0).withName(SECRET + "-early", true),
            createLabel("id1", 0).withName(KEPT + "-alias", true)));
    fixture.advanceTime(fixture.time + HOUR);
    assertThat(fixture.readAll(store -> store.readHeldLabels(fixture.cut)))
        .extracting(LabelEvent::requestId)
        .containsExactly("id1");
  }

  /** Rounds of any length give the counts of the change feed, as it was read after each cut. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void theCountsOfExamplesAndPositivesDoNotDependOnTheTimesOfTheRounds(int seed) {
    random = new SplittableRandom(seed);
    fixture.advanceTime(fixture.time + HOUR);
    Map<String, Integer> labelsByKey = new HashMap<>();
    for (int step = 0; step < 120; step++) {
      long afterCut = fixture.cut;
      String requestId = "id" + random.nextInt(1 + step / 3);
      switch (random.nextInt(8)) {
        case 0 -> fixture.applyCut(List.of(new StoreFixture.Erasure(requestId)));
        case 1, 2 -> fixture.advanceTime(fixture.time + random.nextLong(DAY / 4));
        case 3, 4 -> fixture.applyCut(List.of(createLabel(requestId, random.nextInt(4))));
        default ->
            fixture.applyCut(
                List.of(fixture.createRecord("id" + step / 3, fixture.time - HOUR / 2, 0, 1)));
      }
      for (Example change : fixture.readChanges(fixture.stores.getFirst(), afterCut, fixture.cut)) {
        labelsByKey.put(formatKeys(List.of(change)).getFirst(), change.outcome().label());
      }
    }

    long exampleCount = 0;
    long positiveCount = 0;
    for (long afterCut = 0, cut; afterCut < fixture.cut; afterCut = cut) {
      cut = Math.min(fixture.cut, afterCut + 1 + random.nextInt(15 * (1 + seed)));
      exampleCount += countExamples(afterCut, cut);
      for (TrainingChange change : readTrainingChanges(afterCut, cut)) {
        for (int window = 0; window < change.after().length; window++) {
          Outcome before = change.before()[window];
          Outcome after = change.after()[window];
          exampleCount += change.isErasure() && before == null && after != null ? 1 : 0;
          positiveCount +=
              (after == null ? 0 : after.label()) - (before == null ? 0 : before.label());
        }
      }
    }

    assertThat(exampleCount).isEqualTo(labelsByKey.size());
    assertThat(positiveCount)
        .isEqualTo(labelsByKey.values().stream().mapToLong(label -> label).sum());
  }

  private long countExamples(long afterCut, long cut) {
    return fixture.readAll(store -> store.readActivity(afterCut, cut)).stream()
        .flatMapToLong(activity -> Arrays.stream(activity.exampleCounts()))
        .sum();
  }

  private List<TrainingChange> readTrainingChanges(long afterCut, long cut) {
    return fixture.readAll(
        store ->
            store.readTrainingChanges(
                new TrainingQuery(afterCut, cut, Long.MIN_VALUE, Long.MAX_VALUE, 0)));
  }

  private void checkLookUpsAndLists() {
    for (int index = 0; index < ID_COUNT; index++) {
      JoinReader.History history = fixture.lookUp("id" + index, fixture.cut);
      assertThat(history.labels().isEmpty()).isEqualTo(isErased("id" + index));
      assertThat(history.records().isEmpty())
          .isEqualTo(isErased("id" + index) || isUnpaid("id" + index));
    }
    List<LabelEvent> heldEvents = fixture.readAll(store -> store.readHeldLabels(fixture.cut));
    assertThat(heldEvents)
        .isNotEmpty()
        .hasSize((int) fixture.getHeldLabelCount())
        .noneMatch(event -> event.aliased() || isErased(event.requestId()));
    assertThat(fixture.readAll(store -> store.readAliasConflicts(fixture.cut)))
        .isNotEmpty()
        .noneMatch(
            conflict -> isErased(conflict.requestId()) || isErased(conflict.rejectedRequestId()));
  }

  /** Returns a label by alias, that alias, conflicts, and some records and labels. */
  private List<Object> createEntries(int index) {
    String requestId = "id" + index;
    String marker = isErased(requestId) ? SECRET : KEPT;
    String alias = marker + "-alias" + index;
    List<Object> entries =
        new ArrayList<>(
            List.of(createLabel(requestId, 0).withName(alias, true), new Alias(alias, requestId)));
    entries.add(new Alias(KEPT + "-shared", "id" + (index + 1) % ID_COUNT));
    int count = random.nextInt(4) == 0 ? OVERFLOW_COUNT : random.nextInt(1, 3);
    int markedAttempt = random.nextInt(count);
    for (int attempt = 0; attempt < count; attempt++) {
      if (!isUnpaid(requestId)) {
        PredictionRecord record =
            fixture.createRecord(requestId, fixture.time - 5 * HOUR, attempt, 1);
        record.setString(featureIndex, attempt == markedAttempt ? marker + "-card" : "other");
        entries.add(record);
      }
      entries.add(createLabel(requestId, attempt + 1));
    }
    return entries;
  }

  private LabelEvent createLabel(String requestId, int number) {
    String labelId = (isErased(requestId) ? SECRET : KEPT) + "-label" + number;
    long labelTime =
        fixture.time + (random.nextBoolean() ? 0 : 2 * fixture.config.dedupeWindowMillis());
    return new LabelEvent(
        requestId, labelTime, 0, LabelValue.FRAUD, 0, 0, false, true, labelId, null, false);
  }

  private List<String> listMatchingIds() {
    var match =
        FeatureMatch.parse(
            fixture.schema,
            StoreFixture.HASHER,
            fixture.schema.features().get(featureIndex).name(),
            SECRET + "-card");
    return fixture
        .readAll(store -> store.readMatchingIds(match, fixture.cut, fixture.schema.getTypes()))
        .stream()
        .map(JoinReader.PredictionKey::requestId)
        .toList();
  }

  private List<Example> readChanges(boolean includeDeleted) {
    return StoreFixture.toExamples(
        fixture.readAll(
            store ->
                store.readExampleChanges(
                    0,
                    fixture.cut,
                    Times.NONE,
                    Times.NONE,
                    new ChangeFilter(Shard.ALL, null, includeDeleted),
                    fixture.getLayout(),
                    StoreFixture.BATCH_BYTES)));
  }

  private void advanceDays(int dayCount) {
    for (int count = 0; count < 2 * dayCount; count++) {
      advanceRandomly(DAY / 2);
    }
  }

  /** A restart may interrupt a purge after any slice. */
  private void advanceRandomly(long millis) {
    fixture.advanceTime(fixture.time + millis);
    int index = random.nextInt(fixture.stores.size());
    for (int count = random.nextInt(20); count > 0; count--) {
      fixture.stores.get(index).runMaintenance(fixture.cut);
    }
    if (random.nextInt(25) == 0) {
      fixture.splitStore(index, random);
    } else if (random.nextInt(3) == 0) {
      fixture.reopenStore(index);
    }
    for (PartitionStore store : fixture.stores) {
      store.expireOutbox(fixture.cut - 1);
      store.writeCheckpoint();
    }
    fixture.finishMaintenance(fixture.cut);
  }

  /** Returns every file and object that the next checkpoints name. */
  private String readFiles() {
    StringBuilder text = new StringBuilder();
    for (PartitionStore store : fixture.stores) {
      Checkpoint checkpoint = store.writeCheckpoint();
      assertThat(checkpoint.replacedUploads()).isEmpty();
      Stream.concat(
              checkpoint.files().stream()
                  .map(file -> fixture.disk.readAll(StoreFixture.DIRECTORY + "/" + file.name())),
              fixture.simulator.getBucket().getObjects().entrySet().stream()
                  .filter(
                      object ->
                          checkpoint.coldFiles().stream()
                              .flatMap(ColdFile::streamKeys)
                              .anyMatch(object.getKey()::endsWith))
                  .map(Map.Entry::getValue))
          .forEach(content -> text.append(new String(content, StandardCharsets.ISO_8859_1)));
    }
    // A failure would otherwise print megabytes.
    return Pattern.compile("Zq/[a-z]+-[a-z]+")
        .matcher(text)
        .results()
        .map(result -> result.group())
        .distinct()
        .collect(Collectors.joining(" "));
  }

  private static List<String> listErasedIds() {
    return IntStream.range(0, ID_COUNT)
        .mapToObj(index -> "id" + index)
        .filter(ErasedPredictionsTest::isErased)
        .toList();
  }

  private static boolean isErased(Example example) {
    return isErased(getRequestId(example));
  }

  private static boolean isErased(String requestId) {
    return Integer.parseInt(requestId.substring(2)) % 3 == 0;
  }

  /** The labels of such an id stay held. */
  private static boolean isUnpaid(String requestId) {
    return Integer.parseInt(requestId.substring(2)) % 5 == 4;
  }

  private static String getRequestId(Example example) {
    return LabelEvent.readId(new ByteReader(example.record()));
  }

  private static List<String> formatKeys(List<Example> examples) {
    return examples.stream()
        .map(
            example ->
                getRequestId(example) + "/" + example.eventTime() + "/" + example.windowIndex())
        .sorted()
        .toList();
  }
}
