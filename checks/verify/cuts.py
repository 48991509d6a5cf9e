"""Rules 1, 7 and 8: cuts, watermarks and frontiers."""

import itertools
import math
from collections.abc import Iterator

from checks.config import Config
from checks.history import Cut
from checks.values import parse_duration
from checks.verify.evidence import Evidence, StepFunction


def check_cuts_immutable(evidence: Evidence) -> Iterator[str]:
    for read in evidence.history.cut_reads:
        final = evidence.snapshot.cuts.get(read.cut.number)
        if final is not None and final != read.cut:
            yield f"{read.url} served {read.cut}, and later it was {final}"


def check_reads_monotonic(evidence: Evidence) -> Iterator[str]:
    for read in evidence.history.cut_reads:
        seen_cut = evidence.seen_cuts.get_maximum(read.start)
        if read.cut.number < seen_cut:
            yield f"{read.url} served cut {read.cut.number} as the newest after cut {seen_cut} was seen"


def check_clock(evidence: Evidence) -> Iterator[str]:
    """`now` is `origin` plus `speed` times the wall time, across restarts, and no scorer's reading goes back."""
    history = evidence.history
    readings = [(read, read.now) for read in history.cut_reads if read.now is not None]
    for read, now in readings:
        earliest, latest = history.clock.get_earliest(read.start), history.clock.get_latest(read.end)
        if not earliest <= now <= latest:
            yield f"{read.url} served the time {now}, expected {earliest} to {latest}"
    for url in {read.url for read, _ in readings}:
        highest = StepFunction(((read.end, now) for read, now in readings if read.url == url), -math.inf)
        for read, now in readings:
            if read.url == url and now < highest.get_maximum(read.start):
                yield f"{url} served the time {now} after {highest.get_maximum(read.start)}"


def check_watermarks(evidence: Evidence) -> Iterator[str]:
    """A watermark was sent, is not ahead of the clock, never falls, and is in the cut of the next flush."""
    history = evidence.history
    for earlier, later in itertools.pairwise(evidence.snapshot.cuts.values()):
        for feed, watermark in later.watermarks.items():
            if is_before(watermark, earlier.watermarks[feed]):
                yield f"the watermark of {feed} fell in cut {later.number}"
    for feed in evidence.config.list_feeds():
        acknowledged = StepFunction(
            (
                (call.end, min(call.watermark, history.clock.get_earliest(call.start)))
                for call in history.label_calls
                if call.feed == feed and call.watermark is not None and call.status == 200
            ),
            -math.inf,
        )
        for read in history.cut_reads:
            watermark = read.cut.watermarks[feed]
            if read.is_flush and is_before(watermark, acknowledged.get_maximum(read.start)):
                yield f"the flushed cut {read.cut.number} lacks an acknowledged watermark of {feed}"
            if watermark is not None and evidence.get_watermark_send_time(feed, watermark) > read.end:
                yield f"cut {read.cut.number} has a watermark of {feed} that no client had sent"
            if watermark is not None and watermark > history.clock.get_latest(read.end):
                yield f"cut {read.cut.number} has a watermark of {feed} that is ahead of the clock"


def check_frontiers(evidence: Evidence) -> Iterator[str]:
    config, cuts = evidence.config, evidence.snapshot.cuts.values()
    fraud_count = sum(label.value == "fraud" for label in evidence.label_calls)
    # No estimate can show that a share is below 1 - threshold from fewer events than its inverse.
    has_history = fraud_count * (1 - config.threshold) >= 1
    for earlier, later in itertools.pairwise(cuts):
        if is_before(later.time, earlier.time):
            yield f"the time fell from cut {earlier.number} to cut {later.number}"
        for window in config.windows:
            if is_before(later.frontiers[window], earlier.frontiers[window]):
                yield f"the frontier of {window} moved back in cut {later.number}"
    for cut, window in itertools.product(cuts, config.windows):
        if (frontier := cut.frontiers[window]) is None:
            continue
        if is_before(cut.time, frontier + parse_duration(window)):
            yield f"the frontier of {window} plus its length is after the time of cut {cut.number}"
        if not config.threshold <= (cut.completeness[window] or 0) <= 1:
            yield f"the completeness of {window} is {cut.completeness[window]} in cut {cut.number}"
        if not has_history and config.list_feeds(window) and frontier > get_watermark_bound(config, cut, window):
            yield f"without history, the frontier of {window} passed a watermark in cut {cut.number}"
    for read in evidence.history.cut_reads:
        if read.cut.time is not None and read.cut.time > evidence.history.clock.get_latest(read.end):
            yield f"the time of cut {read.cut.number} is ahead of the clock"


def check_flush_frontiers(evidence: Evidence) -> Iterator[str]:
    config = evidence.config
    for read, window in itertools.product(evidence.history.cut_reads, config.windows):
        expected = get_watermark_bound(config, read.cut, window) - parse_duration(config.interval)
        if read.is_flush and is_before(read.cut.frontiers[window], expected):
            yield f"the frontier of {window} is before {expected} in the flushed {read.cut}"


def get_watermark_bound(config: Config, cut: Cut, window: str) -> float:
    """Returns the lowest watermark that counts, less the window's length; minus infinity if one is null."""
    watermarks = [cut.watermarks[feed] for feed in config.list_feeds(window)]
    lowest = min((-math.inf if watermark is None else watermark for watermark in watermarks), default=-math.inf)
    return lowest - parse_duration(window)


def is_before(first: float | None, second: float | None) -> bool:
    """Compares two times, where None is before every time."""
    return (-math.inf if first is None else first) < (-math.inf if second is None else second)
