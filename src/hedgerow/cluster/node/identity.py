"""Keeps a node's processes to one store and one history of it: that of the refs."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Collection, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path
from time import monotonic
from typing import NoReturn, TypeVar

from msgspec import msgpack

from hedgerow.cluster.calls.frames import Body
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import Handler
from hedgerow.cluster.journal import ask_status, folder_of
from hedgerow.cluster.journal.consensus import files
from hedgerow.cluster.node.operator import connected
from hedgerow.cluster.node.shared_memory import Looks
from hedgerow.cluster.replicas import open_objects
from hedgerow.cluster.settings.config import Cluster, Node, majority
from hedgerow.engine import identity
from hedgerow.engine.core import Engine
from hedgerow.errors import Unavailable, WrongStore
from hedgerow.format import marks
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.objects import Objects
from hedgerow.storage.refs import Refs
from hedgerow.util.tasks import abandon, spawn

T = TypeVar("T")

WATCH_SECONDS = 1.0
_RETRY_SECONDS = 0.2
_NODES_A_SECOND = 10
"""A stamp reaches every node, so the time between two stamps grows by a second for every so many nodes."""
_WARNING_SECONDS = 600
_SALVAGE_SECONDS = 60
_decode = msgpack.Decoder(identity.Identity | None).decode

logger = logging.getLogger(__name__)


async def when_available(
    attempt: Callable[[], Awaitable[T]], refused: Callable[[str], None] = lambda _: None
) -> T:
    """Try until the refs answer, and are those of the right store. A refusal is logged once and tried again, since the
    operator may put the right refs back."""
    said = ""
    while True:
        try:
            return await attempt()
        except Unavailable as error:
            logger.info("waiting for the refs: %s", error)
            await asyncio.sleep(_RETRY_SECONDS)
        except WrongStore as error:
            if str(error) != said:
                logger.error("refusing to serve: %s", error)
            refused(said := str(error))
            await asyncio.sleep(WATCH_SECONDS)


async def check_bucket(cluster: Cluster, peers: Peers) -> None:
    """Raise unless most members name our bucket. A copy of it has its marks, and would pass for it."""
    if not (ours := cluster.bucket()):
        return
    asking, named = [spawn(ask_status(peers, node)) for node in peers.live.voters()], list[str | None]()
    try:
        for answer in asyncio.as_completed(asking):
            with suppress(Unavailable):
                named.append((await answer).bucket)
            if named.count(ours) >= majority(asking):
                return
    finally:
        abandon(asking)
    if other := next((bucket for bucket in named if bucket != ours), None):
        raise WrongStore(f"members keep the objects in {other}, but this node's file says {ours}")
    raise Unavailable("too few members answer to say where the objects are kept")


class IdentityWatch:
    """One process's check that the node's disk is not another store's, and that the refs stay the same refs."""

    def __init__(
        self,
        me: Node,
        refs: Refs,
        check_bucket: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0),
        read_map: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0),
    ) -> None:
        self.is_foreign = False
        """Whether the disk has been found to be another store's."""
        self._me = me
        self._refs = refs
        self._check_bucket = check_bucket
        self._read_map = read_map
        self._seen: identity.Identity | None = None
        self._disk = FolderObjects(Path(me.data, "objects"))
        self._refusal: str | None = f"{me.name} has yet to check its disk against the refs"

    async def check_disk(self) -> None:
        """Check that the disk is this store's, and read the current map. Each role calls this before it uses any
        object."""
        await self._check_bucket()
        stores = {mark.store for mark in marks.parse(await self._disk.marks()) if mark.stamps}
        if stores and (found := await identity.read(self._refs)) and found.store.id not in stores:
            self._refusal = (
                f"{self._disk.path} on {self._me.name} holds the objects of store {min(stores)}, "
                f"but the refs are those of store {found.store.id}"
            )
            self.is_foreign = True
            raise WrongStore(self._refusal)
        self.is_foreign = False
        await self._read_map()
        self._refusal = None

    def guard(self, handlers: Mapping[str, Handler], but: Collection[str] = ()) -> dict[str, Handler]:
        """These handlers, which refuse until the disk has passed."""

        async def guarded(handler: Handler, body: bytes) -> Body:
            if self._refusal:
                raise Unavailable(self._refusal)
            return await handler(body)

        return {name: it if name in but else partial(guarded, it) for name, it in handlers.items()}

    def kept(self) -> str:
        """What waits for an operator, as of the last look."""
        return identity.advice(kept) if self._seen and (kept := self._seen.history.kept) else ""

    def opened(self, found: identity.Identity) -> None:
        """Watch from what the process has opened. The refs may have changed again before the first look."""
        self._seen = found

    def _continues(self, found: identity.Identity | None) -> bool:
        return not self._seen or bool(found and found.continues(self._seen))

    async def watch(self) -> None:
        """Returns once the refs have gone back in time or been replaced. What the process remembers is then wrong."""
        looks = Looks()
        while True:
            with suppress(Unavailable):
                found = await self._glance(looks)
                if not self._continues(found) and not self._continues(
                    found := await identity.read(self._refs)
                ):
                    return
                self._seen = found
            await asyncio.sleep(WATCH_SECONDS if self._seen else _RETRY_SECONDS)

    async def _glance(self, looks: Looks) -> identity.Identity | None:
        """The store's identity, which may be stale, or another process's look. A process's first look is its own, so
        that it never starts from a history that has ended."""
        if self._seen and (shared := looks.fresh()):
            found: identity.Identity | None = _decode(shared)
            return found
        began, found = monotonic(), await identity.read(self._refs, may_be_stale=True)
        looks.share(began, msgpack.encode(found))
        return found


async def stamp_forever(nodes: int, engine: Engine, rank: int) -> NoReturn:
    """Stamp while the store changes. The keeper of each rank steps in if those before it do not."""
    seconds = max(WATCH_SECONDS, nodes / _NODES_A_SECOND)
    clock, next_warning = asyncio.get_running_loop().time, 0.0

    async def stamp_if_due() -> str:
        found = await identity.read(engine.refs, may_be_stale=True)
        if found and found.has_changed_since_stamp() and found.is_older_than(seconds * rank * 3):
            await identity.stamp(engine.refs, engine.objects, engine.store)
        return found.history.kept if found else ""

    while True:
        await asyncio.sleep(seconds)
        if (kept := await when_available(stamp_if_due)) and clock() >= next_warning:
            logger.warning("%s", identity.advice(kept))
            next_warning = clock() + _WARNING_SECONDS


async def note_stale_journals(me: Node, refs: Refs, objects: Callable[[], Objects]) -> NoReturn:
    """Start a new history once this node's member has set a stale journal aside, or found that most went back."""

    async def stamp(note: Path) -> None:
        if found := await identity.read(refs):
            why = f"{me.name} ran a stale store from an old disk, whose refs are set aside in {note.parent}"
            if is_a_loss := note.parent == folder_of(me):
                why = "the refs are older than what most members had saved"
            if not (is_a_loss and (await identity.survey(refs, objects(), found.store)).kept):
                await identity.stamp(refs, objects(), found.store, salvaged=True, why=why)
            note.unlink(missing_ok=True)

    while True:
        with suppress(OSError):
            for note in await asyncio.to_thread(files.untold, folder_of(me)):
                note.touch()  # If it could not be deleted, every process would start again without end.
                await when_available(partial(stamp, note))
        await asyncio.sleep(WATCH_SECONDS)


async def note_salvage(cluster: Cluster) -> None:
    """Start a new history, and wait for every process to notice. No mark need show the last second's writes."""

    async def stamp(peers: Peers, refs: Refs) -> None:
        if found := await identity.read(refs):
            await identity.stamp(
                refs, open_objects(cluster, peers.live.me, peers), found.store, salvaged=True
            )
            await asyncio.sleep(2 * WATCH_SECONDS)

    try:
        async with asyncio.timeout(_SALVAGE_SECONDS), connected(cluster) as (peers, refs, _):
            await when_available(partial(stamp, peers, refs))
    except TimeoutError:
        raise Unavailable("the refs are salvaged, but too few nodes answer: restart every node") from None
