package labeljoin.control.cut;

import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.LogCollector;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.RestorePoint;
import labeljoin.core.config.Times;
import labeljoin.core.cut.Cut;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.NodeContext;

/**
 * The recent cuts and the {@link CutIndex}, in the metadata store and, once committed, in memory.
 */
public final class CutStore {
  private static final String KEY_PREFIX = "cut.";
  private static final String CUT_KEY_PREFIX = KEY_PREFIX + "number.";
  private static final String INDEX_KEY = KEY_PREFIX + "index";
  private static final String WATERMARKS_KEY = KEY_PREFIX + "watermarks";

  /** Only releases up to 0.3.1 used it. */
  private static final String EXPIRY_LAG_KEY = KEY_PREFIX + "expiry-lag";

  private static final Envelope INDEX_ENVELOPE = new Envelope("LJCI", 2, 1);
  private static final Envelope WATERMARKS_ENVELOPE = new Envelope("LJCW", 1);
  private static final int MAX_STORED_BLOCK_COUNT = 16;
  private static final long MAX_STORED_BYTES = 32 << 20;

  private final ControllerTerm term;
  private final NavigableMap<Long, byte[]> encodedCuts = new TreeMap<>();
  private long storedBytes;
  private CutIndex index;
  private CutSummary newestSummary;
  private long newestHash;
  private long plannedTime = Times.NONE;
  private WatermarkClamp watermarkClamp;

  public CutStore(ControllerTerm term) {
    this.term = term;
    NodeContext context = term.getContext();
    index = createInitialIndex(context);
    newestSummary = CutFiles.createEmptySummary(context);
    watermarkClamp = new WatermarkClamp(newestSummary.watermarks(), newestSummary.watermarks());
  }

  private static CutIndex createInitialIndex(NodeContext context) {
    return new CutIndex(
        1,
        1,
        1,
        context.getLimits().control().cutsPerBlock(),
        context.getLimits().control().cutsPerPage(),
        null);
  }

  /**
   * Makes {@code nextCut} follow {@code lastCut}, the newest cut in the {@code metadata} of a
   * backup.
   */
  public static void skipCuts(
      Map<String, byte[]> metadata, NodeContext context, long lastCut, long nextCut) {
    byte[] stored = metadata.get(INDEX_KEY);
    CutIndex storedIndex =
        stored == null
            ? createInitialIndex(context)
            : INDEX_ENVELOPE.decode(stored, CutIndex.class);
    metadata.put(INDEX_KEY, INDEX_ENVELOPE.encode(storedIndex.addGap(lastCut, nextCut)));
  }

  /**
   * Makes the next cut of {@code term} at least {@code nextCut}. Call it before any other reads.
   */
  public static CompletableFuture<?> skipCutsBefore(ControllerTerm term, long nextCut) {
    return term.read(KEY_PREFIX)
        .thenCompose(
            values -> {
              CutStore store = new CutStore(term);
              values.forEach(store::loadValue);
              long lastCut = store.encodedCuts.isEmpty() ? 0 : store.encodedCuts.lastKey();
              // An earlier term may have added the gap already.
              if (lastCut == 0
                  || store.index.getNumbering().getNextNumber(lastCut) > lastCut + 1
                  || nextCut <= lastCut + 1) {
                return CompletableFuture.completedFuture(true);
              }
              byte[] index = INDEX_ENVELOPE.encode(store.index.addGap(lastCut, nextCut));
              return term.write(Map.of(INDEX_KEY, index), Set.of()).thenApply(_ -> true);
            });
  }

  /** Loads the stored cuts and publishes the newest. */
  public CompletableFuture<?> loadCuts() {
    return term.read(KEY_PREFIX)
        .thenAccept(
            values -> {
              values.forEach(this::loadValue);
              if (!encodedCuts.isEmpty()) {
                setNewestCut(CutFiles.decodeCut(encodedCuts.lastEntry().getValue()));
              }
              term.publish(StateKeys.WATERMARK_GENERATIONS, watermarkClamp.getGenerations());
              term.publish(StateKeys.NEWEST_CUT, newestSummary);
            });
  }

  public CutSummary getNewestSummary() {
    return newestSummary;
  }

  /** Returns whether the newest cut is that of a restored backup, or of a release up to 0.3.1. */
  public boolean isNewestCutInherited() {
    RestorePoint restorePoint = term.getContext().getCluster().restorePoint();
    return !encodedCuts.isEmpty()
        && (CutFiles.hasFirstFormat(encodedCuts.lastEntry().getValue())
            || (restorePoint != null && newestSummary.number() <= restorePoint.cut()));
  }

  /** Returns the deletion time of the newest cut whose commit has begun, or {@link Times#NONE}. */
  public long getPlannedTime() {
    return plannedTime;
  }

  long getNextNumber() {
    return index.getNumbering().getNextNumber(newestSummary.number());
  }

  CutIndex getIndex() {
    return index;
  }

  WatermarkClamp getWatermarkClamp() {
    return watermarkClamp;
  }

  /** Returns whether no cut may be added until the archive has taken a block. */
  boolean isFull() {
    return encodedCuts.size() >= MAX_STORED_BLOCK_COUNT * index.cutsPerBlock()
        || (storedBytes >= MAX_STORED_BYTES && hasArchivableBlock());
  }

  /** Returns whether the oldest block can leave. Half a block stays, for the joiners to read. */
  boolean hasArchivableBlock() {
    return encodedCuts.size() >= index.cutsPerBlock() * 3 / 2;
  }

  /** Returns the encoded cuts from {@code firstCut} on. */
  Collection<byte[]> getEncodedCuts(long firstCut) {
    return encodedCuts.tailMap(firstCut, true).values();
  }

  /** Commits the next cut atomically with the collector's state, and publishes it. */
  CompletableFuture<?> commitCut(
      CutSummary summary, LogCollector.Proposal proposal, WatermarkClamp clamp) {
    plannedTime = summary.getDeletionTime();
    Cut cut = new Cut(summary, proposal.segments(), newestHash);
    byte[] encoded = CutFiles.encodeCut(cut);
    Map<String, byte[]> puts = new TreeMap<>(proposal.puts());
    puts.put(getCutKey(summary.number()), encoded);
    if (!Arrays.equals(clamp.reported(), watermarkClamp.reported())
        || !Arrays.equals(clamp.accepted(), watermarkClamp.accepted())) {
      puts.put(WATERMARKS_KEY, WATERMARKS_ENVELOPE.encode(clamp));
    }
    return term.write(puts, proposal.deletes())
        .thenRun(
            () -> {
              addEncodedCut(summary.number(), encoded);
              watermarkClamp = clamp;
              setNewestCut(cut);
              term.publish(StateKeys.WATERMARK_GENERATIONS, clamp.getGenerations());
              term.publish(StateKeys.NEWEST_CUT, summary);
              term.publish(
                  CutService.NEWEST_ENCODED_CUT,
                  new CutService.EncodedCut(summary.number(), encoded));
            });
  }

  /** Commits {@code next}, and deletes the cuts that it no longer locates in the store. */
  CompletableFuture<?> commitIndex(CutIndex next) {
    Map<Long, byte[]> archivedCuts =
        encodedCuts.headMap(next.getNumbering().getNumber(next.firstStoredCut()), false);
    Set<String> deletes = new TreeSet<>();
    archivedCuts.keySet().forEach(number -> deletes.add(getCutKey(number)));
    return term.write(Map.of(INDEX_KEY, INDEX_ENVELOPE.encode(next)), deletes)
        .thenRun(
            () -> {
              index = next;
              archivedCuts.values().forEach(encoded -> storedBytes -= encoded.length);
              archivedCuts.clear();
            });
  }

  private void loadValue(String key, byte[] value) {
    switch (key) {
      case INDEX_KEY -> index = INDEX_ENVELOPE.decode(value, CutIndex.class);
      case EXPIRY_LAG_KEY -> {}
      case WATERMARKS_KEY ->
          watermarkClamp = WATERMARKS_ENVELOPE.decode(value, WatermarkClamp.class);
      default -> addEncodedCut(Long.parseLong(key.substring(CUT_KEY_PREFIX.length())), value);
    }
  }

  private void addEncodedCut(long number, byte[] encoded) {
    encodedCuts.put(number, encoded);
    storedBytes += encoded.length;
  }

  private void setNewestCut(Cut cut) {
    newestSummary = cut.summary();
    newestHash = cut.computeHash();
    plannedTime = newestSummary.getDeletionTime();
  }

  private static String getCutKey(long number) {
    return CUT_KEY_PREFIX + CutFiles.formatNumber(number);
  }
}
