package labeljoin.workload.audit;

import static labeljoin.workload.api.CutInfo.NO_TIME;
import static labeljoin.workload.api.CutInfo.formatTime;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import labeljoin.workload.api.ClusterReader;
import labeljoin.workload.api.CutInfo;
import labeljoin.workload.api.ModelManifest;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.api.ServedRecord;

/** Checks manifests, artifacts, the choice of version and the reproducibility of scores. */
final class ModelAudit {
  private static final int MAX_ARTIFACT_COUNT = 5;
  private static final int MAX_CUT_COUNT = 500;

  /** Versions expire while an audit runs, so the oldest fifth of the retention is not read. */
  private static final double READABLE_SHARE_OF_RETENTION = 0.8;

  private final Pipeline pipeline;
  private final AuditOptions options;
  private final ClusterReader reader;
  private final AuditReport report;
  private final List<ModelManifest> manifests;
  private final NavigableMap<Long, Integer> versionsByEffectiveTime = new TreeMap<>();
  private final LongAdder staleReplyCount = new LongAdder();
  private final long readableFrom;

  ModelAudit(Pipeline pipeline, AuditOptions options, ClusterReader reader, AuditReport report) {
    this.pipeline = pipeline;
    this.options = options;
    this.reader = reader;
    this.report = report;
    manifests = reader.getManifests(0);
    if (manifests.isEmpty() || manifests.getFirst().version() == 1) {
      versionsByEffectiveTime.put(NO_TIME, 0);
    }
    manifests.forEach(m -> versionsByEffectiveTime.put(m.effectiveFrom(), m.version()));
    readableFrom =
        reader.getClusterTime() - (long) (READABLE_SHARE_OF_RETENTION * pipeline.retentionMillis());
  }

  List<ModelManifest> getManifests() {
    return manifests;
  }

  void checkManifests(List<ModelManifest> observedEarlier) {
    for (int index = 1; index < manifests.size(); index++) {
      ModelManifest previous = manifests.get(index - 1);
      ModelManifest manifest = manifests.get(index);
      report.expect(
          Check.MANIFESTS,
          manifest.version() == previous.version() + 1
              && manifest.parentVersion() < manifest.version()
              && manifest.effectiveFrom() >= previous.effectiveFrom(),
          () -> manifest + " does not follow " + previous);
    }
    Set<ModelManifest> current = new HashSet<>(manifests);
    for (ModelManifest observed : observedEarlier) {
      report.expect(
          Check.MANIFESTS,
          current.contains(observed) || observed.effectiveFrom() < readableFrom,
          () -> observed + " has changed or vanished");
    }
    manifests.forEach(this::checkThreshold);
    List<ModelManifest> readable =
        manifests.stream().filter(manifest -> manifest.effectiveFrom() >= readableFrom).toList();
    sampleEvenly(readable, MAX_CUT_COUNT).forEach(this::checkFrontiers);
    sampleEvenly(readable, MAX_ARTIFACT_COUNT).forEach(this::checkArtifact);
  }

  /** Checks the version of each reply, and compares the replies to each request. */
  void checkReplies(List<History.ScoreCall> calls) {
    record Input(ScoreRequest request, int version) {}
    Map<Input, ScoreReply> firstReplies = new HashMap<>();
    for (History.ScoreCall call : calls) {
      ScoreReply reply = call.reply;
      if (reply == null) {
        continue;
      }
      ScoreRequest request = call.request;
      if (call.namedVersion == null) {
        checkVersion(request.requestId(), request.eventTime(), reply.modelVersion(), call.sendTime);
      } else {
        report.expect(
            Check.VERSION_RULE,
            call.namedVersion == reply.modelVersion(),
            () ->
                request.requestId() + " named version " + call.namedVersion + ", and got " + reply);
      }
      ScoreReply first = firstReplies.putIfAbsent(new Input(request, reply.modelVersion()), reply);
      if (first != null) {
        report.expect(
            Check.RETRIES,
            Float.compare(first.score(), reply.score()) == 0
                || differInAggregates(request, first, reply),
            () -> request.requestId() + " got " + first + ", and its retry " + reply);
      }
    }
  }

  /**
   * Returns whether the two replies have records that differ in their aggregates, and only there.
   */
  private boolean differInAggregates(ScoreRequest request, ScoreReply first, ScoreReply second) {
    if (pipeline.aggregates().isEmpty()) {
      return false;
    }
    if (request.eventTime() < readableFrom) {
      return true;
    }
    Map<ScoreReply, Map<String, Number>> valuesByReply = new HashMap<>();
    reader.getPrediction(request.requestId()).records().stream()
        .filter(record -> request.equals(record.request()))
        .forEach(
            record -> valuesByReply.put(record.reply(), new HashMap<>(record.derivedFeatures())));
    Map<String, Number> firstValues = valuesByReply.get(first);
    Map<String, Number> secondValues = valuesByReply.get(second);
    if (firstValues == null || secondValues == null || firstValues.equals(secondValues)) {
      return false;
    }
    for (Pipeline.Aggregate aggregate : pipeline.aggregates()) {
      firstValues.remove(aggregate.name());
      secondValues.remove(aggregate.name());
    }
    return firstValues.equals(secondValues);
  }

  /** Checks a reply to a request that was sent at the cluster time {@code sendTime}. */
  void checkVersion(String requestId, long eventTime, int version, long sendTime) {
    long tolerance = options.getEventTimeTolerance();
    boolean mayBeCurrent = sendTime - eventTime <= options.getMaxCurrentAge();
    Map.Entry<Long, Integer> effective = versionsByEffectiveTime.floorEntry(eventTime);
    // A request that is less than the tolerance ahead precedes every later manifest's lead time.
    if (effective == null || eventTime > sendTime + tolerance) {
      int newestVersion = manifests.isEmpty() ? 0 : manifests.getLast().version();
      report.expect(
          Check.VERSION_RULE,
          version <= newestVersion,
          () -> requestId + " was scored by version " + version + ", which has no manifest");
    } else if (version < effective.getValue() && options.allowsStaleVersions() && mayBeCurrent) {
      staleReplyCount.increment();
    } else {
      report.expect(
          Check.VERSION_RULE,
          version == effective.getValue(),
          () ->
              "%s at %s was scored by version %d, but version %d is effective from %s"
                  .formatted(
                      requestId,
                      formatTime(eventTime),
                      version,
                      effective.getValue(),
                      formatTime(effective.getKey())));
    }
  }

  /** Scores {@code records} again, and notes what the version check tolerated. */
  void checkRescoring(Collection<ServedRecord> records) {
    for (ServedRecord record : records) {
      if (record.request().eventTime() >= readableFrom) {
        float score = reader.rescore(record);
        report.expect(
            Check.RESCORING,
            Float.compare(score, record.reply().score()) == 0,
            () -> record.request().requestId() + " got " + record.reply() + ", and now " + score);
      }
    }
    if (staleReplyCount.sum() > 0) {
      report.addNote(staleReplyCount.sum() + " replies came from an earlier model version");
    }
  }

  static void checkCounts(
      ModelManifest manifest,
      int windowIndex,
      long exampleCount,
      long positiveCount,
      AuditReport report) {
    ModelManifest.WindowSummary window = manifest.windows().get(windowIndex);
    report.expect(
        Check.MANIFEST_COUNTS,
        window.exampleCount() == exampleCount && window.positiveCount() == positiveCount,
        () ->
            "version %d, cut %d, window %d has %s, expected %d examples and %d positives"
                .formatted(
                    manifest.version(),
                    manifest.cut(),
                    windowIndex,
                    window,
                    exampleCount,
                    positiveCount));
  }

  private void checkThreshold(ModelManifest manifest) {
    double threshold = pipeline.completenessThreshold();
    report.expect(
        Check.MANIFESTS,
        manifest.completenessThreshold() == threshold
            && manifest.windows().stream()
                .allMatch(
                    window -> window.frontier() == NO_TIME || window.completeness() >= threshold),
        () -> manifest + " does not meet completeness_threshold " + threshold);
  }

  private void checkFrontiers(ModelManifest manifest) {
    List<Long> frontiers =
        manifest.windows().stream().map(ModelManifest.WindowSummary::frontier).toList();
    Optional<CutInfo> cut = manifest.cut() > 0 ? reader.findCut(manifest.cut()) : Optional.empty();
    report.expect(
        Check.MANIFESTS,
        cut.isEmpty() || cut.get().frontiers().equals(frontiers),
        () -> manifest + " has other frontiers than " + cut);
  }

  private void checkArtifact(ModelManifest manifest) {
    try {
      byte[] artifact = reader.getArtifact(manifest.version());
      String hash = HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(artifact));
      report.expect(
          Check.MANIFESTS,
          hash.equals(manifest.sha256()),
          () -> "the artifact of version " + manifest.version() + " has sha256 " + hash);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }

  /** Returns at most {@code maxCount} evenly spaced items, the last one included. */
  static <T> List<T> sampleEvenly(List<T> items, int maxCount) {
    int count = Math.min(maxCount, items.size());
    return IntStream.rangeClosed(1, count)
        .mapToObj(index -> items.get((int) ((long) index * items.size() / count) - 1))
        .toList();
  }
}
