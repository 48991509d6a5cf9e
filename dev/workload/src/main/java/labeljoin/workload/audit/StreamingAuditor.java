package labeljoin.workload.audit;

import static labeljoin.workload.api.CutInfo.formatTime;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.LongStream;
import labeljoin.workload.api.ClusterReader;
import labeljoin.workload.api.CutInfo;
import labeljoin.workload.api.ModelManifest;
import labeljoin.workload.api.Outcome;
import labeljoin.workload.api.OutcomeReader;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.Prediction;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.api.ServedRecord;
import labeljoin.workload.api.SourcedLabel;
import labeljoin.workload.traffic.ArrivalSchedule;
import labeljoin.workload.traffic.Payment;
import labeljoin.workload.traffic.TrafficGenerator;

/**
 * Audits a run of generated traffic in bounded memory, by regenerating it. It checks the count and
 * the outcome of the examples, the newest manifest's counts, and the records of a sample of
 * replies. A request id encodes its sequence number, so a scan needs one bit for each payment of
 * the slice that it reads. The readers must be thread-safe.
 */
public final class StreamingAuditor {
  private static final int THREAD_COUNT = 8;
  private static final int MAX_SLICE_SIZE = 1_000_000;
  private static final int MIN_SLICE_COUNT = 8;
  private static final int LOOKUP_SAMPLE_SIZE = 500;

  private final GeneratedRun run;
  private final TrafficGenerator generator;
  private final Pipeline pipeline;
  private final ClusterReader reader;
  private final OutcomeReader outcomes;
  private final AuditOptions options;
  private final AuditReport report = new AuditReport();

  /** A window's examples with {@code fromTime <= event_time < toTime}. */
  private record Slice(int windowIndex, long fromTime, long toTime) {}

  private StreamingAuditor(
      Pipeline pipeline,
      GeneratedRun run,
      ClusterReader reader,
      OutcomeReader outcomes,
      AuditOptions options) {
    this.outcomes = outcomes;
    this.run = run;
    this.reader = reader;
    this.options = options;
    generator = run.generator();
    this.pipeline = pipeline;
  }

  /**
   * Runs the audit. If there are more than {@code maxExampleCount} examples, it reads about that
   * many, in time slices that are spread over the run.
   */
  public static AuditReport audit(
      Pipeline pipeline,
      GeneratedRun run,
      ClusterReader reader,
      OutcomeReader outcomes,
      AuditOptions options,
      long maxExampleCount) {
    StreamingAuditor auditor = new StreamingAuditor(pipeline, run, reader, outcomes, options);
    // Parallel streams that start in a pool stay in it.
    try (ForkJoinPool pool = new ForkJoinPool(THREAD_COUNT)) {
      return pool.submit(() -> auditor.run(maxExampleCount)).join();
    }
  }

  private AuditReport run(long maxExampleCount) {
    CutInfo cut = reader.findCut(reader.flush()).orElseThrow();
    ModelAudit models = new ModelAudit(pipeline, options, reader, report);
    models.checkManifests(List.of());
    checkManifestCounts(models.getManifests());
    checkReplies(models);
    double share = Math.min(1, (double) maxExampleCount / countExamples(cut));
    if (share < 1) {
      report.addNote(
          String.format(Locale.ROOT, "read %.1f%% of the examples of each window", 100 * share));
    }
    listSlices(cut, share).parallelStream().forEach(slice -> checkSlice(slice, cut));
    if (countExpiredPayments() > 0) {
      report.addNote("payments older than the retention were not required to be present");
    }
    if (!options.allowsOtherClients()) {
      long heldCount = reader.getHeldLabelCount();
      report.expect(Check.LABELS, heldCount == 0, () -> heldCount + " labels are still held");
    }
    return report;
  }

  /** Returns how many payments may have expired before a read that has just ended. */
  private long countExpiredPayments() {
    return run.countPaymentsUntil(
        reader.getClusterTime() + options.getEventTimeTolerance() - pipeline.retentionMillis());
  }

  private long countExamples(CutInfo cut) {
    return cut.frontiers().stream().mapToLong(run::countPaymentsUntil).sum();
  }

  /** The last slice of each window is open-ended, so that it finds examples past the frontier. */
  private List<Slice> listSlices(CutInfo cut, double share) {
    ArrivalSchedule schedule = generator.getSchedule();
    long endTime = schedule.getEventTime(run.paymentCount()) + 1;
    List<Slice> slices = new ArrayList<>();
    for (int window = 0; window < pipeline.windows().size(); window++) {
      long count = run.countPaymentsUntil(cut.frontiers().get(window));
      long sliceCount = Math.max(MIN_SLICE_COUNT, (long) (count * share) / MAX_SLICE_SIZE + 1);
      for (long index = 1; index <= sliceCount; index++) {
        long end = count * index / sliceCount;
        long start = end - (long) (share * (end - count * (index - 1) / sliceCount));
        long toTime = index == sliceCount ? endTime : schedule.getEventTime(end);
        if (schedule.getEventTime(start) < toTime) {
          slices.add(new Slice(window, schedule.getEventTime(start), toTime));
        }
      }
    }
    return slices;
  }

  private void checkSlice(Slice slice, CutInfo cut) {
    Pipeline.Window window = pipeline.windows().get(slice.windowIndex());
    long frontier = cut.frontiers().get(slice.windowIndex());
    long start = run.countPaymentsUntil(slice.fromTime() - 1);
    long end = Math.max(start, run.countPaymentsUntil(Math.min(frontier, slice.toTime() - 1)));
    BitSet seen = new BitSet();
    outcomes.readOutcomes(
        new ClusterReader.ExampleQuery(window.name(), cut.cut(), slice.fromTime(), slice.toTime()),
        (requestId, eventTime, outcome) -> {
          long sequence = generator.findSequence(requestId);
          if (sequence < 0 || sequence >= run.paymentCount()) {
            report.expect(
                Check.NO_PHANTOM_DATA,
                options.allowsOtherClients(),
                () -> requestId + " has an example, but was never sent");
          } else if (report.expect(
              Check.ONE_EXAMPLE_PER_WINDOW,
              sequence >= start && sequence < end && !seen.get((int) (sequence - start)),
              () -> requestId + " has a duplicate or premature example in " + window.name())) {
            seen.set((int) (sequence - start));
            checkOutcome(generator.getPayment(sequence), window, eventTime, outcome);
          }
        });
    seen.set(0, Math.clamp(countExpiredPayments() - start, 0, (int) (end - start)));
    report.expect(
        Check.NO_LOST_RECORD,
        seen.cardinality() == end - start,
        () ->
            "window %s lacks %d examples after %s, such as %s"
                .formatted(
                    window.name(),
                    end - start - seen.cardinality(),
                    formatTime(slice.fromTime()),
                    generator.getRequestId(start + seen.nextClearBit(0))));
  }

  private void checkOutcome(
      Payment payment, Pipeline.Window window, long eventTime, Outcome outcome) {
    Outcome expected = run.getExpectedOutcome(payment, window);
    report.expect(
        Check.LABELS,
        outcome.equals(expected) && eventTime == payment.eventTime(),
        () ->
            "%s at %s has %s in %s, expected %s"
                .formatted(
                    payment.getRequestId(),
                    formatTime(eventTime),
                    outcome,
                    window.name(),
                    expected));
  }

  private void checkManifestCounts(List<ModelManifest> manifests) {
    if (options.allowsOtherClients()
        || manifests.isEmpty()
        || manifests.getLast().cut() < run.completeCut()) {
      report.addNote("the manifests' counts were skipped: none covers exactly this run");
      return;
    }
    ModelManifest manifest = manifests.getLast();
    for (int index = 0; index < pipeline.windows().size(); index++) {
      Pipeline.Window window = pipeline.windows().get(index);
      long exampleCount = run.countPaymentsUntil(manifest.windows().get(index).frontier());
      long positiveCount =
          LongStream.range(0, exampleCount)
              .parallel()
              .map(
                  sequence ->
                      run.getExpectedOutcome(generator.getPayment(sequence), window).label())
              .sum();
      ModelAudit.checkCounts(manifest, index, exampleCount, positiveCount, report);
    }
  }

  private void checkReplies(ModelAudit models) {
    for (GeneratedRun.SampledReply sample : run.replySample()) {
      Payment payment = generator.getPayment(sample.sequence());
      models.checkVersion(
          payment.getRequestId(),
          payment.eventTime(),
          sample.reply().modelVersion(),
          sample.sendTime());
    }
    models.checkRescoring(
        ModelAudit.sampleEvenly(run.replySample(), LOOKUP_SAMPLE_SIZE).parallelStream()
            .flatMap(sample -> checkRecord(sample).stream())
            .toList());
  }

  /** Looks one payment up, and returns its records. */
  private List<ServedRecord> checkRecord(GeneratedRun.SampledReply sample) {
    Payment payment = generator.getPayment(sample.sequence());
    ScoreRequest request = generator.toScoreRequest(payment);
    Prediction stored = reader.getPrediction(request.requestId());
    if (stored.records().isEmpty() && sample.sequence() < countExpiredPayments()) {
      return List.of();
    }
    report.expect(
        Check.NO_LOST_RECORD,
        stored.records().stream().anyMatch(record -> record.reply().equals(sample.reply())),
        () -> request.requestId() + ": no stored record has the acknowledged " + sample.reply());
    report.expect(
        Check.FEATURES_AS_SERVED,
        stored.records().stream()
                .allMatch(record -> request.equals(record.request().withAttempt(0)))
            && stored.examples().stream().allMatch(e -> stored.records().contains(e.record())),
        () -> request.requestId() + ": the stored features differ from those that were sent");
    report.expect(
        Check.FEATURES_AS_SERVED,
        stored.examples().stream().allMatch(e -> e.record().reply().equals(sample.reply())),
        () -> request.requestId() + ": an example does not carry the reply " + sample.reply());
    List<SourcedLabel> labels = run.getDeliveredLabels(payment);
    report.expect(
        Check.NO_LOST_LABEL,
        stored.labels().containsAll(labels),
        () -> request.requestId() + " has labels " + stored.labels() + ", expected " + labels);
    return stored.records();
  }
}
