package labeljoin.control.completeness;

import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.SourceProgress;
import labeljoin.core.join.JoinReader;
import labeljoin.core.storage.Archive;

/**
 * Chooses the frontiers of each cut (rule 8 of docs/semantics.md). An instance lives for one term,
 * on its loop.
 */
public interface FrontierPlanner {
  /** The frontiers of a cut and their completeness, by window index, as in {@link CutSummary}. */
  record Plan(long[] frontiers, double[] completeness) {}

  /** Creates the planner of a term. It must be usable at once, since cuts do not wait for it. */
  static FrontierPlanner create(ControllerTerm term, JoinReader joinReader, Archive archive) {
    PipelineConfig config = term.getConfig();
    DeliveryHistory history = new DeliveryHistory(config);
    DeliveryPlanner planner = new DeliveryPlanner(config, history);
    new HistoryTracker(term, joinReader, archive, history, planner::isLagging).start();
    return planner;
  }

  /** Makes the next plans follow a later version of the configuration. */
  void setConfig(PipelineConfig config);

  /**
   * Plans the cut after {@code previous}. No frontier may move back. The caller may discard a plan.
   *
   * @param time the new cut's time
   * @param watermarks the new cut's watermarks by feed index; none is after {@code time}
   * @param exact whether a flush waits for the cut, so that frontiers must advance as far as they
   *     can, however small the step
   */
  Plan planFrontiers(
      CutSummary previous, long time, long[] watermarks, SourceProgress progress, boolean exact);
}
