"""What can show a member that its disk is from before the voters changed, so that it starts no stale store.

Its journal cannot: the founder of a cluster that grew from one machine would find that it is the only voter.
"""

import asyncio
import logging
from pathlib import Path
from typing import NoReturn

import msgspec

from hedgerow.cluster.journal.consensus.member import Member
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.settings.config import Cluster
from hedgerow.cluster.settings.secrets import write_private

_LISTENING_TICKS = 10
"""Later voters get this long to reach a member that starts."""

logger = logging.getLogger(__name__)


class Hindsight:
    def __init__(self, cluster: Cluster, member: Member, live: LiveMap) -> None:
        self._member, self._replica = member, member.replica
        self._live = live
        self._note = Path(cluster.secrets, "voters-term")
        """A file with the map's `origin` and `voters_term`. It lies among the secrets, which are seldom restored with
        the data."""
        known = _last_map(member)
        has_served = self._replica.chain.tail.term > 0
        self._noted = self._read_note(known.origin if known else "") if has_served else 0
        self._strangers = [it for it in cluster.nodes if it.serial]
        """The nodes that were added to the cluster file, and that this journal lacks. The file gets such an entry only
        once a map with it is committed."""
        if has_served:
            self._replica.listening_ticks = _LISTENING_TICKS
        self.tick()

    def tick(self) -> None:
        # Nodes pass the map on to each other.
        self._replica.kinship.voters_term = max(self._noted, self._live.map.voters_term)
        if self._strangers and (known := _last_map(self._member)):
            self._strangers = [it for it in self._strangers if not known.machine(it.id)]
        if self._strangers:
            self._replica.listening_ticks = _LISTENING_TICKS

    def waiting_for(self) -> str | None:
        if not self._strangers:
            return None
        return f"a later journal than this, which is from before {self._strangers[0].name} was added"

    async def keep_note(self) -> NoReturn:
        while True:
            map = self._live.map
            try:
                await asyncio.to_thread(self._raise_note, map)
            except OSError as error:
                logger.warning(
                    "cannot write %s, which would tell of an old disk: %s", self._note, error.strerror
                )
            while self._live.map.voters_term == map.voters_term:
                await self._live.newer(self._live.map.version)

    def _raise_note(self, map: Map) -> None:
        """Write the map's term to the note, but never lower it: the nodes on one machine share the note."""
        if map.voters_term > self._read_note(map.origin):
            write_private(self._note, msgspec.json.encode((map.origin, map.voters_term)))

    def _read_note(self, origin: str) -> int:
        """The noted term, if it is of this origin, or else 0. A journal of 0.6.0 has no origin, and is older than any
        note."""
        try:
            its, term = msgspec.json.decode(self._note.read_bytes(), type=tuple[str, int])
        except (OSError, msgspec.DecodeError):
            return 0
        return term if origin in ("", its) else 0


def _last_map(member: Member) -> Map | None:
    stored = member.map_at(member.replica.chain.tail)
    return Map.decode(stored) if stored else None
