"""Finds out that this machine was suspended with its clocks, as a paused virtual machine is.

All that its processes keep for a time then looks fresh: the list of tokens, and the cluster's time. Nothing on the
machine can tell. So each call to a member says what that member's clock should read, and is put off if that is far out.
"""

import asyncio
import struct
import time
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from functools import partial
from math import inf
from typing import NamedTuple, NoReturn

from hedgerow.api.timeouts import JOURNAL_HEDGE_SECONDS
from hedgerow.cluster.calls.frames import Body
from hedgerow.cluster.calls.link import Declined
from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.calls.peers import Peers, ranked
from hedgerow.cluster.calls.serving import Handler, Prompt, Reply
from hedgerow.cluster.settings.config import Node, majority
from hedgerow.errors import Unavailable
from hedgerow.storage.hedging import first_answer
from hedgerow.util.tasks import Batcher, Waiting, spawn

_LEAP_SECONDS = 1.0
_LATE_SECONDS = 1.5
_POLL_SECONDS, _LOOK_SECONDS = 10.0, 0.5
_POLLED_MEMBERS = 9
"""With more members, polls are rarer in proportion. Their only job is to keep the readings from drifting."""
_MARK = b"\xc1"
"""The first byte of a call that says what the member's clock should read. No MessagePack starts with it. Alone, it is
the answer to a call that was put off."""
_HEAD = struct.Struct("<cd")
_CLOCKS = Method[None, tuple[float, float]]("journal", "clocks")


class _Leads(NamedTuple):
    """At most how far a member's two clocks were ahead of this machine's monotonic one."""

    wall: float
    monotonic: float


class _Reading(NamedTuple):
    id: str
    leads: _Leads
    seconds: float
    """How long the call took. The true leads may be less by this much."""


class SuspendDetector:
    def __init__(self, peers: Peers, on_waking: Callable[[], object]) -> None:
        self.has_slept = False
        """Once this is set, no more calls are sent, and the process must start again."""
        self._peers = peers
        self._on_waking = on_waking
        self._leads: dict[str, _Leads] = {}
        self._polling: asyncio.Task[None] | None = None
        self._polls = self._pending = 0
        self._last_run = -inf
        self._confirmations = Batcher(self._confirm)

    async def send(self, node: Node, body: bytes, call: Callable[[Body], Awaitable[bytes]]) -> bytes:
        """Make a call that runs only if this machine has not been suspended. One that was put off only for being slow
        is sent again."""
        if not self.has_slept and (leads := self._leads.get(node.id)):
            answer = await self._run(call, [_HEAD.pack(_MARK, time.monotonic() + leads.monotonic), body])
            if answer != _MARK:
                return answer
        await self._check()
        return await self._run(call, body)

    async def confirm(self) -> None:
        """Raise if this machine has slept. It is for an answer that needs no other call to a member."""
        await self._confirmations.submit(None)

    def has_run_none_since(self, moment: float) -> bool:
        """Whether every call since then was put off."""
        return not self._pending and self._last_run < moment

    async def keep_forever(self) -> NoReturn:
        while True:
            with suppress(Unavailable):
                await self._check()
            seconds = _POLL_SECONDS * max(len(self._peers.live.voters()) / _POLLED_MEMBERS, 1)
            for _ in range(round(seconds / _LOOK_SECONDS)):
                await asyncio.sleep(_LOOK_SECONDS)
                if self._can_meet_a_stranger():
                    break

    def _can_meet_a_stranger(self) -> bool:
        """Whether a member answers whose clocks were never read. It is read soon: once it is needed for a majority, a
        wrong clock of its own would pass for a suspension of ours."""
        strangers = (it for it in self._peers.live.voters() if it.id not in self._leads)
        return any(not self._peers.is_suspect(it, "journal") for it in strangers)

    async def _run(self, call: Callable[[Body], Awaitable[bytes]], body: Body) -> bytes:
        began, answer = time.monotonic(), b""
        self._pending += 1
        try:
            answer = await call(body)
        finally:
            self._pending -= 1
            if answer != _MARK:
                self._last_run = max(self._last_run, began)
        return answer

    async def _confirm(self, batch: list[Waiting[None, None]]) -> None:
        await first_answer([self._glance, self._check], JOURNAL_HEDGE_SECONDS)
        for waiting in batch:
            waiting.answer.set_result(None)

    async def _glance(self) -> None:
        """Ask the fewest members that make a majority with this machine's own."""
        voters, me = self._peers.live.voters(), self._peers.live.me
        others = self._peers.healthy_first(ranked(me.id, (it for it in voters if it != me)), "journal")
        asked = others[: majority(voters) - (me in voters)]
        readings = await asyncio.gather(*map(self._read, asked))
        if self.has_slept or not all(
            it and it.id in self._leads and not self._has_leapt(it) for it in readings
        ):
            raise Unavailable("all the members must be asked")

    async def _check(self) -> None:
        """Wait for a poll that begins after now. One that is under way may have been answered before the suspension."""
        earlier = self._polls
        while self._polls == earlier and not self.has_slept:
            if self._polling and not self._polling.done():
                await asyncio.wait([self._polling])
            else:
                self._polls, self._polling = earlier + 1, spawn(self._poll())
        assert self._polling
        await asyncio.shield(self._polling)

    async def _poll(self) -> None:
        """Read the members' clocks, and raise unless a majority show no leap.

        A few members may have been suspended too, or have had their clocks set. A member that was never read before
        cannot outvote one that was.
        """
        voters = self._peers.live.voters()
        asking = {spawn(self._read(node)): node.id for node in voters}
        known = {node.id for node in voters if node.id in self._leads}
        leaps: dict[str, bool] = {}
        waiting = set(asking)
        while waiting:
            done, waiting = await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
            leaps |= {it.id: self._has_leapt(it) for task in done if (it := task.result())}
            calm = {id for id, has_leapt in leaps.items() if not has_leapt}
            if known & (leaps.keys() - calm) or any(asking[task] in known for task in waiting):
                calm &= known
            if len(calm) >= majority(voters):
                for task in asking:
                    task.add_done_callback(self._keep)
                return
        if any(leaps.values()):
            self.has_slept = True
            self._on_waking()
            raise Declined("this machine's clocks have stood still")
        if 2 * len(leaps) < len(asking):  # Half can be a quorum.
            raise Declined("too few members of the refs answer")

    async def _read(self, node: Node) -> _Reading | None:
        asked = time.monotonic()
        try:
            wall, monotonic = await _CLOCKS.call(self._peers, node, None)
        except Unavailable:
            return None
        return _Reading(node.id, _Leads(wall - asked, monotonic - asked), time.monotonic() - asked)

    def _has_leapt(self, reading: _Reading) -> bool:
        """Whether both of a member's clocks have leapt against ours, which shows that ours stood still.

        One alone proves nothing: a wall clock can be set, and a monotonic one starts anew with its machine. A member
        that was never read has only its wall clock to show, which should be like one of the others'.
        """
        before, now = self._leads.get(reading.id), reading.leads
        if not before:
            least, most = now.wall - reading.seconds - _LEAP_SECONDS, now.wall + _LEAP_SECONDS
            return bool(self._leads) and not any(least < it.wall < most for it in self._leads.values())
        if now.wall - reading.seconds < before.wall + _LEAP_SECONDS:
            return False
        return abs(now.monotonic - reading.seconds - before.monotonic) > _LEAP_SECONDS

    def _keep(self, task: asyncio.Task[_Reading | None]) -> None:
        """Remember a reading. A slow one is imprecise, and is kept only if the member has no other."""
        if task.cancelled() or not (it := task.result()):
            return
        if it.seconds < _LATE_SECONDS - _LEAP_SECONDS or it.id not in self._leads:
            self._leads[it.id] = it.leads


def clock_handlers() -> Mapping[str, Handler]:
    async def tell(_: None) -> tuple[float, float]:
        return time.time(), time.monotonic()

    return _CLOCKS.served_by(tell)


def punctual(prompts: Mapping[str, Prompt]) -> dict[str, Prompt]:
    """Wrap handlers so that they put off a call whose sender is wrong about this member's clock. Calls that say nothing
    of it are served as usual."""

    def prompt(serve: Prompt, body: bytes, reply: Reply) -> None:
        if not body.startswith(_MARK):
            serve(body, reply)
        elif abs(_HEAD.unpack_from(body)[1] - time.monotonic()) < _LATE_SECONDS:
            serve(body[_HEAD.size :], reply)
        else:
            reply(_MARK)

    return {name: partial(prompt, serve) for name, serve in prompts.items()}
