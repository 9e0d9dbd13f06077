"""Calls to an etcd cluster, with failover.

A fixed short deadline cannot tell a dead member from a busy one, and would turn load into retries. So a call
may take seconds, and a watchdog ends it early only on evidence: its member cannot serve a read while
another can, or there was an election, which drops the proposals in flight. While answers keep coming,
however slowly, the watchdog sends nothing.
"""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import compress
from typing import NamedTuple

from hedgerow.errors import Unavailable
from hedgerow.storage.etcd_channel import Channel, Message, NotConnected, messages
from hedgerow.tls import ClientTls

DEADLINE_S = 4.0
_STALL_S = 0.15
_PROBE_S = 0.5
_TICK_S = 0.05
_RETURN_S = 2.0
_MOST_CALLS = 64
_ANY_READ = messages.RangeRequest(key=b"hedgerow/", count_only=True)
_NOT_APPLIED = ("rpc not supported for learner", "too many requests")


class NoSuchRevision(Unavailable):
    """The member has not reached the revision that was asked for, or has compacted it."""


class Status(NamedTuple):
    header: Message = messages.ResponseHeader()
    leader: int = 0
    raft_index: int = 0
    raft_applied_index: int = 0
    is_learner: bool = False
    db_size: int = 0
    errors: tuple[str, ...] = ()


@dataclass(eq=False)
class _Member:
    url: str
    channel: Channel
    answered_at: float = 0.0
    calls: dict[asyncio.Timeout, tuple[float, int, set[str]]] = field(default_factory=dict)
    """The calls in flight, oldest first, with the time and Raft term at which each was sent, and its `asked`."""


class Gateway:
    """Uses the first of `urls` while it is well. It belongs to the event loop of its first call."""

    def __init__(self, urls: Sequence[str], tls: ClientTls) -> None:
        self._members = [_Member(url, Channel(url, tls)) for url in urls]
        """In the order in which they are asked. One that fails goes to the end."""
        self._preferred = self._members[0]
        self._turns = asyncio.Semaphore(_MOST_CALLS)
        self._term = 0
        self._watchdog: asyncio.Task[None] | None = None

    async def call(self, request: Message, *, repeatable: bool) -> Message:
        """Make one call. Unless `repeatable`, it is sent again only if it certainly had no effect."""
        _, answer = await self.call_another(request, set(), repeatable=repeatable)
        return answer

    async def call_another(
        self, request: Message, asked: set[str], *, repeatable: bool
    ) -> tuple[str, Message]:
        """Like `call`, and gives the URL of the member that answered too.

        Calls that share `asked` go to different members: it holds the URLs of those that have one, or answered one.
        """
        loop = asyncio.get_running_loop()
        if self._watchdog is None or self._watchdog.done():
            self._watchdog = loop.create_task(self._watch())
        deadline = loop.time() + DEADLINE_S
        failures = 0
        while len(asked) < len(self._members):
            member = self._members[0]
            try:
                async with asyncio.timeout_at(deadline) as call, self._turns:
                    member = next(each for each in self._members if each.url not in asked)
                    asked.add(member.url)
                    member.calls[call] = loop.time(), self._term, asked
                    try:
                        answer = await self._send(member, request)
                    except BaseException:
                        asked.remove(member.url)
                        raise
                    finally:
                        del member.calls[call]
                member.answered_at = loop.time()
                return member.url, answer
            except TimeoutError:
                cause, harmless = "no answer", False
            except Unavailable as error:
                cause = str(error)
                if "mvcc: required revision" in cause:
                    raise NoSuchRevision(cause) from None
                harmless = isinstance(error, NotConnected) or any(
                    refusal in cause for refusal in _NOT_APPLIED
                )
                self.distrust(member.url)
            failures += 1
            pause = 0.0 if failures < len(self._members) else min(0.02 * failures, 0.25)
            if not (repeatable or harmless) or loop.time() + pause >= deadline:
                raise Unavailable(f"the ref store at {member.url} is unavailable: {cause}")
            await asyncio.sleep(pause)
        raise Unavailable("no two members of the ref store give the same answer")

    async def status(self) -> Status | None:
        """What the member in use says of itself, or None if it does not answer promptly."""
        if (said := await self._probe(self._members[0], messages.StatusRequest())) is None:
            return None
        indexes = said.raftIndex, said.raftAppliedIndex
        return Status(said.header, said.leader, *indexes, said.isLearner, said.dbSize, tuple(said.errors))

    def distrust(self, url: str) -> None:
        """Ask this member last."""
        self._members.sort(key=lambda member: member.url == url)

    async def close(self) -> None:
        if self._watchdog:
            self._watchdog.cancel()
            await asyncio.wait([self._watchdog])
        for member in list(self._members):
            await member.channel.close()

    async def _send(self, member: _Member, request: Message) -> Message:
        answer = await member.channel.call(request)
        self._term = answer.header.raft_term or self._term
        return answer

    async def _watch(self) -> None:
        loop = asyncio.get_running_loop()
        async with asyncio.TaskGroup() as tasks:
            checks: dict[str, asyncio.Task[None]] = {}
            next_return = 0.0
            while True:
                await asyncio.sleep(_TICK_S)
                now = loop.time()
                for member in self._members:
                    if member.calls and (member.url not in checks or checks[member.url].done()):
                        sent_at, *_ = next(iter(member.calls.values()))
                        if now - sent_at > _STALL_S:
                            checks[member.url] = tasks.create_task(self._check(member, now))
                if self._members[0] is self._preferred:
                    next_return = now + _RETURN_S
                elif now > next_return:
                    next_return = now + _RETURN_S
                    tasks.create_task(self._switch([self._preferred]))

    async def _check(self, member: _Member, now: float) -> None:
        """End those of a member's calls that can no longer be expected to finish."""
        lost: list[frozenset[str]] = []
        if now - member.answered_at > _STALL_S:
            well = await self._is_well(member)
            if not well and member.answered_at < now:
                # A call gains nothing from a member that is well, if it may not ask that one.
                barred = {frozenset(asked) for *_, asked in member.calls.values()}
                switches = (self._switch([m for m in self._members if m.url not in each]) for each in barred)
                lost = list(compress(barred, await asyncio.gather(*switches)))
        if lost:
            self.distrust(member.url)
        for call, (sent_at, term, asked) in member.calls.items():
            if not term:
                member.calls[call] = sent_at, self._term, asked
            is_dropped = term and term < self._term and now - sent_at > _STALL_S
            if not call.expired() and (is_dropped or any(asked <= each for each in lost)):
                call.reschedule(now)

    async def _switch(self, candidates: list[_Member]) -> bool:
        """Use the first of `candidates` to show that it is well, if any does."""

        async def judge(member: _Member) -> _Member | None:
            return member if await self._is_well(member) else None

        probes = [asyncio.create_task(judge(member)) for member in candidates]
        try:
            for probe in asyncio.as_completed(probes):
                if member := await probe:
                    self._members.remove(member)
                    self._members.insert(0, member)
                    return True
            return False
        finally:
            for task in probes:
                task.cancel()

    async def _is_well(self, member: _Member) -> bool:
        """A member that is catching up after a pause names its leader, and yet serves nothing for seconds."""
        return await self._probe(member, _ANY_READ) is not None

    async def _probe(self, member: _Member, request: Message) -> Message | None:
        try:
            async with asyncio.timeout(_PROBE_S):
                return await self._send(member, request)
        except (TimeoutError, Unavailable):
            return None
