package labeljoin.learning.trainer;

import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.record.Schema;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.declaration.Resolution;
import labeljoin.learning.gate.Verdict;
import labeljoin.learning.learner.RecentPayments;
import labeljoin.learning.learner.RoundResult;
import labeljoin.learning.trainer.feed.FeedMonitor;
import labeljoin.learning.trainer.protocol.Statements;
import labeljoin.learning.trainer.protocol.TrainingRound;
import org.jspecify.annotations.Nullable;

/** Runs rounds through the feed monitor, the learner and the gate, without a cluster. */
public final class TrainerDriver {
  /**
   * The result of a round.
   *
   * @param refusalReason null if the verdict's candidate is published
   */
  public record Result(RoundResult learned, Verdict verdict, @Nullable String refusalReason) {}

  private final TrainingState state;
  private final FeedMonitor monitor;
  private RecentPayments recentPayments = RecentPayments.EMPTY;
  private Statements statements = Statements.NONE;
  private long acceptedCut;

  public TrainerDriver(PipelineConfig config) {
    state = TrainingState.createInitial(config);
    monitor = new FeedMonitor(config, new FeedMonitor.State());
  }

  /** Makes the next round follow a later version. */
  public void setConfig(PipelineConfig config) {
    state.setConfig(config);
    monitor.setConfig(config);
  }

  public RecentPayments getRecentPayments() {
    return recentPayments;
  }

  public void setDeclarations(Declarations declarations) {
    statements = statements.withDeclarations(declarations);
  }

  /** Does what {@code models resume} does before the next round. */
  public void addResolution(Resolution resolution) {
    acceptedCut = Math.max(acceptedCut + 1, state.getTotals().cut());
    statements = statements.addResolution(acceptedCut, resolution);
  }

  /** Runs the round up to {@code cut}. {@code readChanges} takes the sample shift. */
  public Result runRound(
      CutSummary cut,
      Schema schema,
      JoinActivity activity,
      IntFunction<List<TrainingChange>> readChanges) {
    monitor.setCalendars(statements.declarations().calendars());
    monitor.observe(cut, activity, acceptedCut);
    state.train(cut, readChanges.apply(state.beginRound(cut, schema, activity)), schema);
    TrainingState.Result result =
        state.finishRound(
            state.addStatements(
                TrainingRound.create(
                    cut.number(), cut.number() - 1, cut, schema, acceptedCut, false),
                statements),
            schema);
    recentPayments = result.payments();
    monitor.acceptIdleSources(result.verdict().idleSourceIndexes());
    monitor.setAdditiveSources(result.verdict().additiveSourceIndexes());
    return new Result(
        result.learned(),
        result.verdict(),
        Stream.of(
                monitor.findHoldReason(),
                result.verdict().holdReason(),
                result.learned().refusalReason())
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null));
  }
}
