"""`Objects` on the cluster's own disks."""

from collections.abc import Collection, Mapping, Sequence
from pathlib import Path
from typing import TypeVar

from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.messages import (
    DELETE,
    DELETE_MARKS,
    EPOCHS,
    INSPECT,
    JUDGE_LOSSES,
    LOSSES,
    MARKS,
    NAMES,
    PUT_MARK,
    STATUS,
    Listed,
    N,
)
from hedgerow.cluster.replicas.placement import Placement
from hedgerow.cluster.replicas.reading import Reader
from hedgerow.cluster.replicas.stragglers import Stragglers
from hedgerow.cluster.replicas.writing import Writer
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.storage.copies import Copies, Verdict
from hedgerow.storage.gathering import Gathering, Wanted
from hedgerow.storage.naming import Choosing
from hedgerow.storage.objects import Bytes, Local, Objects, Partial, Place, Span
from hedgerow.storage.reserve import is_nearly_full

DELETE_BATCH = 5000
VERIFY_BATCH = 256

R = TypeVar("R")
T = TypeVar("T")


def open_objects(cluster: Cluster, me: Node, peers: Peers) -> Objects:
    return open_bucket(cluster, Path(me.data, "refused-by-bucket")) or ReplicatedObjects(cluster, me, peers)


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
    def __init__(self, cluster: Cluster, me: Node, peers: Peers) -> None:
        self._placement = Placement(cluster)
        self._peers = peers
        self._stragglers = Stragglers(self._placement, peers)
        self._misses = 0
        disk = Disk(me)
        self._own = disk.objects if me.storage else None
        self._reader = Reader(self._placement, me, disk, peers)
        self._writer = Writer(self._placement, me, disk, peers)

    async def put(self, name: str, data: Bytes) -> None:
        await self._writer.put(name, data)

    async def get(self, name: str, span: Span | None = None) -> Bytes:
        return await self._reader.get(name, span)

    async def get_many(self, wanted: Sequence[Wanted]) -> list[Bytes]:
        return await self._reader.get_many(wanted)

    def choices(self, size_bytes: int) -> int:
        return self._writer.load.choices(size_bytes)

    def choose(self, hash_starts: bytes) -> int:
        return self._writer.load.choose(hash_starts)

    def place(self, name: str) -> Place | None:
        return self._own.place(name) if self._own else None

    async def epochs(self) -> list[int]:
        return self._union(await self._ask_all(EPOCHS, None))

    async def names(self, epoch: int) -> list[str]:
        return self._union(await self._ask_all(NAMES, epoch))

    async def delete(self, names: Sequence[str]) -> None:
        for start in range(0, len(names), DELETE_BATCH):
            await self._ask_all(DELETE, list(names[start : start + DELETE_BATCH]))

    async def marks(self) -> list[str]:
        """A disk with no mark at all may be new. It speaks for nothing that its node had before."""
        replies = await self._ask_most(MARKS, None)
        if len(replies) < len(self._placement.nodes):
            replies = {node: listed for node, listed in replies.items() if listed.found}
        return self._union(replies)

    async def put_mark(self, name: str) -> None:
        """Marks go to every machine, so that each disk says whose it is. The next stamp does for repair."""
        await self._ask_most(PUT_MARK, name)

    async def delete_marks(self, names: Sequence[str]) -> None:
        await self._ask_all(DELETE_MARKS, list(names))

    async def verify_copies(self, names: Sequence[str]) -> dict[str, Copies]:
        """Have every node hash its copies of these objects. Damaged ones are then repaired."""
        nodes = self._placement.nodes
        found = {name: Copies("unknown") for name in names}
        distinct = list(found)
        for start in range(0, len(distinct), VERIFY_BATCH):
            batch = distinct[start : start + VERIFY_BATCH]
            replies = await self._stragglers.each(INSPECT, nodes, batch)
            nodes = [
                node for node in nodes if node.name in replies or not self._peers.is_suspect(node, "blobs")
            ]
            # Another cluster file may name machines that ours lacks, and the copies may have moved there.
            alike = {node for node, reply in replies.items() if reply.layout == self._placement.layout}
            for position, name in enumerate(batch):
                copies = found[name]
                held = {node: reply.conditions[position] for node, reply in sorted(replies.items())}
                copies.intact = [node for node in held if held[node] == "good"]
                copies.damaged = [node for node in held if held[node] == "damaged"]
                owners = sorted(node.name for node in self._placement.owners(name))
                copies.missing = [node for node in owners if held.get(node) in ("missing", "deleted")]
                holders = owners if copies.intact else sorted(node.name for node in self._placement.nodes)
                heard = held if copies.intact else alike
                copies.unreachable = [node for node in holders if node not in heard]
                if copies.intact:
                    copies.state = "covered" if self._are_enough(copies.intact) else "readable"
                elif not copies.unreachable:
                    copies.state = "lost" if copies.damaged else "absent"
        return found

    async def losses(self) -> set[str]:
        return set[str]().union(*(await self._stragglers.each(LOSSES, self._placement.nodes, None)).values())

    async def judge_losses(self, verdicts: Mapping[str, Verdict]) -> None:
        await self._stragglers.each(JUDGE_LOSSES, self._placement.nodes, dict(verdicts))

    async def is_short_of_room(self) -> bool:
        replies = await self._stragglers.each(STATUS, self._placement.nodes, None)
        return any(is_nearly_full(it.disk_total_bytes, it.disk_free_bytes) for it in replies.values())

    def _are_enough(self, holders: Collection[str]) -> bool:
        return len({n.zone for n in self._placement.nodes if n.name in holders}) >= self._placement.majority

    def is_cut_off(self) -> bool:
        """Whether too few zones answer this process for it to store an object."""
        answering = {node.name for node in self._placement.nodes if not self._peers.is_suspect(node, "blobs")}
        return not self._are_enough(answering)

    def misses(self) -> int:
        return self._misses

    def _union(self, replies: Mapping[str, Listed[N]]) -> list[N]:
        """Any one machine may have taken its zone's copy, so a zone is heard only if all of its machines are.

        One that has not caught up may have lost what it acknowledged. Then only all together are sure to have it.
        """
        placement = self._placement
        found = sorted(set[N]().union(*(listed.found for listed in replies.values())))
        whole = {node for node, listed in replies.items() if listed.whole_layout == placement.layout}
        are_all_heard = len(replies) == len(placement.nodes)
        is_complete = are_all_heard or len(placement.zones_within(whole)) >= placement.majority
        return found if is_complete else Partial(found)

    async def _ask_all(self, method: Method[R, T], request: R) -> dict[str, T]:
        replies = await self._stragglers.each(method, self._placement.nodes, request)
        self._misses += len(replies) < len(self._placement.nodes)
        if not replies:
            raise Unavailable("no storage node can be reached")
        return replies

    async def _ask_most(self, method: Method[R, T], request: R) -> dict[str, T]:
        replies = await self._stragglers.each(method, self._placement.nodes, request)
        if not self._are_enough(replies):
            raise Unavailable("too few zones can be reached to tell whose the objects are")
        return replies
