package labeljoin.learning.trainer.coordinator;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.config.Times;
import labeljoin.core.model.Manifest;
import labeljoin.core.record.Policy;
import labeljoin.core.record.PolicySchedule;
import labeljoin.core.record.PolicySchedule.VersionThreshold;
import labeljoin.core.record.Threshold;
import labeljoin.learning.importer.ImportedModel;
import labeljoin.learning.learner.ThresholdFit;
import labeljoin.learning.serving.PublishedVersion;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Candidate;

/**
 * Keeps the decline rate of a version that no round replaces, as during a pin, a pause or a hold. A
 * version has one threshold, so that retries keep their decisions. So its model is published again
 * when its scores have drifted. Use it on the term's loop.
 */
final class ThresholdReviser {
  private static final long FIRST_CHECK_MILLIS = 10 * 60_000;
  private static final long MIN_CHECK_INTERVAL_WALL_MILLIS = 2000;

  private final ControllerTerm term;
  private final VersionLedger versions;
  private final DeclineThresholds thresholds;
  private final VersionPublisher publisher;
  private final BooleanSupplier mayPublish;
  private boolean isChecking;
  private long lastCheckTime = Long.MIN_VALUE;

  ThresholdReviser(
      ControllerTerm term,
      VersionLedger versions,
      DeclineThresholds thresholds,
      VersionPublisher publisher,
      BooleanSupplier mayPublish) {
    this.term = term;
    this.versions = versions;
    this.thresholds = thresholds;
    this.publisher = publisher;
    this.mayPublish = mayPublish;
  }

  /** A failed check is repeated after the interval. */
  void checkThresholdIfDue() {
    PublishedVersion newest = versions.getSchedule().getNewest();
    if (newest == null || isChecking || !mayPublish.getAsBoolean()) {
      return;
    }
    PolicySchedule.Entry entry = thresholds.getNewestEntry();
    Policy policy = entry.resolvePolicy(newest.manifest().threshold());
    long startTime =
        Math.max(lastCheckTime, Math.max(newest.getEffectiveFrom(), entry.effectiveFrom()));
    // Few payments may have had an imported model's features, so its interval starts low and
    // doubles.
    long intervalMillis =
        Math.max(
            newest.manifest().notes().containsKey(ImportedModel.FORMAT_NOTE)
                ? Math.clamp(
                    startTime - newest.manifest().getModelEffectiveFrom(),
                    FIRST_CHECK_MILLIS,
                    ThresholdFit.MAX_AGE_MILLIS)
                : ThresholdFit.MAX_AGE_MILLIS,
            term.getContext().getClusterClock().toEventDuration(MIN_CHECK_INTERVAL_WALL_MILLIS));
    long now = term.getEventTime();
    if (policy == null
        || !policy.hasDeclineRate()
        || policy.threshold() == Policy.NO_THRESHOLD
        || now - startTime < intervalMillis) {
      return;
    }
    isChecking = true;
    lastCheckTime = now;
    term.getLoop()
        .onComplete(
            thresholds
                .reviseThreshold(policy, newest.files())
                .thenCompose(
                    threshold ->
                        threshold.score() == policy.threshold()
                                || !newest.equals(versions.getSchedule().getNewest())
                                || entry.number() != thresholds.getNewestEntry().number()
                                || !mayPublish.getAsBoolean()
                            ? CompletableFuture.completedFuture(newest)
                            : publishAgain(newest, entry, threshold)),
            _ -> isChecking = false,
            _ -> isChecking = false);
  }

  private CompletableFuture<PublishedVersion> publishAgain(
      PublishedVersion version, PolicySchedule.Entry entry, Threshold threshold) {
    Manifest manifest = version.manifest();
    Map<String, String> notes = manifest.copyModelNotes();
    notes.put(Manifest.NEW_THRESHOLD_NOTE, Integer.toString(version.getNumber()));
    notes.put(
        Manifest.MODEL_EFFECTIVE_FROM_NOTE, Times.formatTime(manifest.getModelEffectiveFrom()));
    return publisher.publishWithThreshold(
        new Candidate(
            version.sourceRound(), manifest.cut(), version.files(), manifest.windows(), notes),
        new VersionThreshold(entry.number(), threshold.score()));
  }
}
