"""Checks of a history and a snapshot. Each takes `Evidence` and yields one message per violation."""

from collections.abc import Callable, Iterator

from checks.verify import cuts, examples, models, writes
from checks.verify.evidence import Evidence

CHECKS: dict[str, Callable[[Evidence], Iterator[str]]] = {
    "replies": writes.check_replies,
    "records-durable": writes.check_records_durable,
    "records-authentic": writes.check_records_authentic,
    "labels-durable": writes.check_labels_durable,
    "labels-authentic": writes.check_labels_authentic,
    "batches-atomic": writes.check_batches_atomic,
    "held-count": examples.check_held_count,
    "lookups-current": writes.check_lookups_current,
    "cuts-immutable": cuts.check_cuts_immutable,
    "reads-monotonic": cuts.check_reads_monotonic,
    "clock": cuts.check_clock,
    "watermarks": cuts.check_watermarks,
    "frontiers": cuts.check_frontiers,
    "flush-frontiers": cuts.check_flush_frontiers,
    "attempts": examples.check_attempts,
    "emission": examples.check_emission,
    "revisions": examples.check_revisions,
    "served-features": examples.check_served_features,
    "example-labels": examples.check_example_labels,
    "example-reads": examples.check_example_reads,
    "manifests": models.check_manifests,
    "manifest-counts": models.check_manifest_counts,
    "version-choice": models.check_version_choice,
    "retries": models.check_retries,
    "scores-reproducible": models.check_scores_reproducible,
}
