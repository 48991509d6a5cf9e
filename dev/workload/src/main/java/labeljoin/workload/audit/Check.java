package labeljoin.workload.audit;

/** The promises that an audit checks. */
public enum Check {
  /** Every acknowledged score has its record. */
  NO_LOST_RECORD,
  /** Every acknowledged label event is stored. */
  NO_LOST_LABEL,
  /** Nothing is stored that was never sent, or that was refused. */
  NO_PHANTOM_DATA,
  /**
   * A prediction has one example in each window whose frontier has passed it, and none in others.
   */
  ONE_EXAMPLE_PER_WINDOW,
  /** An example's label, label source and weight follow from the label events. */
  LABELS,
  /** An example carries the features, score and version of the winning attempt. */
  FEATURES_AS_SERVED,
  /** The change feed is in cut order, and has one revision for each change. */
  REVISIONS,
  /** A cut holds what was acknowledged before its flush or its watermarks, and never changes. */
  CUTS,
  /** Watermarks never move back, never pass what was sent, and show after a flush. */
  WATERMARKS,
  /** Frontiers never move back, wait for the window's end, and follow the watermarks. */
  FRONTIERS,
  /** When an example was emitted, the threshold's share of label events had arrived. */
  COMPLETENESS,
  /** Manifests are consecutive and immutable, and match their cuts and artifacts. */
  MANIFESTS,
  /** A manifest's counts are those of the examples as of its cut. */
  MANIFEST_COUNTS,
  /** A request is scored by the highest version that is effective at its event time. */
  VERSION_RULE,
  /** Each retry that one version answers gets the same score, unless its aggregates differ. */
  RETRIES,
  /** Scoring a record again with its version gives the same bits. */
  RESCORING,
  /** An aggregate counts every prediction that it must, and none that it may not. */
  AGGREGATES
}
