"""Ties the voters to the cluster's map, and tells a member whose disk is from before they changed."""

import asyncio
import logging
from pathlib import Path
from time import monotonic
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from hedgerow.cluster.journal.consensus.key_map import Row
from hedgerow.cluster.journal.consensus.member import Member
from hedgerow.cluster.journal.consensus.voters import Goal
from hedgerow.cluster.journal.protocol import Lead, Voting
from hedgerow.cluster.map.changes import renewed, with_voters
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.settings.config import Cluster
from hedgerow.cluster.settings.secrets import write_private
from hedgerow.storage.refs import MAP

logger = logging.getLogger(__name__)


# ------------------------------------------------------------------------------------------------------------
# Ties the voters to the cluster's map, which says who is wanted, and is told who is in force.

_READY_SECONDS = 1.0
"""A member counts as ready for this long after it was. A leader forgets that at each of its elections, which its
callers should not see."""
_HEIR_TICKS = 100
"""A machine that is to take its zone's vote gets this long to start its member."""


class Membership:
    def __init__(self, member: Member, live: LiveMap) -> None:
        self._member = member
        self._live = live
        self._row: Row | None = None
        self._map: Map | None = None
        """The map in this journal, without its cells."""
        self._ready_at: dict[str, float] = {}

    def tick(self) -> None:
        member, replica = self._member, self._member.replica
        if (row := member.table.get(MAP)) != self._row:
            self._row, self._map = row, Map.decode(row[0]) if row else None
        self._note_the_ready()
        if not (row and self._map):
            return
        # After a salvage the journal's map may be old. The nodes put theirs back only while it is the later.
        known = self._live.map
        is_old = known.origin == self._map.origin and known.age > self._map.age
        replica.goal = _goal(known if is_old else self._map)
        if member.is_serving and not is_old:
            _, voters, lineage = replica.chain.change_at(member.applied)
            if set(voters) != set(self._map.voters):
                told = with_voters(self._map, voters, lineage[-1].term)
            else:
                told = self._with_other_heirs(self._map)
            if told is not self._map:
                member.commit({MAP: row[1]}, {MAP: told.encode()}, lambda _: None)

    def voting(self) -> Voting:
        """What this member, which leads, knows of the others."""
        self._note_the_ready()
        replica, oldest = self._member.replica, monotonic() - _READY_SECONDS
        ready = frozenset(id for id, at in self._ready_at.items() if at > oldest)
        voters = frozenset(replica.chain.change_at(self._member.applied).voters)
        return Voting(voters, frozenset(replica.goal.wanted) or voters, ready)

    def lead(self, last: Lead | None) -> Lead:
        """Which journal this member leads, for a caller that had `last` from an earlier leader."""
        chain, position = self._member.replica.chain, self._member.applied
        map = Map.decode(row[0]) if (row := self._member.table.get(MAP)) else None
        return Lead(
            map.origin if map else "",
            chain.change_at(position).lineage[-1].term,
            position,
            chain.life_at(position),
            has_parted=last is not None and chain.descends_from(last.position, last.life) is False,
            machines=frozenset(it.id for it in map.machines) if map else frozenset(),
        )

    def _with_other_heirs(self, map: Map) -> Map:
        leadership = self._member.replica.leadership
        if not (leadership and (silent := leadership.silent_learners(_HEIR_TICKS))):
            return map
        passed_over = *(id for id in map.passed_over if id not in silent), *silent
        new = replace(renewed(map), passed_over=passed_over)
        return map if set(new.wanted_voters()) == set(map.wanted_voters()) else new

    def _note_the_ready(self) -> None:
        if leadership := self._member.replica.leadership:
            self._ready_at |= dict.fromkeys(leadership.ready(), monotonic())


def _goal(map: Map) -> Goal:
    return Goal(frozenset(map.wanted_voters()), {it.id: it.zone for it in map.machines})


# ------------------------------------------------------------------------------------------------------------
# Detecting that a member's disk is from before the voters changed, so that the member does not start a stale store.
#
# Its journal cannot: the founder of a cluster that grew from one machine would find that it is the only voter.

_LISTENING_TICKS = 10
"""Later voters get this long to reach a member that starts."""


class StaleDiskCheck:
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
        self._replica.ancestry.voters_term = max(self._noted, self._live.map.voters_term)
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
