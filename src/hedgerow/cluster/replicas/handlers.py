"""The `blobs` role: serves this node's copies to the other nodes."""

import asyncio
import shutil
from collections.abc import Awaitable

from msgspec import structs

from hedgerow.cluster.calls.serving import Handler
from hedgerow.cluster.replicas import messages
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.feed import Feed
from hedgerow.cluster.replicas.fetching import is_full
from hedgerow.cluster.replicas.messages import GET, PUT, Inspection, Listed, N, NodeStatus, Read
from hedgerow.cluster.replicas.placement import Placement
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.errors import Unavailable
from hedgerow.storage.cold import putting_cold
from hedgerow.storage.copies import Verdict
from hedgerow.storage.objects import NAME, Absent, Bytes, Damaged, passes
from hedgerow.storage.reserve import using_reserve


def blob_handlers(cluster: Cluster, me: Node) -> dict[str, Handler]:
    disk = Disk(me)
    placement = Placement(cluster)
    layout, feed = placement.layout, Feed(placement, me, disk)

    async def put(body: bytes) -> Bytes:
        name, uses_reserve, is_cold, data = PUT.request(body)
        if not await passes(name, None, data):
            raise Unavailable(f"the bytes that arrived are not those of {name}")
        with using_reserve(uses_reserve), putting_cold(is_cold):
            await disk.take(name, data)
        return PUT.answer(disk.free_share())

    async def get(body: bytes) -> Bytes:
        request = GET.request(body)
        try:
            return await disk.objects.read(request.name, request.offset, request.length)
        except Absent:
            raise disk.explain_miss(request.name, request.layout) from None
        except Damaged:
            disk.want(request.name)
            raise

    async def get_many(reads: list[Read]) -> list[bytes | None]:
        return await disk.objects.read_many([(read.name, read.offset, read.length) for read in reads])

    async def listed(listing: Awaitable[list[N]]) -> Listed[N]:
        whole_layout = disk.whole_layout()
        return Listed(await listing, whole_layout)

    async def inspect(names: list[str]) -> Inspection:
        is_whole = disk.whole_layout() == layout
        return Inspection(layout, await disk.inspect(names), is_whole)

    async def glance(names: list[str]) -> Inspection:
        return Inspection(layout, await asyncio.to_thread(disk.glance, names))

    def judge_losses(verdicts: dict[str, Verdict]) -> None:
        for name, verdict in verdicts.items():
            if NAME.fullmatch(name):
                disk.losses.judge(name, verdict if me in placement.owners(name) else "not lost")

    async def status(_: None) -> NodeStatus:
        disk.objects.path.mkdir(parents=True, exist_ok=True)
        usage, progress = shutil.disk_usage(disk.objects.path), disk.progress()
        return NodeStatus(
            **structs.asdict(structs.replace(progress, hung=progress.hung or disk.is_hung())),
            whole=disk.whole_layout() == layout,
            disk_total_bytes=usage.total,
            disk_free_bytes=usage.free,
            full=is_full(disk),
            layout=layout,
        )

    return {
        PUT.name: put,
        GET.name: get,
        **messages.GET_MANY.served_by(get_many),
        **messages.STATUS.served_by(status),
        **messages.EPOCHS.served_by(lambda _: listed(disk.objects.epochs())),
        **messages.NAMES.served_by(lambda epoch: listed(disk.objects.names(epoch))),
        **messages.DELETE.served_by(disk.delete),
        **messages.MARKS.served_by(lambda _: listed(disk.objects.marks())),
        **messages.PUT_MARK.served_by(disk.objects.put_mark),
        **messages.DELETE_MARKS.served_by(disk.objects.delete_marks),
        **messages.INSPECT.served_by(inspect),
        **messages.GLANCE.served_by(glance),
        **messages.LOSSES.served_by(lambda _: asyncio.to_thread(disk.losses.names)),
        **messages.JUDGE_LOSSES.served_by(lambda verdicts: asyncio.to_thread(judge_losses, verdicts)),
        **messages.FEED.served_by(lambda request: asyncio.to_thread(feed.read, request)),
    }
