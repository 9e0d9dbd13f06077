"""Replaces this zone's member with a new, empty one, while the others have a quorum.

The floor: with n zones there are never fewer than n - 1 voters, so every quorum is a majority of the zones.
A lock alone cannot hold it, since a supervisor may pause between taking the lock and removing a member. So
the lock, the "turn", also lists the members that its holder may remove, and whoever takes it over counts
those as gone and removes them first. Member ids are never reused, so a late removal is harmless.

The new member copies the leader's database, with any damage. So it stays a learner on the trial port until it
equals members that are known to be sound, and the old member is removed only once there are such members.
"""

import asyncio
import contextlib
from time import monotonic
from typing import NamedTuple

import msgspec

from hedgerow.cluster.config import Node, majority
from hedgerow.cluster.supervisor import wal
from hedgerow.cluster.supervisor.admission import Admission
from hedgerow.cluster.supervisor.agreement import Comparer, describe
from hedgerow.cluster.supervisor.etcd import Connections, Etcd, peer_url
from hedgerow.cluster.supervisor.folder import Folder
from hedgerow.cluster.supervisor.protocol import Disputed, Waiting
from hedgerow.errors import Unavailable
from hedgerow.storage.etcd_channel import Message, messages

_TURN_KEY = "turn"
_ABANDONED_S = 3.0
_HEARTBEAT_S = 0.25
_POLL_S = 0.05


class _Turn(msgspec.Struct):
    zone: str | None = None
    doomed: frozenset[int] = frozenset()


FREE_TURN = {_TURN_KEY: msgspec.json.encode(_Turn())}


class _Member(NamedTuple):
    id: int
    peer_urls: list[str]
    name: str
    learner: bool


class _Plan(NamedTuple):
    voters: list[_Member]
    doomed: frozenset[int]
    blocked: bool
    """Whether removing my old member would break the floor."""


class Rejoin:
    """One attempt, first through the member `via`. After any failure, a new attempt starts from the top."""

    def __init__(self, me: Node, members: list[Node], via: Node, etcds: Connections, folder: Folder) -> None:
        self._me = me
        self._nodes = members
        self._via = via
        self._etcds = etcds
        self._folder = folder
        self._revision = 0

    async def run(self, etcd: Etcd) -> None:
        status = await self._call(messages.StatusRequest(), repeatable=True)
        try:
            self._folder.check_room(status.dbSize)
            self._folder.mark_joined()
        except OSError as error:
            raise Waiting(f"a disk with room for the refs in {self._me.data}: {error.strerror}") from None
        await self._make_way()
        added = await self._call(messages.MemberAddRequest(peerURLs=[peer_url(self._me)], isLearner=True))
        joined = asyncio.create_task(self._join(etcd, added.header.cluster_id, _listed(added)))
        try:
            while not (await asyncio.wait([joined], timeout=_HEARTBEAT_S))[0]:
                await self._write_turn(_Turn(self._me.zone))
        finally:
            joined.cancel()
            await asyncio.wait([joined])
        joined.result()
        with contextlib.suppress(Unavailable):
            await self._write_turn(_Turn())

    async def _make_way(self) -> None:
        """Take the turn, and remove my old member and whatever an abandoned turn left."""
        plan = await self._plan()
        if plan.doomed or not plan.blocked:
            witnesses = await self._choose_witnesses(plan.voters)
            plan = await self._plan()
            await self._write_turn(_Turn(self._me.zone, plan.doomed))
            await self._confirm_turn(witnesses)
            for member_id in plan.doomed:
                await self._call(messages.MemberRemoveRequest(ID=member_id))
            if plan.blocked:
                await self._write_turn(_Turn())
        if plan.blocked:
            absent = sorted({node.zone for node in self._nodes} - {member.name for member in plan.voters})
            raise Waiting(f"the member of {', '.join(absent)} to finish rejoining; start or replace its node")

    async def _plan(self) -> _Plan:
        turn = await self._await_turn()
        # Reading the turn was linearizable, so this member's list is at least as new as the turn.
        members = await self._members()
        leftovers = frozenset(each.id for each in members if each.learner or each.id in turn.doomed)
        voters = [member for member in members if member.id not in leftovers]
        mine = {member.id for member in voters if self._is_mine(member)}
        blocked = bool(mine) and len(voters) - len(mine) < len(self._nodes) - 1
        return _Plan(voters, leftovers if blocked else leftovers | mine, blocked)

    async def _choose_witnesses(self, voters: list[_Member]) -> set[Node]:
        """Find the sound members while my old one still exists, and go on through one of them."""
        groups, witnesses = await self._admission(voters).compare()
        if not witnesses:
            raise Disputed(describe(groups), await self._can_testify(voters))
        await Comparer(self._etcds, self._me.zone).lead_from(witnesses, set[Node]().union(*groups))
        if self._via not in witnesses:
            self._via = next(iter(witnesses))
        return witnesses

    async def _can_testify(self, voters: list[_Member]) -> bool:
        """Whether a cold start could start my old member, and count it as a witness."""
        if self._folder.is_copy():
            return False
        try:
            old = await asyncio.to_thread(wal.read_log, self._folder.etcd)
        except wal.Damaged:
            return False
        return old is not None and any(member.id == old.member_id for member in voters)

    def _admission(self, voters: list[_Member]) -> Admission:
        zones = {member.name for member in voters}
        others = [node for node in self._nodes if node != self._me and node.zone in zones]
        return Admission(self._me, others, majority(voters), self._etcds)

    async def _confirm_turn(self, witnesses: set[Node]) -> None:
        """A member that was damaged a moment ago could grant a turn that the others refuse."""
        for node in list(witnesses - {self._via})[:1]:
            [entry] = await self._etcds.to(node).get(_TURN_KEY)
            held = entry and msgspec.json.decode(entry.value, type=_Turn).zone == self._me.zone
            if not (entry and held and entry.revision == self._revision):
                raise Unavailable(f"{node.name} does not confirm the turn to rejoin")

    async def _join(self, etcd: Etcd, cluster_id: int, members: list[_Member]) -> None:
        [mine] = [member for member in members if self._is_mine(member)]
        self._folder.blank_etcd(wal.Identity(mine.id, cluster_id))
        await self._admission([member for member in members if not member.learner]).run(etcd, self._folder)
        while not await self._promote(mine.id):
            if not etcd.running:
                raise Unavailable("the new member stopped")
            await asyncio.sleep(_POLL_S)

    async def _await_turn(self) -> _Turn:
        """Wait until the turn is free, or its holder has stopped rewriting it."""
        changed_at = monotonic()
        while True:
            [entry] = await self._etcds.to(self._via).get(_TURN_KEY)
            if entry is None:
                return _Turn()
            if entry.revision != self._revision:
                self._revision, changed_at = entry.revision, monotonic()
            turn = msgspec.json.decode(entry.value, type=_Turn)
            if turn.zone in (None, self._me.zone) or monotonic() - changed_at > _ABANDONED_S:
                return turn
            await asyncio.sleep(_POLL_S)

    async def _write_turn(self, turn: _Turn) -> None:
        revision = await self._etcds.to(self._via).commit(
            {_TURN_KEY: self._revision}, {_TURN_KEY: msgspec.json.encode(turn)}
        )
        if revision is None:
            raise Unavailable("another zone took the turn to rejoin")
        self._revision = revision

    async def _promote(self, member_id: int) -> bool:
        # The leader refuses until it has seen the learner keep up. The list shows what came of it.
        with contextlib.suppress(Unavailable):
            await self._call(messages.MemberPromoteRequest(ID=member_id))
        return any(member.id == member_id and not member.learner for member in await self._members())

    async def _members(self) -> list[_Member]:
        return _listed(await self._call(messages.MemberListRequest(), repeatable=True))

    async def _call(self, request: Message, repeatable: bool = False) -> Message:
        return await self._etcds.to(self._via).gateway.call(request, repeatable=repeatable)

    def _is_mine(self, member: _Member) -> bool:
        return member.name == self._me.zone or peer_url(self._me) in member.peer_urls


def _listed(reply: Message) -> list[_Member]:
    return [_Member(each.ID, list(each.peerURLs), each.name, each.isLearner) for each in reply.members]
