"""The coordinators of a cluster. A run's state is in the memory of one home, which a key in the refs names.

That key is written only when a run starts, moves or ends. A home that is asked about another's run passes the
message on, and takes the run over once its owner has been silent for a while. A home that is told to stop hands
its runs to another, which then need not wait for the workers to list their leases. See `journal/rolling-restarts.md`.
"""

import asyncio
import math
import secrets
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import repeat
from time import monotonic
from weakref import WeakValueDictionary

import msgspec

from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.calls.peers import Peers, candidates
from hedgerow.cluster.calls.serving import Handler
from hedgerow.cluster.settings.config import Node
from hedgerow.enrich.protocol import LEASE_SECONDS, Job, Reply, RunInfo, Sync
from hedgerow.enrich.run import STATE_VERSION, Run, restore, save
from hedgerow.errors import Unavailable
from hedgerow.storage.refs import Refs
from hedgerow.util.tasks import Batcher, Waiting, retry, spawn

OWNER = "enrich/"
_RECHECK_SECONDS = 1.0
_TAKEOVER_SECONDS = 2.0
_SWEEP_SECONDS = 600
_CLAIM_PAUSE_SECONDS, _CLAIM_TRIES = 0.1, 20


class _Handover(msgspec.Struct, forbid_unknown_fields=True):
    job: Job
    revision: int
    """The revision of the key that names the giver as the owner."""
    state_version: int
    state: bytes


_HAND_OVER = Method[_Handover, None]("home", "enrich-hand-over")
_SYNC = Method[list[Sync], list[Reply]]("home", "enrich")
_SYNC_PASSED_ON = Method[list[Sync], list[Reply]]("home", "enrich-passed-on")
_RUNS = Method[None, list[RunInfo]]("home", "runs")


class ClusterCoordinator:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._batchers: WeakValueDictionary[Job, Batcher[Sync, Reply]] = WeakValueDictionary()

    async def sync(self, message: Sync) -> Reply:
        """A job's messages travel together, so that thousands of workers cost its home few calls."""
        return await self._batchers.setdefault(message.job, Batcher(self._send)).submit(message)

    async def _send(self, batch: list[Waiting[Sync, Reply]]) -> None:
        messages = [waiting.item for waiting in batch]
        homes = candidates(self._peers.live.active(), messages[0].job.id())
        replies = await _SYNC.first(self._peers, homes, messages)
        for waiting, reply in zip(batch, replies, strict=True):
            waiting.answer.set_result(reply)

    async def runs(self) -> list[RunInfo]:
        answers = await _RUNS.each(self._peers, nodes := list(self._peers.live.nodes.values()), None)
        return [run for node in nodes for run in answers.get(node.id, ())]


@dataclass
class _Ownership:
    """What this home knows of one job. `run` is set while the key, at `revision`, is this process's."""

    run: Run | None = None
    owner: str | None = None
    revision: int = 0
    checked: float = -math.inf
    failing: tuple[float, float] | None = None
    """When the owner first and last failed to answer."""
    given: tuple[int, Run] | None = None
    """A run that its owner has handed over, and the revision at which it owned the key."""
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)


class RunHome:
    def __init__(self, me: Node, peers: Peers, refs: Refs) -> None:
        self._me = me
        self._peers = peers
        self._refs = refs
        self._ownerships: dict[str, _Ownership] = {}
        self._is_stopping = False

    def handlers(self) -> Mapping[str, Handler]:
        return {
            **_SYNC.served_by(self._sync),
            **_SYNC_PASSED_ON.served_by(partial(self._sync, pass_on=False)),
            **_RUNS.served_by(self._runs),
            **_HAND_OVER.served_by(self._receive),
        }

    async def hand_over(self) -> None:
        """Give each run to the home that would take it over, and coordinate none from now on."""
        self._is_stopping, giving = True, []
        others = [node for node in self._peers.live.active() if node != self._me]
        for ownership in self._ownerships.values():
            if (run := ownership.run) and others:
                ownership.run, given = None, _Handover(run.job, ownership.revision, STATE_VERSION, save(run))
                giving.append(_HAND_OVER.first(self._peers, candidates(others, run.job.id()), given))
        await asyncio.gather(*giving, return_exceptions=True)

    async def _receive(self, given: _Handover) -> None:
        """Take a run that its owner hands over. The giver does not wait for the key to be claimed, since the journal's
        leader may be stopping with it."""
        self._refuse_if_stopping()
        if given.state_version != STATE_VERSION or not (run := restore(given.state)):
            raise Unavailable(f"{self._me.name} cannot read the state of that run")
        ownership = self._ownerships.setdefault(key := OWNER + given.job.id(), _Ownership())
        ownership.given, ownership.checked = (given.revision, run), -math.inf

        async def claim() -> None:
            with suppress(Unavailable):
                pauses = repeat(_CLAIM_PAUSE_SECONDS, _CLAIM_TRIES)
                await retry(partial(self._find_owner, key, ownership, given.job), pauses, Unavailable)

        spawn(claim())

    def _refuse_if_stopping(self) -> None:
        if self._is_stopping:
            raise Unavailable(f"{self._me.name} is stopping")

    async def sweep(self) -> None:
        """Forget the runs that their workers abandoned."""
        while True:
            await asyncio.sleep(_SWEEP_SECONDS)
            for key, ownership in list(self._ownerships.items()):
                await self._end_if_over(key, ownership)
                if (
                    not ownership.run
                    and not ownership.lock.locked()
                    and monotonic() - ownership.checked > _SWEEP_SECONDS
                ):
                    del self._ownerships[key]

    async def _runs(self, _: None) -> list[RunInfo]:
        runs = (ownership.run for ownership in self._ownerships.values() if ownership.run)
        return [info for run in runs if (info := run.info(monotonic()))]

    async def _sync(self, messages: list[Sync], pass_on: bool = True) -> list[Reply]:
        job = messages[0].job
        key = OWNER + job.id()
        ownership = self._ownerships.setdefault(key, _Ownership())
        await self._find_owner(key, ownership, job)
        if ownership.run:
            replies = [ownership.run.sync(message, monotonic()) for message in messages]
            await self._end_if_over(key, ownership)
            return replies
        if not pass_on or ownership.owner not in self._peers.live.nodes:
            raise Unavailable("the enrichment run is moving to another node")
        try:
            reply = await _SYNC_PASSED_ON.call(self._peers, self._peers.live.nodes[ownership.owner], messages)
        except Unavailable:
            now = monotonic()
            recent = (
                ownership.failing
                if ownership.failing and now - ownership.failing[1] < LEASE_SECONDS
                else (now, now)
            )
            ownership.failing, ownership.checked = (recent[0], now), -math.inf
            raise
        ownership.failing = None
        return reply

    async def _find_owner(self, key: str, ownership: _Ownership, job: Job) -> None:
        async with ownership.lock:
            if monotonic() - ownership.checked > _RECHECK_SECONDS:
                await self._check(key, ownership)
            self._refuse_if_stopping()
            if not ownership.run and self._is_vacant(ownership):
                await self._claim(key, ownership, job)

    async def _check(self, key: str, ownership: _Ownership) -> None:
        (entry,) = await self._refs.get(key)
        owner, revision = (entry.value.decode(), entry.revision) if entry else (None, 0)
        if revision != ownership.revision:
            ownership.run, ownership.owner, ownership.revision, ownership.failing = (
                None,
                owner,
                revision,
                None,
            )
        # A claim whose answer was lost has made this home the owner.
        if ownership.given and ownership.given[0] != revision and (ownership.run or owner != self._me.id):
            ownership.given = None
        ownership.checked = monotonic()

    def _is_vacant(self, ownership: _Ownership) -> bool:
        if ownership.given or ownership.owner == self._me.id or ownership.owner not in self._peers.live.nodes:
            return True
        return (
            ownership.failing is not None and ownership.failing[1] - ownership.failing[0] > _TAKEOVER_SECONDS
        )

    async def _claim(self, key: str, ownership: _Ownership, job: Job) -> None:
        if revision := await self._refs.commit({key: ownership.revision}, {key: self._me.id.encode()}):
            if ownership.given:
                ownership.run, ownership.given = ownership.given[1], None
                ownership.run.heard = monotonic()
            else:
                ownership.run = Run(
                    job, monotonic(), secrets.randbits(62), inherited=bool(ownership.revision)
                )
            ownership.owner, ownership.revision, ownership.failing = self._me.id, revision, None
        else:
            await self._check(key, ownership)

    async def _end_if_over(self, key: str, ownership: _Ownership) -> None:
        if ownership.run and ownership.run.is_over(monotonic()):
            ownership.run = None
            async with ownership.lock:
                with suppress(Unavailable):
                    if not ownership.run and await self._refs.commit({key: ownership.revision}, {key: None}):
                        ownership.owner, ownership.revision = None, 0
