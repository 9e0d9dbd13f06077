"""Measures how long the journal's loop is held. While it is, no call is answered and no heartbeat leaves."""

import asyncio
import logging
from time import monotonic, process_time

from hedgerow.api.timeouts import ELECTION_SECONDS
from hedgerow.cluster.journal.starvation import Starvation

MOST_SECONDS = ELECTION_SECONDS / 3
"""A longer hold is a fault in hedgerow, and is logged."""
_LOOK_SECONDS = 0.025

logger = logging.getLogger(__name__)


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
