"""How fast merges must stay in an upheaval. It lasts long, and for most of that time at most one node is hurt."""

import math
from collections.abc import Iterable, Iterator, Sequence

from faults.nemesis import RESTART, Episode, Fault
from faults.record import Call
from faults.upheavals import CALM, CHANGES, EVERY_KIND

RECOVERY_S = 10.0
"""The manual's wait once all the holders of a share of the index have failed. A fault counts for this much longer."""
AMID = "three nodes hit in an upheaval"
FEW = "several faults in an upheaval"
HOLDERS = 3
P99_LIMIT_S = 1.0


def _faults_in(episodes: Iterable[Episode], start: float, end: float) -> list[Fault]:
    return [
        fault
        for episode in episodes
        for fault in episode.faults
        if fault.kind not in CHANGES
        and fault.start < end
        and start < (fault.lifted or episode.end) + RECOVERY_S
    ]


def sorted_gaps(
    episodes: Sequence[Episode], gaps: Iterable[tuple[float, float]]
) -> Iterator[tuple[str, float, float]]:
    """Each with the kind that answers for it, or "" if its episode does. Amid faults, each new one starts the clock."""
    upheavals = [episode for episode in episodes if episode.name in EVERY_KIND]
    for start, end in gaps:
        faults = _faults_in(upheavals, start, end)
        if any(fault.kind == RESTART for fault in faults):
            yield RESTART, start, end
        elif len(faults) > 1:
            cuts = sorted(fault.start for fault in faults if fault.start > start)
            kind = AMID if len({fault.node for fault in faults}) >= HOLDERS else FEW
            yield from ((kind, *span) for span in zip([start, *cuts], [*cuts, end], strict=True))
        else:
            yield "", start, end


def merge_p99(episodes: Sequence[Episode], calls: Iterable[Call]) -> list[float]:
    """Of the cycles' merges during changes of machines, with no fault near. A calm change must have some."""
    changes = [fault for episode in episodes for fault in episode.faults if fault.kind in CHANGES]
    seconds = sorted(
        call.end - call.start
        for call in calls
        if call.is_cycles_merge
        and any(change.start < call.start < change.lifted for change in changes)
        and not _faults_in(episodes, call.start, call.end)
    )
    if not seconds and any(episode.name == CALM for episode in episodes):
        return [math.inf]
    return seconds[math.ceil(0.99 * len(seconds)) - 1 :][:1]
