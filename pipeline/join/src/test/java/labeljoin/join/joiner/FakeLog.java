package labeljoin.join.joiner;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.cut.Cut;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.Cuts;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.log.LogReader;
import labeljoin.core.log.Segment;
import labeljoin.core.record.Alias;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.LogEntries;
import labeljoin.core.record.PredictionRecord;
import labeljoin.join.store.HashRange;
import labeljoin.join.store.OutboxPage;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.partition.PartitionStore;
import labeljoin.testkit.SimulatedDisk;
import labeljoin.testkit.Simulator;

/**
 * Makes cuts of seeded traffic, serves them, and applies them to one reference store. Like the real
 * log, it deletes what the checkpoints cover.
 */
final class FakeLog implements Cuts, LogReader {
  record RecordKey(String requestId, long eventTime) {}

  final PartitionStore reference;
  final List<RecordKey> keys = new ArrayList<>();
  final Map<Long, Long> heldLabelCounts = new HashMap<>(Map.of(0L, 0L));
  int predictionsPerSegment = 6;
  long deletedCut;

  /** If positive, the predictions are backfilled, with ages up to this. */
  long maxAgeMillis;

  /** If positive, each read returns one cut, and takes this long. */
  long cutReadMillis;

  /** Whether some segments have aliases, and labels that name them. */
  boolean hasAliases;

  private final Simulator simulator;
  private final PipelineConfig config;
  private final IdHasher hasher;
  private final SplittableRandom random;
  private final List<Cut> cuts = new ArrayList<>();
  private final Map<Segment, byte[]> contents = new HashMap<>();
  private final Map<Segment, Long> cutNumbers = new HashMap<>();
  private final Map<String, Long> streamLengths =
      new TreeMap<>(Map.of("s1", 0L, "s2", 0L, "s3", 0L));

  FakeLog(Simulator simulator) {
    this.simulator = simulator;
    config = simulator.getCluster().config();
    hasher = new IdHasher(simulator.getCluster().idHashKey());
    random = simulator.getRandom().split();
    reference =
        PartitionStore.createEmpty(
            new StoreOptions(
                SimulatedDisk.createStandalone(),
                "join",
                "reference-",
                config,
                hasher,
                HashRange.ALL,
                64 << 20,
                4096,
                256 << 20,
                1 << 20),
            0);
  }

  long getNewestCut() {
    return cuts.size();
  }

  CutSummary addCut() {
    long time = simulator.getEventTime();
    long[] frontiers =
        config.windows().stream()
            .mapToLong(window -> time - window.lengthMillis() - 600_000)
            .toArray();
    CutSummary summary =
        new CutSummary(
            cuts.size() + 1,
            time,
            frontiers,
            new double[frontiers.length],
            new long[config.getFeedCount()]);
    reference.beginCut(summary, config.initialSchema());
    List<Segment> segments = new ArrayList<>();
    for (Map.Entry<String, Long> stream : streamLengths.entrySet()) {
      byte[] entries = createEntries(time);
      if (entries.length > 0) {
        Segment segment =
            new Segment(stream.getKey(), 1, stream.getValue(), stream.getValue() + entries.length);
        stream.setValue(segment.endOffset());
        segments.add(segment);
        contents.put(segment, entries);
        cutNumbers.put(segment, summary.number());
        reference.applyEntries(entries, 0, entries.length);
      }
    }
    reference.sealOutbox();
    long endPosition = OutboxPage.getFirstPosition(HashRange.SLOT_COUNT);
    for (long position = 0; position < endPosition; ) {
      OutboxPage page = reference.readOutbox(summary.number(), position, endPosition);
      reference.applyEntries(page.entries(), 0, page.entries().length);
      position = page.nextPosition();
    }
    reference.endCut();
    heldLabelCounts.put(summary.number(), reference.getHeldLabelCount());
    cuts.add(new Cut(summary, segments, cuts.isEmpty() ? 0 : cuts.getLast().computeHash()));
    return summary;
  }

  /** Replaces the hash chain from the next cut on, as a metadata store that lost commits would. */
  void forkHistory() {
    Cut last = cuts.removeLast();
    cuts.add(new Cut(last.summary(), last.segments(), last.previousHash() + 1));
  }

  /** Returns new predictions, further attempts of old ones, and labels, of which some are early. */
  private byte[] createEntries(long time) {
    ByteWriter writer = new ByteWriter(1024);
    for (int count = random.nextInt(2 * predictionsPerSegment + 1); count > 0; count--) {
      boolean retry = !keys.isEmpty() && random.nextInt(10) == 0;
      RecordKey key =
          retry
              ? keys.get(random.nextInt(keys.size()))
              : new RecordKey(
                  "id-" + keys.size(),
                  time
                      - (maxAgeMillis > 0
                          ? random.nextLong(maxAgeMillis)
                          : random.nextInt(60_000)));
      if (!retry) {
        keys.add(key);
      }
      PredictionRecord record = new PredictionRecord(config.initialSchema());
      byte[] id = key.requestId().getBytes(StandardCharsets.UTF_8);
      System.arraycopy(id, 0, record.requestId, 0, id.length);
      record.requestIdLength = id.length;
      record.merchantId[0] = 'm';
      record.merchantIdLength = 1;
      record.eventTime = key.eventTime();
      record.attempt = random.nextInt(2);
      record.setFloat32(0, random.nextFloat());
      LogEntries.writePrediction(writer, hasher, record);
      if (random.nextInt(3) == 0) {
        LogEntries.writeLabel(
            writer,
            hasher,
            new LabelEvent(
                "id-" + random.nextInt(keys.size() + 100),
                time - random.nextInt(7_200_000),
                random.nextInt(2),
                LabelValue.values()[random.nextInt(3)],
                random.nextInt(3),
                0));
      }
    }
    if (hasAliases && random.nextInt(4) == 0) {
      writeAliasEntries(writer, time);
    }
    return writer.toByteArray();
  }

  private void writeAliasEntries(ByteWriter writer, long time) {
    for (int count = random.nextInt(12); count > 0; count--) {
      String name = "alias-" + random.nextInt(300);
      if (random.nextInt(3) == 0) {
        LogEntries.writeAlias(
            writer, hasher, new Alias(name, "id-" + random.nextInt(keys.size() + 100)));
      } else {
        LabelValue value = LabelValue.values()[random.nextInt(LabelValue.values().length)];
        LogEntries.writeLabel(
            writer,
            hasher,
            new LabelEvent(
                name,
                time - random.nextInt(7_200_000),
                0,
                value,
                random.nextInt(3),
                0,
                true,
                true,
                null,
                null,
                false));
      }
    }
  }

  @Override
  public CompletableFuture<byte[]> read(Segment segment, long offset, int maxBytes) {
    if (cutNumbers.get(segment) <= deletedCut) {
      return CompletableFuture.failedFuture(ServiceException.unavailable(segment + " is deleted"));
    }
    byte[] entries = contents.get(segment);
    int start = (int) (offset - segment.startOffset());
    int limit = start + random.nextInt(maxBytes / 2, maxBytes);
    int end = start;
    while (end < Math.min(entries.length, limit)) {
      end += LogEntries.getEntryLength(entries, end);
    }
    return CompletableFuture.completedFuture(Arrays.copyOfRange(entries, start, end));
  }

  @Override
  public CompletableFuture<List<Cut>> readCuts(long afterCut, int maxCount) {
    if (cutReadMillis > 0) {
      CompletableFuture<List<Cut>> read = new CompletableFuture<>();
      simulator.scheduleMillis(
          cutReadMillis, () -> read.complete(cuts.stream().skip(afterCut).limit(1).toList()));
      return read;
    }
    return afterCut < deletedCut
        ? CompletableFuture.failedFuture(
            new ServiceException(ErrorCode.EXPIRED, "cut " + (afterCut + 1) + " is deleted"))
        : CompletableFuture.completedFuture(cuts.stream().skip(afterCut).limit(maxCount).toList());
  }

  @Override
  public CompletableFuture<CutSummary> readSummary(long cut) {
    throw new AssertionError("the join reads no summary");
  }

  @Override
  public CompletableFuture<CutSummary> readJoinedCut() {
    throw new AssertionError("the join does not ask for the joined cut");
  }

  @Override
  public CompletableFuture<CutSummary> flush(long timeoutMillis) {
    throw new AssertionError("the join does not flush");
  }
}
