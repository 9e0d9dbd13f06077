"""Measuring the time that a member of the journal loses: to its machine, and to work that blocks its loop."""

import asyncio
import logging
from collections.abc import Collection
from math import exp
from time import monotonic, process_time

import psutil

from hedgerow.api.timeouts import ELECTION_SECONDS
from hedgerow.cluster.journal.protocol import Status

logger = logging.getLogger(__name__)


# ------------------------------------------------------------------------------------------------------------
# The share of its time that a member loses to its machine: to a host, a quota, or other programs.
#
# Every operation passes the leader and the queues beside it, so a leader that is starved resigns for one that is not.

LEAST_SHARE = 0.2
"""A member that loses less is not starved."""
_GRAVE_SHARE = 0.5
_CALM_SECONDS = {_GRAVE_SHARE: 1.0, 0.33: 5.0, 0.0: 60.0}
"""By the least share that a leader loses."""
_MEMORY_SECONDS = 1.5
_ACUTE_SHARE, _ACUTE_MEMORY_SECONDS = 0.65, 0.3
"""A loss of this share counts after so short a time. Every second of it leaves a second's backlog."""
_LONGEST_LOSS_SECONDS = 0.1
"""One stall counts for no more, since it is over by the time that it is seen."""
_JITTER_SECONDS = 0.01
"""A merely busy machine makes a timer this late. A later one met a stall, which began before the timer was due."""
_STEAL_SECONDS = 5.0


class Starvation:
    def __init__(self) -> None:
        self._late = self._lately = self._stolen = self._untimed_seconds = 0.0
        self._times = psutil.cpu_times()

    @property
    def share(self) -> float:
        return max(self._late, self._stolen, self._lately if self._lately >= _ACUTE_SHARE else 0)

    def note(self, seconds: float, due_seconds: float, idle_seconds: float = 0) -> None:
        """A timer fired after `seconds`. Its own wait and the process's work account for `due_seconds`.

        The process did no work for `idle_seconds` of those, in which a stall may have begun unseen.
        """
        late = min(max(seconds - due_seconds, 0), _LONGEST_LOSS_SECONDS)
        span, lost = due_seconds + late, late + min(max(late - _JITTER_SECONDS, 0), idle_seconds)
        self._late += (1 - exp(-span / _MEMORY_SECONDS)) * (lost / span - self._late)
        self._lately += (1 - exp(-span / _ACUTE_MEMORY_SECONDS)) * (lost / span - self._lately)
        self._untimed_seconds += seconds
        if self._untimed_seconds > _STEAL_SECONDS:  # A host steals in slices too short to make a timer late.
            before, self._times, self._untimed_seconds = self._times, psutil.cpu_times(), 0.0
            self._stolen = (self._times.steal - before.steal) / max(sum(self._times) - sum(before), 1)


def calm_seconds(share: float) -> float:
    """How long after an election a leader stays all the same. Busy virtual machines often lose a fifth."""
    return next(seconds for least, seconds in _CALM_SECONDS.items() if share >= least)


def should_resign(own_share: float, others: Collection[Status], majority: int) -> bool:
    """Whether the others can elect a leader among themselves, and one of them loses far less.

    The lead brings work with it. Where all are short of time, that alone makes a leader lose twice what others do.
    """
    shares = [status.starved_share for status in others if status.state == "following"]
    most = own_share / (2 if own_share >= _GRAVE_SHARE else 4)
    return own_share > LEAST_SHARE and len(shares) >= majority and min(shares) < most


# ------------------------------------------------------------------------------------------------------------
# Measures how long the journal's loop is held. While it is, no call is answered and no heartbeat leaves.

MOST_SECONDS = ELECTION_SECONDS / 3
"""A longer hold is a fault in hedgerow, and is logged."""
_LOOK_SECONDS = 0.025


class Holds:
    """It counts the process's CPU time between two looks, so a pause or a busy machine is no hold."""

    def __init__(self) -> None:
        self.longest_seconds = 0.0
        """A loop that is merely busy shows `_LOOK_SECONDS`."""
        self.starvation = Starvation()
        self._at, self._used = monotonic(), process_time()
        self._look()

    def _look(self) -> None:
        at, used = monotonic(), process_time()
        held = min(at - self._at, used - self._used)
        due = max(_LOOK_SECONDS, worked := used - self._used)
        self.starvation.note(at - self._at, due, due - worked)
        self._at, self._used, self.longest_seconds = at, used, max(self.longest_seconds, held)
        if held >= MOST_SECONDS:
            logger.warning("the journal's loop was held for %.2f s", held)
        asyncio.get_running_loop().call_later(_LOOK_SECONDS, self._look)
