"""Puts each role together from its parts."""

import asyncio
import ctypes
import logging
import os
import resource
import signal
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import suppress
from dataclasses import replace
from functools import cache, partial
from typing import cast

import numpy.ma  # noqa: F401  (pyarrow would import it in the middle of a request)
import uvloop

from hedgerow.cluster.calls.frames import count_apart
from hedgerow.cluster.calls.peers import Peers, candidates
from hedgerow.cluster.calls.serving import ECHO, serve
from hedgerow.cluster.front.clock import Clock, clock_handlers
from hedgerow.cluster.front.forwarding import FrontDelegates
from hedgerow.cluster.front.metrics import NodeMetrics
from hedgerow.cluster.front.server import Front
from hedgerow.cluster.home.board import ClusterBoard, board_handlers
from hedgerow.cluster.home.enrich import RunHome
from hedgerow.cluster.indexing import ClusterIndex, ShardServer
from hedgerow.cluster.indexing.balancer import Balancer
from hedgerow.cluster.indexing.catalog import Catalog
from hedgerow.cluster.indexing.folders import home_handlers, remove_when_unused
from hedgerow.cluster.indexing.storing import store_runs
from hedgerow.cluster.journal import JournalRefs, ask_status
from hedgerow.cluster.journal.homes import ClusterCommitter, QueueHome, log_entries
from hedgerow.cluster.journal.runner import Runner
from hedgerow.cluster.journal.segments import SegmentService
from hedgerow.cluster.journal.service import Service
from hedgerow.cluster.journal.suspend_detector import SuspendDetector
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.map.stored import StoredMap
from hedgerow.cluster.node.folder import Folder
from hedgerow.cluster.node.identity import (
    IdentityWatch,
    check_bucket,
    note_stale_journals,
    stamp_forever,
    when_available,
)
from hedgerow.cluster.node.json_logs import log_as_json
from hedgerow.cluster.node.map_copies import connect, follow_supervisor
from hedgerow.cluster.node.migration.last_file import keeps_zones
from hedgerow.cluster.node.reach import Prober
from hedgerow.cluster.node.status import Survey
from hedgerow.cluster.node.steward import Steward
from hedgerow.cluster.replicas import blob_handlers, keep, open_objects
from hedgerow.cluster.replicas.store import ReplicatedObjects
from hedgerow.cluster.settings.config import Cluster, Node, passed_cluster
from hedgerow.cluster.worker.memory import collect_cycles, regain_huge_pages_once_busy
from hedgerow.collect import published
from hedgerow.collect.routine import Collector
from hedgerow.engine.coordination.answers import MemoryBoard
from hedgerow.engine.coordination.lease import release_all
from hedgerow.engine.core import Engine
from hedgerow.engine.data.recall import RECALL_SECONDS
from hedgerow.engine.data.segment_log import Log
from hedgerow.engine.graph.commits import MOVE_SECONDS
from hedgerow.engine.identity import BoundRefs, Identity, open_store, stamp
from hedgerow.engine.reading.bundler import Bundler
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.service.handlers.tokens import meter
from hedgerow.storage.objects import is_intact
from hedgerow.storage.refs import Refs
from hedgerow.util.tasks import spawn

_BUNDLERS = 8
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3
_NICER = 8
"""So many steps of niceness give a process a sixth of the scheduler's weight."""
_REFUSING_SECONDS = 1.0
"""After its machine was suspended, a process gets this long to refuse the requests that it has, and then restarts."""
_HANDOVER_SECONDS = 1.0
"""A home that stops has this long to hand over its runs. That is within the grace that its supervisor gives it."""
_SMALL_CACHE_BYTES = 128 << 20
_FRONT_CACHE_SHARE = 1 / 3
"""The share of a core's memory that a front caches with. The rest is for requests in progress and for the index."""
_INDEX_NODE_CACHE_SHARE = 1 / 12
"""The same on a machine that holds the index and no objects, whose memory is there for the index."""

logger = logging.getLogger(__name__)


async def run_front(
    cluster: Cluster, me: Node, peers: Peers, refs: JournalRefs, watcher: IdentityWatch
) -> None:
    front = Front(cluster, me, peers, refs.reach, watcher.kept, refs)
    await front.listen()
    share = _INDEX_NODE_CACHE_SHARE if me.index and not me.storage else _FRONT_CACHE_SHARE
    await when_available(watcher.check_disk, front.refuse)
    cache_bytes = int(cluster.memory_gb_per_core * 1e9 * share)
    engine = await open_engine(cluster, me, peers, refs, watcher, cache_bytes, front.refuse)
    engine.answers.board = ClusterBoard(peers)
    engine.commits.packs.move_seconds = MOVE_SECONDS
    engine.recall.seconds = RECALL_SECONDS
    refs.calls_in_rounds = True
    _before_stopping(release_all)
    front.start(engine)


async def run_blobs(
    cluster: Cluster, me: Node, peers: Peers, refs: JournalRefs, watcher: IdentityWatch
) -> None:
    await serve(cluster, me, "blobs", watcher.guard(blob_handlers(peers), but=("read", "status")))
    await when_available(watcher.check_disk)


async def run_index(
    cluster: Cluster, me: Node, peers: Peers, refs: JournalRefs, watcher: IdentityWatch
) -> None:
    objects = open_objects(cluster, me, peers)
    await when_available(watcher.check_disk)
    identity = await when_available(partial(open_store, refs, objects))
    watcher.opened(identity)
    catalog = Catalog(BoundRefs(refs, identity.record), objects)
    log = Log(*catalog, 0, partial(log_entries, refs, is_newest=True))
    server = ShardServer(peers, identity.history.mark.history, identity.store.name, log, catalog)
    await serve(cluster, me, "index", server.handlers(), server.hints())
    if not identity.role:  # The process starts again when the restore ends.
        await server.follow()


async def run_home(
    cluster: Cluster, me: Node, peers: Peers, refs: JournalRefs, watcher: IdentityWatch
) -> None:
    runs, metrics = RunHome(me, peers, refs), NodeMetrics(me, survey := Survey(cluster, peers))
    board = board_handlers(MemoryBoard(2 * _SMALL_CACHE_BYTES))
    objects = open_objects(cluster, me, peers)

    def is_cut_off() -> bool:
        return refs.is_cut_off or (isinstance(objects, ReplicatedObjects) and objects.is_cut_off())

    queues = QueueHome(objects if cluster.s3 else None, is_cut_off)
    peers.on_suspicion.append(lambda *_: queues.dismiss_if_cut_off())
    handlers = {**board, **runs.handlers(), **metrics.handlers(), **clock_handlers(), **queues.handlers()}
    handlers |= {**home_handlers(cluster, me), **Prober(cluster, me, peers, objects).handlers()}
    await serve(cluster, me, "home", handlers, prompts=queues.prompts())
    _before_stopping(runs.hand_over)
    await when_available(watcher.check_disk)
    watcher.opened(identity := await when_available(partial(open_store, refs, objects)))
    queues.open(BoundRefs(refs, identity.record), objects, refs)
    dead_seconds = 60 * cluster.dead_after_minutes
    steward = Steward(
        peers.live,
        lambda: refs.leader == me,
        survey.is_well,
        survey.conditions,
        dead_seconds,
        keeps_zones(cluster, me),
    )

    async def logged() -> int:
        return (await ask_status(peers, me)).segments

    await asyncio.gather(
        runs.sweep(), steward.run(), Balancer(peers, lambda: refs.leader == me, logged).run()
    )


def _before_stopping(handover: Callable[[], Awaitable[None]]) -> None:
    stop = cache(lambda: spawn(_stop_after(handover())))  # Its group and its supervisor both signal it.
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop)


async def _stop_after(handover: Awaitable[None]) -> None:
    try:
        async with asyncio.timeout(_HANDOVER_SECONDS):
            await handover
    finally:
        os._exit(0)


async def run_journal(
    cluster: Cluster, me: Node, peers: Peers, refs: JournalRefs, watcher: IdentityWatch
) -> None:
    runner = Runner(cluster, me, peers, Folder(cluster, me).mark_joined)
    runner.is_fit = lambda: not watcher.is_foreign
    service = Service(runner)
    prompts = {**service.prompts(), **SegmentService(runner).prompts()}
    await serve(cluster, me, "journal", service.handlers(), service.hints(), prompts)
    await asyncio.gather(runner.run(), when_available(watcher.check_disk))


async def run_keeper(
    cluster: Cluster, me: Node, peers: Peers, refs: JournalRefs, watcher: IdentityWatch
) -> None:
    live, engine = peers.live, cast(Engine | None, None)

    @live.derived
    def bundlers(_: Map) -> list[Node]:
        """The nodes that build bundles. Each follows the whole log and moves much data, so those that hold only the
        index, whose cores are idle, come first."""
        fit = [node for node in Peers.ranked("\tbundlers", live.active()) if node.storage or node.index]
        return sorted(fit, key=lambda node: node.storage)[:_BUNDLERS]

    @live.derived
    def rank(_: Map) -> int | None:
        nodes = candidates(live.active(), "\tcollector")
        return nodes.index(me) if me in nodes else None

    async def collect() -> None:
        nonlocal engine
        opened = await open_engine(cluster, me, peers, refs, watcher, _SMALL_CACHE_BYTES)
        opened = engine = replace(opened, now=Clock.of(peers).now)
        _before_stopping(release_all)
        if not opened.role:  # The process starts again when the restore ends.
            await asyncio.gather(
                live.run_with(rank, partial(maintain, opened)),
                live.run_with(
                    lambda: me in bundlers() or None, lambda _: Bundler(opened, me.name, slack).run()
                ),
                store(opened),
            )

    async def store(engine: Engine) -> None:
        history = (await when_available(partial(open_store, refs, engine.objects))).history.mark.history
        await store_runs(live, history, Catalog(engine.refs, engine.objects), engine.log)

    async def maintain(engine: Engine, rank: int) -> None:
        # Before an epoch passes, which would hide that the refs have gone back in time.
        await when_available(partial(stamp, engine.refs, engine.objects, engine.store))
        await asyncio.gather(
            Collector(engine, name=me.id).run(rank, answers=answers),
            meter(engine, rank),
            stamp_forever(len(live.nodes), engine, rank),
        )

    async def answers(id: str) -> bool:
        """A keeper has no listener. While its machine lives, it is started again and keeps its turn."""
        with suppress(Unavailable):
            if node := live.nodes.get(id):
                await peers.call(node, "home", ECHO, b"")
                return True
        return False

    def slack(producer: str) -> int:
        """A producer's first node bundles its values, and the second steps in if they pile up."""
        return dict(zip(Peers.ranked(producer, bundlers()), (1, 8), strict=False)).get(me, 0)

    def roll() -> AsyncIterator[str]:
        if not engine:
            raise Unavailable("the store is not open yet")
        return published.published(engine)

    await when_available(watcher.check_disk)
    keeping = keep(
        peers,
        lambda name: needs_no_copy(refs, engine, name),
        lambda name: is_garbage(engine, name),
        None if cluster.s3 else roll,
    )
    noting = note_stale_journals(me, refs, partial(open_objects, cluster, me, peers))
    await asyncio.gather(keeping, noting, collect(), remove_when_unused(live))


async def needs_no_copy(refs: Refs, engine: Engine | None, name: str) -> bool:
    """Whether repair may do without this object: it is a pack that is still inline in the refs, or it is garbage."""
    (inline,) = await refs.get(records.PACK + name)
    return bool(inline and is_intact(name, inline.value)) or await is_garbage(engine, name)


async def is_garbage(engine: Engine | None, name: str) -> bool:
    return bool(engine and await published.is_garbage(engine, name))


async def open_engine(
    cluster: Cluster,
    me: Node,
    peers: Peers,
    refs: JournalRefs,
    watcher: IdentityWatch,
    cache_bytes: int,
    refused: Callable[[str], None] = lambda _: None,
) -> Engine:
    objects = open_objects(cluster, me, peers)
    committer = partial(ClusterCommitter, refs)

    def index(identity: Identity, _: Log) -> ClusterIndex:
        watcher.opened(identity)
        return ClusterIndex(peers, identity.store.name)

    opening = partial(Engine.open, refs, objects, cache_bytes, index, committer, partial(log_entries, refs))
    return replace(await when_available(opening, refused), delegates=FrontDelegates(cluster, peers))


_ROLES = {
    "front": run_front,
    "blobs": run_blobs,
    "index": run_index,
    "home": run_home,
    "keeper": run_keeper,
    "journal": run_journal,
}


async def _main(cluster_file: str, name: str, role: str) -> None:
    cluster, me = passed_cluster(cluster_file, name)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    spawn(collect_cycles())
    spawn(regain_huge_pages_once_busy())
    peers, refs = connect(cluster, me)

    async def read_map() -> None:
        if role != "journal":
            await StoredMap(refs).establish(peers.live.map)
            await peers.live.fresh()

    watcher = IdentityWatch(me, refs, partial(check_bucket, cluster, peers), read_map)
    # The journal's process remembers nothing but the refs themselves.
    watching = [] if role == "journal" else [_end_with_history(watcher, refs)]
    if role in ("front", "home"):
        soon = partial(asyncio.get_running_loop().call_later, _REFUSING_SECONDS)
        refs.suspend_detector = SuspendDetector(
            peers, partial(soon, _start_again, "this machine's clocks have stood still")
        )
        watching.append(refs.suspend_detector.keep_forever())
    running = _ROLES[role](cluster, peers.live.me, peers, refs, watcher)
    await asyncio.gather(running, follow_supervisor(peers.live), *watching)


async def _end_with_history(watcher: IdentityWatch, refs: JournalRefs) -> None:
    refs.on_parting = partial(_start_again, "the refs have gone back in time or been replaced")
    await watcher.watch()
    refs.on_parting()


def _start_again(reason: str) -> None:
    """End this process, so that the supervisor starts another, which remembers nothing."""
    logger.warning("%s, so this process starts again", reason)
    os._exit(1)


def _take_priority(role: str) -> None:
    """Favour the journal and the home, for which every operation waits. Without the right to raise their priority, the
    other roles lower theirs."""
    with suppress(PermissionError):
        os.nice(-_NICER)
    if role not in ("journal", "home"):
        os.nice(_NICER)


def _keep_large_buffers() -> None:
    """Have malloc keep freed buffers of several megabytes. To map and clear each afresh would be a seventh of a
    keeper's work."""
    with suppress(AttributeError):  # Only glibc has the call.
        ctypes.CDLL(None).mallopt(_M_MMAP_THRESHOLD, 32 << 20)
        ctypes.CDLL(None).mallopt(_M_TRIM_THRESHOLD, 96 << 20)


def run(cluster_file: str, name: str, role: str) -> None:
    _take_priority(role)
    if role == "keeper":
        _keep_large_buffers()
    log_as_json(name, role)
    count_apart()
    uvloop.run(_main(cluster_file, name, role))
