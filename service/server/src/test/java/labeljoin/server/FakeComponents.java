package labeljoin.server;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.Times;
import labeljoin.core.cut.Cut;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.Cuts;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.join.AliasConflict;
import labeljoin.core.join.ChangeFilter;
import labeljoin.core.join.Example;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.FeatureMatch;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.JoinReader;
import labeljoin.core.join.LabelEffect;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.Pages;
import labeljoin.core.join.SampledPrediction;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.log.LogWriter;
import labeljoin.core.model.Explanation;
import labeljoin.core.model.Manifest;
import labeljoin.core.model.Model;
import labeljoin.core.model.ServedModels;
import labeljoin.core.record.Alias;
import labeljoin.core.record.BatchEntryReader;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LogEntries;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.testkit.TestExamples;

/**
 * In-memory stand-ins for the components behind a scorer's API, which a test inspects and steers.
 */
final class FakeComponents {
  private FakeComponents() {}

  static final class FakeLog implements LogWriter {
    record LabelAppend(List<LabelEvent> events, int feedIndex, long watermark) {}

    final List<byte[]> records = Collections.synchronizedList(new ArrayList<>());
    final List<Alias> aliases = new CopyOnWriteArrayList<>();
    final List<LabelAppend> labelAppends = new CopyOnWriteArrayList<>();
    final AtomicInteger appendCount = new AtomicInteger();

    /** Every append returns it, so an incomplete one stalls the log and a failed one breaks it. */
    volatile CompletableFuture<?> outcome = CompletableFuture.completedFuture(true);

    volatile boolean keepsRecords = true;

    @Override
    public CompletableFuture<?> appendPredictions(byte[] entries, int callCount) {
      CompletableFuture<?> result = outcome;
      if (!keepsRecords) {
        return result;
      }
      readBodies(entries, body -> records.add(body.readBytes(body.getRemaining())));
      appendCount.incrementAndGet();
      return result;
    }

    @Override
    public CompletableFuture<?> appendLabels(byte[] entries, int feedIndex, long watermark) {
      if (entries.length > 0 && LogEntries.getKind(entries, 0) == LogEntries.ALIAS) {
        readBodies(entries, body -> aliases.add(Alias.decode(body)));
        return outcome;
      }
      List<LabelEvent> events = new ArrayList<>();
      readBodies(entries, body -> events.add(LabelEvent.decode(body)));
      labelAppends.add(new LabelAppend(events, feedIndex, watermark));
      return outcome;
    }

    @Override
    public boolean isWritable() {
      return !outcome.isCompletedExceptionally();
    }

    private static void readBodies(byte[] entries, Consumer<ByteReader> consumer) {
      for (int offset = 0;
          offset < entries.length;
          offset += LogEntries.getEntryLength(entries, offset)) {
        ByteReader body = LogEntries.readBody(entries, offset);
        if (LogEntries.getKind(entries, offset) != LogEntries.BATCH) {
          consumer.accept(body);
          continue;
        }
        BatchEntryReader batch = new BatchEntryReader();
        for (int row = 0, rowCount = batch.openBatch(body); row < rowCount; row++) {
          ByteWriter entry = new ByteWriter(0);
          batch.writeEntry(row, entry);
          consumer.accept(LogEntries.readBody(entry.getArray(), 0));
        }
      }
    }
  }

  /** Cut 5 is the newest joined one, and cut 1 has expired. */
  static final class FakeCuts implements Cuts {
    static final long JOINED_CUT = 5;

    final AtomicInteger flushCount = new AtomicInteger();
    volatile boolean controllerAnswers = true;

    @Override
    public CompletableFuture<List<Cut>> readCuts(long afterCut, int maxCount) {
      return createUnavailable();
    }

    @Override
    public CompletableFuture<CutSummary> readSummary(long cut) {
      return cut == 1
          ? CompletableFuture.failedFuture(
              new ServiceException(ErrorCode.EXPIRED, "cut 1 has expired"))
          : CompletableFuture.completedFuture(
              new CutSummary(
                  cut,
                  1000,
                  new long[] {500, Times.NONE},
                  new double[] {1, 0},
                  new long[] {Times.NONE, 700, 800}));
    }

    @Override
    public CompletableFuture<CutSummary> readJoinedCut() {
      return controllerAnswers ? readSummary(JOINED_CUT) : new CompletableFuture<>();
    }

    @Override
    public CompletableFuture<CutSummary> flush(long timeoutMillis) {
      flushCount.incrementAndGet();
      return readSummary(JOINED_CUT);
    }
  }

  /** Holds the log's records at once. Each is a positive example of the first window. */
  static final class FakeJoin implements JoinReader {
    final AtomicInteger closedStreamCount = new AtomicInteger();
    final AtomicInteger pageCount = new AtomicInteger();
    volatile ExampleQuery lastQuery;

    /** How often a stream repeats the page of all examples, and whether it then fails. */
    volatile int pageRepeatCount = 1;

    volatile boolean streamFails;

    private final FakeLog log;

    FakeJoin(FakeLog log) {
      this.log = log;
    }

    @Override
    public CompletableFuture<History> lookUp(String requestId, long cut, int maxBytes) {
      List<byte[]> records = findRecordsOfId(requestId);
      List<LabelEvent> labels =
          log.labelAppends.stream()
              .flatMap(append -> append.events().stream())
              .filter(event -> event.requestId().equals(requestId))
              .toList();
      return CompletableFuture.completedFuture(new History(records, labels, toExamples(records)));
    }

    @Override
    public Pages<ExampleColumns> readExamples(ExampleQuery query, boolean omitFeatures) {
      lastQuery = query;
      return createExamplePages(omitFeatures);
    }

    @Override
    public Pages<ExampleColumns> readExampleChanges(
        long afterCut, long cut, ChangeFilter filter, boolean omitFeatures) {
      return createExamplePages(omitFeatures);
    }

    @Override
    public Pages<LabelEvent> readUnmatchedLabels(long cut) {
      return createPages(
          log.labelAppends.stream().flatMap(append -> append.events().stream()).toList());
    }

    @Override
    public Pages<LabelEvent> readHeldLabels(long cut) {
      return readUnmatchedLabels(cut);
    }

    @Override
    public CompletableFuture<IdUses> lookUpUses(String requestId, long cut) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<ErasedIds> findErasedIds(List<String> requestIds, long cut) {
      return CompletableFuture.completedFuture(new ErasedIds(List.of(), false));
    }

    @Override
    public Pages<PredictionKey> readMatchingIds(FeatureMatch match, long cut) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Pages<AliasConflict> readAliasConflicts(long cut) {
      return createPages(List.of(new AliasConflict("ch_1", "pay-1", "pay-2", cut)));
    }

    @Override
    public Pages<TrainingChange> readTrainingChanges(TrainingQuery query) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<JoinActivity> readActivity(long afterCut, long cut) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Pages<byte[]> readAggregateChanges(AggregateQuery query) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Optional<long[]>> countPredictions(CountQuery query) {
      return CompletableFuture.completedFuture(Optional.empty());
    }

    @Override
    public Pages<SampledPrediction> readSample(SampleQuery query) {
      return createPages(List.of());
    }

    @Override
    public Pages<LabelEffect> readLabelEffects(long afterCut, long cut) {
      throw new UnsupportedOperationException();
    }

    private List<byte[]> findRecordsOfId(String requestId) {
      return List.copyOf(log.records).stream()
          .filter(
              record ->
                  new PredictionRecord(FakeScorer.SCHEMA)
                      .decode(record)
                      .getRequestId()
                      .equals(requestId))
          .toList();
    }

    private Pages<ExampleColumns> createExamplePages(boolean omitFeatures) {
      List<Example> examples = toExamples(List.copyOf(log.records));
      var layout = ExampleColumns.Layout.of(FakeScorer.SCHEMA, omitFeatures);
      return createPages(
          examples.isEmpty() ? List.of() : List.of(TestExamples.encodeExamples(examples, layout)));
    }

    private static List<Example> toExamples(List<byte[]> records) {
      PredictionRecord buffer = new PredictionRecord(FakeScorer.SCHEMA);
      return records.stream()
          .map(
              record ->
                  new Example(
                      record, buffer.decode(record).eventTime, 0, new Outcome(1, 1, 1), 2, 4))
          .toList();
    }

    <T> Pages<T> createPages(List<T> page) {
      return new Pages<>() {
        private int readCount;

        @Override
        public CompletableFuture<List<T>> readNext() {
          pageCount.incrementAndGet();
          if (readCount++ < pageRepeatCount) {
            return CompletableFuture.completedFuture(page);
          }
          return streamFails ? createUnavailable() : CompletableFuture.completedFuture(List.of());
        }

        @Override
        public void close() {
          closedStreamCount.incrementAndGet();
        }
      };
    }
  }

  /** Version v scores {@code amount + v}, and derives the merchant volume v. */
  static final class FakeModels implements ServedModels {
    volatile int newestVersion;
    volatile long newestEffectiveFrom = Long.MIN_VALUE;

    /** The version that is effective at the event time of any old request. */
    volatile int oldVersion;

    volatile long trainedUntil = Times.NONE;
    volatile CompletableFuture<?> versionLoad = CompletableFuture.completedFuture(true);
    volatile boolean fresh = true;
    volatile CompletableFuture<?> refresh = CompletableFuture.completedFuture(true);
    final AtomicInteger refreshCount = new AtomicInteger();

    /** Runs on each record that a model scores. */
    volatile Consumer<PredictionRecord> scoringHook = _ -> {};

    private final FakeJoin pageSource;

    FakeModels(FakeJoin pageSource) {
      this.pageSource = pageSource;
    }

    private record FakeModel(int version, Consumer<PredictionRecord> hook) implements Model {
      @Override
      public void deriveFeatures(PredictionRecord record) {
        record.derivedFeatures[0] = version;
        record.derivedFeatures[1] = Float.NaN;
      }

      @Override
      public Explanation explainScore(PredictionRecord record, Schema schema) {
        return new Explanation(-5, Map.of("amount", 0.25));
      }

      @Override
      public float score(PredictionRecord record) {
        hook.accept(record);
        return record.derivedFeatures[0] + (record.isPresent(0) ? (float) record.getNumber(0) : 0);
      }
    }

    @Override
    public boolean isFresh() {
      return fresh;
    }

    @Override
    public CompletableFuture<?> refresh() {
      refreshCount.incrementAndGet();
      return refresh;
    }

    @Override
    public Version select(long eventTime) {
      if (eventTime < System.currentTimeMillis() - 3_600_000) {
        return null;
      }
      return eventTime < newestEffectiveFrom ? loadVersion(newestVersion - 1).join() : getNewest();
    }

    @Override
    public long getResidentNodeCount() {
      return 0;
    }

    @Override
    public Version getNewest() {
      return new Version(newestVersion, 0, Times.NONE, new FakeModel(newestVersion, scoringHook));
    }

    @Override
    public CompletableFuture<Version> loadEffectiveVersion(long eventTime) {
      return loadVersion(oldVersion);
    }

    @Override
    public CompletableFuture<Version> loadVersion(int version) {
      return version > newestVersion
          ? CompletableFuture.failedFuture(
              new ServiceException(ErrorCode.NOT_FOUND, "version is unknown"))
          : versionLoad.thenApply(
              _ -> new Version(version, 0, trainedUntil, new FakeModel(version, scoringHook)));
    }

    @Override
    public CompletableFuture<byte[]> readArtifact(int version) {
      return loadVersion(version).thenApply(_ -> new byte[] {'m', (byte) ('0' + version)});
    }

    @Override
    public Pages<Manifest> readManifests(int afterVersion) {
      Manifest.WindowSummary window = new Manifest.WindowSummary(Times.NONE, 0, 0, 0);
      return pageSource.createPages(
          IntStream.rangeClosed(afterVersion + 1, newestVersion)
              .mapToObj(
                  version ->
                      new Manifest(
                          version,
                          version - 1,
                          3,
                          1000,
                          "ab",
                          0.98,
                          List.of(window, window),
                          Map.of(),
                          null))
              .toList());
    }
  }

  static <T> CompletableFuture<T> createUnavailable() {
    return CompletableFuture.failedFuture(ServiceException.unavailable("injected failure"));
  }
}
