"""Asks clients to write through other nodes, while this one leads a wide cluster under load.

Every operation waits for the leader several times, so whatever delays its machine delays them all. It is only a hint:
the front serves whoever stays, and closes no connection. See `journal/sparing-the-leader.md`.
"""

import random
from math import inf

from hedgerow.api.hosts import BUSY_HEADER
from hedgerow.cluster.journal import JournalRefs
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.settings.setup import serving

WIDE_NODES = 7
"""A cluster with fewer serving nodes needs the fronts of all of them."""
SETTLING_SECONDS = 3.0
"""A new leader keeps its writers for one to two times this long, so that they do not dial during the failover."""
_LINE = BUSY_HEADER + b": 1\r\n"


class BusyHint:
    def __init__(self, live: LiveMap, refs: JournalRefs) -> None:
        self._live, self._refs = live, refs
        self._is_wide = live.derived(lambda _: len(serving(live.active())) >= WIDE_NODES)
        self._settling_seconds = SETTLING_SECONDS * random.uniform(1, 2)
        self._followed_at = -inf
        """When this front last answered while another node led."""

    def header(self, now: float) -> bytes:
        """For the answer to an operation. The leader keeps a beat only under load."""
        if not (leader := self._refs.leader) or leader.id != self._live.me.id:
            self._followed_at = now
        has_settled = now - self._followed_at > self._settling_seconds
        return _LINE if has_settled and self._refs.rounds.has_beat and self._is_wide() else b""
