package labeljoin.join.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.Expiry;
import labeljoin.core.join.AliasConflict;
import labeljoin.core.join.Example;
import labeljoin.core.join.JoinReader.ExampleQuery;
import labeljoin.core.join.JoinReader.TrainingQuery;
import labeljoin.core.join.LabelEffect;
import labeljoin.core.join.Shard;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.record.ConfigChange;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelSource;
import labeljoin.core.record.Window;
import labeljoin.join.store.partition.PartitionStore;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Compares every query with {@link NaiveJoin} while the stores checkpoint, merge, reopen and split.
 */
class PartitionStorePropertyTest {
  private static final long TICK = StoreFixture.HOUR;
  private static final String CONFIG_YAML =
      """
          features: [{name: amount, type: float32}, {name: country, type: string}]
          label_sources: [{name: customer, partitions: 2}, {name: issuer, partitions: 3}]
          windows: [1h, 4h, 20h]
          retention: 40h
          dedupe_window: 3h
          """;
  private static final PipelineConfig CONFIG = ConfigParser.parse(CONFIG_YAML);

  @TestFactory
  Stream<DynamicTest> everyQueryMatchesTheNaiveJoin() {
    return createSeededTests(
        1,
        40,
        seed -> {
          new RandomRun(seed).runCuts();
        });
  }

  @TestFactory
  Stream<DynamicTest> everyQueryMatchesTheNaiveJoinWithAFaultyBucket() {
    return createSeededTests(
        2,
        25,
        seed -> {
          RandomRun run = new RandomRun(seed);
          run.fixture.enableColdStorage(TICK << run.random.nextInt(4));
          run.fixture.simulator.getBucket().setFaultProbability(0.1);
          run.runCuts();
        });
  }

  @TestFactory
  Stream<DynamicTest> everyQueryMatchesTheNaiveJoinWithAliases() {
    return createSeededTests(
        1,
        20,
        seed -> {
          RandomRun run = new RandomRun(seed);
          run.traffic.hasAliases = true;
          if (run.random.nextInt(4) == 0) {
            run.fixture.enableColdStorage(TICK);
          }
          run.runCuts();
        });
  }

  /** Labels precede their predictions by up to 100 hours, and so by more than the limit. */
  @TestFactory
  Stream<DynamicTest> everyQueryMatchesTheNaiveJoinWithVeryEarlyLabels() {
    return createSeededTests(
        4,
        10,
        seed -> {
          new RandomRun(
                  seed,
                  ConfigParser.parse(CONFIG_YAML.replace("retention: 40h", "retention: 100h")))
              .runCuts();
        });
  }

  /** The frontiers postpone every expiry. */
  @TestFactory
  Stream<DynamicTest> everyQueryMatchesTheNaiveJoinAtTheMinimumRetention() {
    return createSeededTests(
        3,
        20,
        seed -> {
          new RandomRun(
                  seed, ConfigParser.parse(CONFIG_YAML.replace("retention: 40h", "retention: 20h")))
              .runCuts();
        });
  }

  @TestFactory
  Stream<DynamicTest> everyQueryMatchesTheNaiveJoinWhileTheConfigurationChanges() {
    return createSeededTests(
        5,
        30,
        seed -> {
          RandomRun run = new RandomRun(seed);
          run.changesConfig = true;
          run.traffic.hasAliases = run.random.nextInt(4) == 0;
          run.runCuts();
        });
  }

  @TestFactory
  Stream<DynamicTest> everyQueryMatchesTheNaiveJoinWhileTheConfigurationChangesWithColdStorage() {
    return createSeededTests(
        8,
        15,
        seed -> {
          RandomRun run = new RandomRun(seed);
          run.changesConfig = true;
          run.fixture.enableColdStorage(TICK);
          run.runCuts();
        });
  }

  @TestFactory
  Stream<DynamicTest> everyQueryMatchesTheNaiveJoinWhileExpiryIsSuspended() {
    return createSeededTests(
        6,
        15,
        seed -> {
          RandomRun run = new RandomRun(seed);
          run.changesConfig = true;
          run.suspendsExpiry = true;
          run.traffic.hasAliases = run.random.nextInt(4) == 0;
          run.runCuts();
        });
  }

  /** About half of the runs end before the upgrade is finalized. */
  @TestFactory
  Stream<DynamicTest> everyQueryMatchesTheNaiveJoinBeforeAndAfterTheUpgradeIsFinalized() {
    return createSeededTests(
        7,
        30,
        seed -> {
          RandomRun run = new RandomRun(seed);
          run.fixture.firstFinalizedCut = run.random.nextInt(400);
          run.changesConfig = run.random.nextInt(4) == 0;
          run.traffic.hasAliases = run.random.nextInt(4) == 0;
          if (!run.changesConfig && run.random.nextInt(4) == 0) {
            run.fixture.enableColdStorage(TICK);
          }
          run.runCuts();
        });
  }

  /** A longer retention has no {@code completeTime} until the upgrade is finalized. */
  @TestFactory
  Stream<DynamicTest> everyQueryMatchesTheNaiveJoinWhileTheConfigurationChangesBeforeFinalizing() {
    return createSeededTests(
        5,
        30,
        seed -> {
          RandomRun run = new RandomRun(seed);
          run.fixture.firstFinalizedCut = Long.MAX_VALUE;
          run.changesConfig = true;
          run.traffic.hasAliases = run.random.nextInt(4) == 0;
          run.runCuts();
        });
  }

  /** Records wait up to 8 hours for their cuts, which is beyond the dedupe window. */
  @TestFactory
  Stream<DynamicTest> everyQueryMatchesTheNaiveJoinWithDelayedRecords() {
    return createSeededTests(
        9,
        30,
        seed -> {
          RandomRun run = new RandomRun(seed);
          run.traffic.delaysRecords = true;
          run.traffic.hasAliases = run.random.nextBoolean();
          run.changesConfig = run.random.nextInt(4) == 0;
          run.fixture.firstFinalizedCut = run.random.nextInt(-200, 100);
          run.runCuts();
        });
  }

  /**
   * Returns a test for each seed. JUnit runs them concurrently, which jqwik does not do for tries.
   */
  private static Stream<DynamicTest> createSeededTests(
      long rootSeed, int seedCount, LongConsumer check) {
    return new SplittableRandom(rootSeed)
        .longs(seedCount)
        .mapToObj(seed -> DynamicTest.dynamicTest("seed " + seed, () -> check.accept(seed)));
  }

  /** A cursor that is read a page at a time while later cuts are applied. */
  private record OpenQuery(
      List<Cursor<TrainingChange>> cursors, List<TrainingChange> results, TrainingQuery query) {}

  private static final class RandomRun {
    private final RandomGenerator random;
    private final StoreFixture fixture;
    private final NaiveJoin naive;
    private final RandomTraffic traffic;
    private final List<Long> cutTimes = new ArrayList<>(List.of(StoreFixture.ORIGIN));
    private final List<long[]> frontiersByCut = new ArrayList<>(List.of(new long[0]));
    private OpenQuery openQuery;
    private long retainedCut;
    private boolean changesConfig;
    private boolean suspendsExpiry;

    RandomRun(long seed) {
      this(seed, CONFIG);
    }

    RandomRun(long seed, PipelineConfig config) {
      naive = new NaiveJoin(config, StoreFixture.HASHER);
      random = new SplittableRandom(seed);
      fixture = new StoreFixture(config, 1024 << random.nextInt(7), 2 << random.nextInt(8));
      traffic = new RandomTraffic(fixture, random, TICK);
    }

    void runCuts() {
      int cutCount = random.nextInt(20, 400);
      int maxEntryCount = 1 + random.nextInt(8000) / cutCount;
      int stallPercent = random.nextInt(4) == 0 ? 97 : 50;
      while (fixture.cut < cutCount) {
        if (changesConfig && random.nextInt(cutCount) < 10) {
          ConfigChange change = pickConfigChange();
          fixture.changeConfig(change);
          naive.applyChange(change);
        }
        advanceClock(stallPercent);
        applyCut(
            traffic.createEntries(random.nextInt(4) == 0 ? 0 : random.nextInt(maxEntryCount + 1)));
        assertThat(fixture.getHeldLabelCount()).isEqualTo(naive.getHeldCount());
        continueOpenQuery();
        disturbStores();
        if (random.nextInt(cutCount) < 12 || fixture.cut == cutCount) {
          checkQueries();
        }
      }
    }

    private ConfigChange pickConfigChange() {
      PipelineConfig config = fixture.getCurrentConfig();
      String name = "added" + config.version();
      int kind = suspendsExpiry ? 2 : random.nextInt(3);
      if (kind == 0) {
        int beforeIndex = random.nextInt(-1, config.labelSources().size());
        return ConfigChange.addSource(
            new LabelSource(name, random.nextInt(1, 4), 0, fixture.time),
            beforeIndex < 0 ? null : config.labelSources().get(beforeIndex).name());
      } else if (kind == 1 && config.windows().size() < PipelineConfig.MAX_WINDOW_COUNT) {
        return ConfigChange.addWindow(
            new Window(name, random.nextInt(1, 40) * TICK / 2, fixture.time));
      }
      return ConfigChange.setRetention(
          random.nextInt(20, 80) * TICK,
          fixture.cut == 0 ? Times.NONE : fixture.time,
          suspendsExpiry && fixture.cut > 0 && random.nextBoolean(),
          fixture.cut + 1 < fixture.firstFinalizedCut
              ? null
              : Expiry.computeCompleteTime(config, fixture.frontiers));
    }

    private void advanceClock(int stallPercent) {
      fixture.time +=
          random.nextInt(60) == 0 ? random.nextInt(30) * TICK : random.nextInt(2) * TICK;
      for (int window = 0; window < fixture.frontiers.length; window++) {
        long frontier =
            fixture.time
                - fixture.getCurrentConfig().windows().get(window).lengthMillis()
                - random.nextInt(3) * TICK;
        if (random.nextInt(100) >= stallPercent) {
          fixture.frontiers[window] = Math.max(fixture.frontiers[window], frontier);
        }
      }
      cutTimes.add(fixture.time);
    }

    private void applyCut(List<Object> entries) {
      CutSummary summary = fixture.beginCut();
      int chunkEnd = random.nextInt(entries.size() + 1);
      fixture.applyEntries(entries.subList(0, chunkEnd));
      fixture.stores.forEach(store -> store.runMaintenance(retainedCut));
      if (random.nextInt(60) == 0 && fixture.cut > 1) {
        checkQueries();
      }
      fixture.applyEntries(entries.subList(chunkEnd, entries.size()));
      if (traffic.hasAliases) {
        // An exchange starts again after a change of owners.
        fixture.exchangeOutboxes(random.nextInt(HashRange.SLOT_COUNT));
      }
      fixture.endCut();
      fixture.stores.forEach(store -> store.expireOutbox(retainedCut));
      naive.applyCut(summary, entries);
      frontiersByCut.add(summary.frontiers());
    }

    private void disturbStores() {
      int index = random.nextInt(fixture.stores.size());
      int action = random.nextInt(100);
      if (action < 15) {
        fixture.stores.get(index).writeCheckpoint();
      } else if (action < 30) {
        fixture.finishMaintenance(retainedCut);
        fixture.deleteUnusedFiles();
      } else if (openQuery != null) {
        return;
      } else if (action < 45) {
        retainedCut = random.nextLong(retainedCut, fixture.cut + 1);
      } else if (action < 50) {
        fixture.reopenStore(index);
      } else if (action < 52 && fixture.stores.size() < 4) {
        fixture.splitStore(index, random);
      } else if (action < 56) {
        TrainingQuery query = pickTrainingQuery(retainedCut);
        var cursors =
            fixture.stores.stream()
                .map(store -> fixture.wrapCursor(store.readTrainingChanges(query)))
                .toList();
        openQuery = new OpenQuery(new ArrayList<>(cursors), new ArrayList<>(), query);
      }
    }

    private void continueOpenQuery() {
      if (openQuery != null) {
        openQuery.cursors.removeIf(cursor -> !cursor.readPage(openQuery.results));
        if (openQuery.cursors.isEmpty()) {
          checkTrainingChanges(openQuery.query, openQuery.results);
          openQuery = null;
        }
      }
    }

    /** The changelog of a cut of release 0.4.0 may omit a change of only the training weight. */
    private void checkTrainingChanges(TrainingQuery query, List<TrainingChange> changes) {
      List<String> actual = changes.stream().map(Descriptions::describe).toList();
      List<String> expected = naive.listTrainingChanges(query, /* includesReweighted= */ true);
      if (query.afterCut() + 1 < fixture.firstFinalizedCut) {
        Set<String> kept = new HashSet<>(actual);
        kept.addAll(naive.listTrainingChanges(query, /* includesReweighted= */ false));
        expected = expected.stream().filter(kept::contains).toList();
      }
      assertSameItems(actual.stream(), expected);
    }

    private void checkQueries() {
      checkExamples();
      checkChanges();
      for (int count = 0; count < 20; count++) {
        String requestId = traffic.pickId();
        long cut = pickReadableCut();
        assertSameItems(
            Descriptions.describe(fixture.lookUp(requestId, cut)).stream(),
            naive.listHistory(requestId, cut));
      }
      long cut = pickReadableCut();
      assertSameItems(
          fixture.readAll(store -> store.readUnmatchedLabels(cut)).stream()
              .map(LabelEvent::toString),
          naive.listUnmatched(cut));
      assertSameItems(
          fixture.readAll(store -> store.readAliasConflicts(cut)).stream()
              .map(AliasConflict::toString),
          naive.listConflicts(cut));
      for (long firstCut : new long[] {retainedCut, retainedCut, 0, 0}) {
        TrainingQuery query = pickTrainingQuery(firstCut);
        checkSnapshot(query);
        checkUnlessExpired(
            query,
            () ->
                checkTrainingChanges(
                    query, fixture.readAll(store -> store.readTrainingChanges(query))));
        checkUnlessExpired(
            query,
            () ->
                assertThat(
                        Descriptions.sumActivity(
                            fixture.readAll(
                                store -> store.readActivity(query.afterCut(), query.cut()))))
                    .isEqualTo(naive.countActivity(query.afterCut(), query.cut())));
        checkUnlessExpired(
            query,
            () ->
                assertSameItems(
                    fixture
                        .readAll(store -> store.readLabelEffects(query.afterCut(), query.cut()))
                        .stream()
                        .map(LabelEffect::toString),
                    naive.listEffects(query.afterCut(), query.cut())));
      }
    }

    /** A snapshot equals the changes since cut 0 of the predictions that are live in its cut. */
    private void checkSnapshot(TrainingQuery round) {
      long cut = round.afterCut();
      var query = TrainingQuery.createSnapshot(cut, round.fromTime(), round.sampleShift());
      long fromTime = Math.max(round.fromTime(), fixture.expiryTimes.get((int) cut));
      checkUnlessExpired(
          query,
          () ->
              assertSameItems(
                  fixture.readAll(store -> store.readTrainingChanges(query)).stream()
                      .map(Descriptions::describe),
                  naive.listTrainingChanges(
                      new TrainingQuery(0, cut, fromTime, Long.MAX_VALUE, round.sampleShift()),
                      /* includesReweighted= */ true)));
    }

    private void checkExamples() {
      int window = random.nextInt(fixture.getCurrentConfig().windows().size());
      long cut = pickReadableCut();
      long fromTime = pickFromTime();
      long toTime = pickToTime();
      int shardCount = random.nextInt(1, 4);
      Stream<Example> examples =
          IntStream.range(0, shardCount)
              .mapToObj(
                  shard ->
                      new ExampleQuery(window, cut, fromTime, toTime, new Shard(shard, shardCount)))
              .flatMap(query -> fixture.readExamples(query).stream());
      assertSameItems(
          examples.map(Descriptions::describe),
          naive.listExamples(new ExampleQuery(window, cut, fromTime, toTime, Shard.ALL)));
    }

    private void checkChanges() {
      long cut = pickReadableCut();
      long afterCut = random.nextBoolean() ? 0 : random.nextLong(cut + 1);
      List<Example> changes = new ArrayList<>();
      boolean hasFailed = false;
      for (PartitionStore store : fixture.stores) {
        List<Example> own;
        try {
          own = fixture.readChanges(store, afterCut, cut);
        } catch (ServiceException e) {
          assertThat(e.getCode()).isEqualTo(ErrorCode.EXPIRED);
          assertThat(afterCut).isBetween(1L, naive.getLastOverdueCut() - 1);
          assertThat(naive.hasExpiredTimeAfterAFrontier(afterCut)).isTrue();
          assertThat(hasFrontierPassedExpiredTime(afterCut, cut)).isTrue();
          hasFailed = true;
          own =
              fixture.readChanges(store, 0, cut).stream()
                  .filter(change -> change.cut() > afterCut)
                  .toList();
        }
        assertThat(own).isSortedAccordingTo(Comparator.comparingLong(Example::cut));
        changes.addAll(own);
      }
      if (afterCut > 0 && naive.hasExpiredOverdueExample(afterCut, cut)) {
        assertThat(hasFailed).isTrue();
      }
      assertSameItems(
          changes.stream().map(Descriptions::describe), naive.listChanges(afterCut, cut));
    }

    /** Returns whether these cuts moved a frontier over an event time that has since expired. */
    private boolean hasFrontierPassedExpiredTime(long afterCut, long cut) {
      long[] endFrontiers = frontiersByCut.get((int) cut);
      long[] startFrontiers =
          Times.extendArray(frontiersByCut.get((int) afterCut), endFrontiers.length);
      long expiryTime = fixture.expiryTimes.get((int) getAppliedCut());
      return IntStream.range(0, endFrontiers.length)
          .anyMatch(
              window ->
                  Math.max(startFrontiers[window] + 1, fixture.expiryTimes.get((int) afterCut))
                      <= Math.min(endFrontiers[window], expiryTime - 1));
    }

    /** Before the retained cut, a query may fail as expired, but must not give another result. */
    private void checkUnlessExpired(TrainingQuery query, Runnable check) {
      try {
        check.run();
      } catch (ServiceException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.EXPIRED);
        assertThat(query.afterCut()).isLessThan(retainedCut);
      }
    }

    private TrainingQuery pickTrainingQuery(long firstCut) {
      long afterCut = random.nextLong(firstCut, getAppliedCut() + 1);
      long cut =
          Math.min(getAppliedCut(), afterCut + random.nextInt(random.nextBoolean() ? 5 : 200));
      return new TrainingQuery(
          afterCut,
          cut,
          pickFromTime(),
          pickToTime(),
          new int[] {0, 2, 4, 4, 5}[random.nextInt(5)]);
    }

    private long pickReadableCut() {
      int applied = (int) getAppliedCut();
      int cut = random.nextInt(applied + 1);
      return cutTimes.get(cut) >= naive.getRetainedTime() ? cut : applied;
    }

    private long getAppliedCut() {
      return fixture.stores.getFirst().getAppliedCut();
    }

    private long pickFromTime() {
      return random.nextInt(3) > 0 ? Long.MIN_VALUE : fixture.time - random.nextInt(60) * TICK;
    }

    private long pickToTime() {
      return random.nextInt(3) > 0 ? Long.MAX_VALUE : fixture.time - random.nextInt(30) * TICK;
    }

    private static void assertSameItems(Stream<String> actual, List<String> expected) {
      List<String> sorted = actual.sorted().toList();
      if (!sorted.equals(expected.stream().sorted().toList())) {
        assertThat(sorted).containsExactlyInAnyOrderElementsOf(expected);
      }
    }
  }
}
