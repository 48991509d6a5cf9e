package labeljoin.learning.serving;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.learning.serving.ServingProtocol.VersionPage;
import labeljoin.learning.serving.ServingProtocol.VersionQuery;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A scorer's copy of every retained version except the newest, whose {@code effective_from} may
 * still change. With it, an old request needs no other role.
 *
 * <p>Versions come from the schedule. Those that the scorer has missed are fetched from its peers
 * or the controller. Parent links prove that none is absent, so a damaged page is only a gap. Use
 * it on its loop, unless a method says otherwise.
 *
 * <pre>
 * models/history/versions/N   an {@link Envelope} of the versions from 64 N to 64 N + 63
 * </pre>
 */
final class VersionHistory {
  private static final Logger LOGGER = LoggerFactory.getLogger(VersionHistory.class);
  private static final Envelope ENVELOPE = new Envelope("LJMH", 1);
  private static final String DIRECTORY = "models/history/versions";
  private static final int PAGE_SIZE = 64;
  private static final long CALL_TIMEOUT_MILLIS = 1000;

  private final NodeContext context;
  private final ClusterState state;
  private final Disk disk;
  private final EventLoop loop;
  private final Supplier<List<String>> peerIds;
  private final VersionReader reader;
  private final HistoryFiles files;
  private final NavigableMap<Integer, PublishedVersion> versions = new ConcurrentSkipListMap<>();
  private final NavigableSet<Integer> dirtyPages = new TreeSet<>();
  private volatile VersionChain chain = new VersionChain(Map.of(), 0);
  private @Nullable CompletableFuture<Boolean> runningFetch;
  private boolean retryScheduled;
  private int failureCount;

  VersionHistory(
      NodeContext context,
      ClusterState state,
      EventLoop loop,
      Supplier<List<String>> peerIds,
      VersionReader reader,
      HistoryFiles files) {
    this.context = context;
    this.state = state;
    this.loop = loop;
    this.peerIds = peerIds;
    this.reader = reader;
    this.files = files;
    disk = context.getDisk();
  }

  /** Reads the disk and starts to answer peers. Call it first. */
  void start() {
    try {
      disk.list(DIRECTORY).forEach(name -> readPage(DIRECTORY + "/" + name));
    } catch (UncheckedIOException e) {
      LOGGER.warn("ignoring {}: {}", DIRECTORY, e.getMessage());
    }
    files.start();
    context
        .getNetwork()
        .serve(
            ServingProtocol.READ_HISTORY,
            loop,
            (_, query) ->
                CompletableFuture.completedFuture(
                    new VersionPage(
                        versions.tailMap(query.firstVersion()).values().stream()
                            .limit(query.maxCount())
                            .toList())));
    state.subscribe(
        StateKeys.NEWEST_CUT,
        loop,
        _ -> {
          if (dropExpiredVersions()) {
            applyChange(chain.getNewestNumber());
          }
        });
  }

  private void readPage(String path) {
    try {
      ENVELOPE
          .decode(disk.readAll(path), VersionPage.class)
          .versions()
          .forEach(version -> versions.put(version.getNumber(), version));
    } catch (CorruptDataException | UncheckedIOException e) {
      LOGGER.warn("ignoring {}: {}", path, e.getMessage());
    }
  }

  void addSchedule(ModelSchedule schedule) {
    schedule.versions().reversed().stream().skip(1).forEach(this::addVersion);
    applyChange(schedule.versions().getLast().manifest().parentVersion());
  }

  /** Thread-safe. */
  @Nullable PublishedVersion findVersion(int number) {
    return versions.get(number);
  }

  /**
   * Returns the highest version up to {@code maxNumber} with {@code effective_from <= eventTime},
   * or nothing if the history lacks a version that is needed to decide that. Thread-safe.
   */
  OptionalInt selectNumber(long eventTime, int maxNumber) {
    VersionChain current = chain;
    return current.getNewestNumber() < maxNumber
        ? OptionalInt.empty()
        : current.selectNumber(eventTime);
  }

  /** Returns whether versions within the retention are absent. Thread-safe. */
  boolean hasGap() {
    return chain.selectNumber(getRetainedTime()).isEmpty();
  }

  /** Completes when the history has no gap, or no source fills it. Thread-safe. */
  CompletableFuture<?> awaitFetch() {
    return loop.submit(this::fetchMissingVersions).thenCompose(fetch -> fetch);
  }

  private long getRetainedTime() {
    CutSummary cut = state.get(StateKeys.NEWEST_CUT);
    return cut == null || cut.number() == 0
        ? Times.NONE
        : state.getConfig(context).getRetainedTime(cut.time());
  }

  private void addVersion(PublishedVersion version) {
    if (versions.putIfAbsent(version.getNumber(), version.withoutNotes()) == null) {
      dirtyPages.add(version.getNumber() / PAGE_SIZE);
    }
  }

  private boolean dropExpiredVersions() {
    Map<Integer, PublishedVersion> expired =
        versions.headMap(chain.selectNumber(getRetainedTime()).orElse(0));
    if (expired.isEmpty()) {
      return false;
    }
    expired.keySet().forEach(number -> dirtyPages.add(number / PAGE_SIZE));
    expired.clear();
    return true;
  }

  private void applyChange(int newestNumber) {
    chain = new VersionChain(versions, newestNumber);
    if (dropExpiredVersions()) {
      chain = new VersionChain(versions, newestNumber);
    }
    // While there is a gap, a file without a version may belong to one that is yet to be fetched.
    files.setVersions(versions.values(), /* deletesOthers= */ !hasGap());
    writeDirtyPages();
    fetchMissingVersions();
  }

  private void writeDirtyPages() {
    try {
      for (; !dirtyPages.isEmpty(); dirtyPages.removeFirst()) {
        int page = dirtyPages.getFirst();
        String path = DIRECTORY + "/" + ModelFiles.formatSortKey(page);
        var content = versions.subMap(page * PAGE_SIZE, (page + 1) * PAGE_SIZE).values();
        if (content.isEmpty()) {
          disk.delete(path);
        } else {
          disk.writeAtomically(path, ENVELOPE.encode(new VersionPage(List.copyOf(content))));
        }
      }
    } catch (UncheckedIOException e) {
      scheduleRetry(e.getMessage());
    }
  }

  private CompletableFuture<?> fetchMissingVersions() {
    if (runningFetch != null) {
      return runningFetch;
    }
    CompletableFuture<Boolean> fetch = new CompletableFuture<>();
    runningFetch = fetch;
    fetchPage(peerIds.get());
    return fetch;
  }

  /**
   * Asks the first of {@code sourceIds} for the gap's next page, or the controller if none is left.
   */
  private void fetchPage(List<String> sourceIds) {
    if (!hasGap()) {
      finishFetch();
      return;
    }
    int missingNumber = chain.getMissingNumber();
    int firstNumber = Objects.requireNonNullElse(versions.floorKey(missingNumber), 0) + 1;
    CompletableFuture<List<PublishedVersion>> page =
        sourceIds.isEmpty()
            ? reader.readVersions(firstNumber, PAGE_SIZE)
            : context
                .getNetwork()
                .call(
                    sourceIds.getFirst(),
                    ServingProtocol.READ_HISTORY,
                    new VersionQuery(firstNumber, PAGE_SIZE),
                    CALL_TIMEOUT_MILLIS,
                    loop)
                .thenApply(VersionPage::versions);
    loop.onComplete(
        page,
        fetched -> {
          List<PublishedVersion> missing =
              fetched.stream().filter(version -> version.getNumber() <= missingNumber).toList();
          if (missing.isEmpty()) {
            skipSource(sourceIds, "no source has version " + missingNumber);
            return;
          }
          failureCount = 0;
          missing.forEach(this::addVersion);
          applyChange(chain.getNewestNumber());
          fetchPage(sourceIds);
        },
        failure -> skipSource(sourceIds, failure.getMessage()));
  }

  private void skipSource(List<String> sourceIds, @Nullable String cause) {
    if (sourceIds.isEmpty()) {
      scheduleRetry(cause);
      finishFetch();
    } else {
      fetchPage(sourceIds.subList(1, sourceIds.size()));
    }
  }

  private void finishFetch() {
    CompletableFuture<Boolean> fetch = Objects.requireNonNull(runningFetch);
    runningFetch = null;
    fetch.complete(true);
  }

  private void scheduleRetry(@Nullable String cause) {
    if (retryScheduled) {
      return;
    }
    retryScheduled = true;
    if (++failureCount == 1) {
      LOGGER.warn("cannot update the history of model versions; retrying: {}", cause);
    }
    loop.scheduleMillis(
        ModelDirectory.RETRY_POLICY.getDelayMillis(failureCount),
        () -> {
          retryScheduled = false;
          writeDirtyPages();
          fetchMissingVersions();
        });
  }
}
