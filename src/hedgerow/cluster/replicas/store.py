"""`Objects` on the cluster's own disks."""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from operator import attrgetter
from pathlib import Path
from typing import TypeVar

from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.inquiry import Auditor, Inquiry, copies_of
from hedgerow.cluster.replicas.messages import (
    DELETE,
    DELETE_MARKS,
    EPOCHS,
    JUDGE_LOSSES,
    LOSSES,
    MARKS,
    NAMES,
    PUT_MARK,
    REPORT,
    SKIM,
    STATUS,
    Deletion,
    Listed,
    N,
)
from hedgerow.cluster.replicas.placement import Placement, slot_of
from hedgerow.cluster.replicas.reading import Reader, SmallReader
from hedgerow.cluster.replicas.stragglers import Stragglers, suspects
from hedgerow.cluster.replicas.writing import Writer
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.storage.copies import Copies, Verdict
from hedgerow.storage.gathering import Gathering, Wanted
from hedgerow.storage.naming import Choosing
from hedgerow.storage.objects import Bytes, Local, Objects, Partial, Place, Span
from hedgerow.storage.reserve import is_nearly_full
from hedgerow.util.tasks import map_limited

DELETE_BATCH = 5000
VERIFY_BATCH = 256
_MOST_VERIFIED = 4096
_VERIFY_SECONDS = 1.0
_VERIFIED_AT_ONCE = 3
"""So many batches are verified at once, so that the disks read some while this process judges another."""

R = TypeVar("R")
T = TypeVar("T")


def open_objects(cluster: Cluster, me: Node, peers: Peers) -> Objects:
    return open_bucket(cluster, Path(me.data, "refused-by-bucket")) or ReplicatedObjects(peers)


def open_bucket(cluster: Cluster, refusal: Path | None = None) -> Objects | None:
    """The bucket that the cluster file names in place of the nodes' disks, if any."""
    if (s3 := cluster.s3) is None:
        return None
    try:
        from hedgerow.storage.s3 import S3Objects
    except ImportError:
        raise InvalidInput("[s3] in the cluster file needs `pip install 'hedgerow[s3]'`") from None
    ca = Path(cluster.secrets, s3.ca) if s3.ca else None
    return S3Objects(
        s3.endpoint,
        s3.bucket,
        s3.prefix,
        s3.region,
        Path(cluster.secrets, s3.credentials),
        ca,
        s3.proxy,
        refusal,
    )


class ReplicatedObjects(Local, Choosing, Gathering):
    def __init__(self, peers: Peers) -> None:
        self._placement = Placement.following(peers.live)
        self._peers = peers
        self._stragglers = Stragglers(peers)
        self._inquiry = Inquiry(peers.live, self._stragglers)
        self._auditor = Auditor(self._placement, self._stragglers)
        self._misses = 0
        disk = Disk(me := peers.live.me)
        self._own = disk.objects if me.storage else None
        self._reader = Reader(disk, peers)
        self._small_reader = SmallReader(disk, peers)
        self._writer = Writer(disk, peers)

    async def put(self, name: str, data: Bytes) -> None:
        await self._writer.put(name, data)

    async def get(self, name: str, span: Span | None = None) -> Bytes:
        return await self._reader.get(name, span)

    async def get_many(self, wanted: Sequence[Wanted]) -> list[Bytes]:
        return await self._reader.get_many(wanted)

    async def get_small(self, names: Sequence[str]) -> dict[str, bytes]:
        return await self._small_reader.get(names)

    def good_names(self, size_bytes: int) -> Callable[[bytes], bool] | None:
        return self._writer.load.good_names(size_bytes)

    def place(self, name: str) -> Place | None:
        return self._own.place(name) if self._own else None

    async def epochs(self) -> list[int]:
        return await self._list(EPOCHS, None)

    async def names(self, epoch: int) -> list[str]:
        return await self._list(NAMES, epoch)

    async def delete(self, names: Sequence[str]) -> None:
        for start in range(0, len(names), DELETE_BATCH):
            await self._delete(DELETE, names[start : start + DELETE_BATCH])

    async def marks(self) -> list[str]:
        """The marks on all disks. A disk with no mark at all may be new, so it says nothing about what its node had
        before."""
        placement, replies = await self._ask_most(MARKS, None)
        if len(replies) < len(placement.nodes):
            replies = {node: listed for node, listed in replies.items() if listed.found}
        return _union(placement, replies)

    async def put_mark(self, name: str) -> None:
        """Store a mark on every machine, so that each disk says whose it is. One that misses it needs no repair, since
        it gets the next."""
        await self._ask_most(PUT_MARK, name)

    async def delete_marks(self, names: Sequence[str]) -> None:
        await self._delete(DELETE_MARKS, names)

    async def _delete(self, method: Method[Deletion, int], names: Sequence[str]) -> None:
        """Delete on every machine, once the journal has confirmed the voters.

        A process of a stale store may have heard of the true map. It ends as soon as it asks the true journal.
        """
        await self._peers.live.confirm(term := self._peers.live.map.voters_term)
        await self._ask_all(method, Deletion(term, list(names)), int)

    async def verify_copies(self, names: Sequence[str]) -> dict[str, Copies]:
        """Have every node verify what it has of these objects. What is damaged is then repaired."""
        found, left = dict[str, Copies](), list(dict.fromkeys(reversed(names)))
        count, clock = VERIFY_BATCH, asyncio.get_running_loop().time

        async def verify_next() -> None:
            nonlocal count
            batch, began = left[: -count - 1 : -1], clock()
            del left[-count:]
            findings = await self._inquiry.find(
                REPORT, batch, suspects=suspects(self._peers) if found else ()
            )
            # Each call syncs a log and reads it from the disk again, so small objects go in larger batches.
            count = min(4 * count, _MOST_VERIFIED) if clock() - began < _VERIFY_SECONDS else VERIFY_BATCH
            found.update(
                (name, copies_of(self._placement(), slot_of(name), findings[name])) for name in batch
            )

        async def verify_rest(_: int) -> None:
            while left:
                await verify_next()

        if left:
            # The first batch shows which machines are away, so that the others need not wait for them.
            await verify_next()
            await map_limited(verify_rest, range(_VERIFIED_AT_ONCE * bool(left)))
        return {name: found[name] for name in names}

    async def verify_epoch(self, epoch: int) -> dict[str, Copies]:
        return await self._auditor.verify(epoch)

    async def remains(self, names: Sequence[str]) -> list[str]:
        unwell = [
            name
            for at in range(0, len(names), _MOST_VERIFIED)
            for name, it in (await self._inquiry.find(SKIM, names[at : at + _MOST_VERIFIED])).items()
            if not it.is_readable or any(found.is_missed for found in it.found.values())
        ]
        return [name for name, copies in (await self.verify_copies(unwell)).items() if copies.is_gone]

    async def losses(self) -> set[str]:
        return set[str]().union(
            *(await self._stragglers.each(LOSSES, self._placement().nodes, None)).values()
        )

    async def judge_losses(self, verdicts: Mapping[str, Verdict]) -> None:
        await self._stragglers.each(JUDGE_LOSSES, self._placement().nodes, dict(verdicts))

    async def is_short_of_room(self) -> bool:
        replies = await self._stragglers.each(STATUS, self._placement().nodes, None)
        return any(is_nearly_full(it.disk_total_bytes, it.disk_free_bytes) for it in replies.values())

    def is_cut_off(self) -> bool:
        """Whether too few zones answer this process for it to store an object."""
        return not self._placement().can_take_a_put(self._peers.live.nodes.keys() - suspects(self._peers))

    def misses(self) -> int:
        return self._misses

    async def _list(self, method: Method[R, Listed[N]], request: R) -> list[N]:
        """List from every machine.

        During a move this lists twice, since an object may leave a machine that has yet to look for one that has looked
        already.
        """
        is_fresh = False
        with suppress(Unavailable):  # A put may be on newcomers alone.
            is_fresh = bool(await self._peers.live.fresh())
        placement, replies = await self._ask_all(method, request, attrgetter("since"))
        if not is_fresh or any(it.id not in replies for it in placement.map.possible_holders()):
            return Partial(_union(placement, replies))
        if len(placement.map.layouts) == 1:
            return _union(placement, replies)
        again = await self._ask_all(method, request, attrgetter("since"))
        return _both(_union(placement, replies), _union(*again))

    async def _ask_all(
        self, method: Method[R, T], request: R, since_of: Callable[[T], int] = lambda _: 0
    ) -> tuple[Placement, dict[str, T]]:
        """Ask every machine, and again if one knows of a newer layout, which may have more machines."""
        while True:
            placement = self._placement()
            if not (replies := await self._stragglers.each(method, placement.nodes, request)):
                self._misses += 1
                raise Unavailable("no storage node can be reached")
            if (since := max(map(since_of, replies.values()))) <= placement.map.version:
                self._misses += len(replies) < len(placement.nodes)
                return placement, replies
            await self._peers.live.at_least(since)

    async def _ask_most(self, method: Method[R, T], request: R) -> tuple[Placement, dict[str, T]]:
        placement = self._placement()
        replies = await self._stragglers.each(method, placement.nodes, request)
        if not placement.can_take_a_put(replies):
            raise Unavailable("too few zones can be reached to tell whose the objects are")
        return placement, replies


def _both(one: list[N], other: list[N]) -> list[N]:
    both: list[N] = sorted(set(one).union(other))
    is_partial = any(isinstance(it, Partial) for it in (one, other))
    return Partial(both) if is_partial else both


def _union(placement: Placement, replies: Mapping[str, Listed[N]]) -> list[N]:
    """All that the machines listed. It is `Partial` unless they all answered, or those that are whole meet every put.

    A machine that has not caught up may have lost what it acknowledged.
    """
    found = sorted(set[N]().union(*(listed.found for listed in replies.values())))
    whole = {
        id for id, listed in replies.items() if listed.is_whole and listed.since <= placement.map.version
    }
    return (
        found if len(replies) == len(placement.nodes) or placement.meets_every_put(whole) else Partial(found)
    )
