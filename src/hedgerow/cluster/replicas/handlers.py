"""The `blobs` role: serves this node's copies to the other nodes."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from functools import partial

from msgspec import msgpack, structs

from hedgerow.cluster.calls.frames import Body
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import Handler
from hedgerow.cluster.replicas import messages
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.holder import Holder
from hedgerow.cluster.replicas.messages import PUT, READ, Deletion, Listed, N, NodeStatus, Taken
from hedgerow.cluster.replicas.placement import slot_of
from hedgerow.cluster.replicas.repair.fetching import is_full
from hedgerow.cluster.replicas.repair.handlers import are_users_busy, repair_handlers
from hedgerow.cluster.replicas.repair.placing import disk_of, rooms_of
from hedgerow.errors import Unavailable
from hedgerow.storage.coding.fragments import KEY, is_sound
from hedgerow.storage.copies import Verdict
from hedgerow.storage.mounts import disk_usage
from hedgerow.storage.object_logs.held import Audited
from hedgerow.storage.objects import NAME, Bytes
from hedgerow.storage.reserve import using_reserve
from hedgerow.storage.urgency import putting_cold
from hedgerow.util.tasks import offload


def _unsound(kept: dict[str, Bytes]) -> tuple[str, ...]:
    return tuple(key for key, data in kept.items() if not (KEY.fullmatch(key) and is_sound(key, data)))


def blob_handlers(peers: Peers) -> dict[str, Handler]:
    live = peers.live
    disk = Disk(live.me)
    holder = Holder(disk, live)

    async def put(body: bytes) -> Body:
        disk.used_at = time.monotonic()
        head, kept = PUT.request(body)
        for key in (unsound := await offload(len(body), _unsound, kept)):
            del kept[key]
        with using_reserve(head.uses_reserve), putting_cold(head.is_cold):
            taken = await holder.take(
                head.since, kept, is_again=head.is_again, spare_seconds=head.spare_seconds
            )
        return msgpack.encode(Taken(taken.fence, taken.free_share, unsound))

    async def read(body: bytes) -> Body:
        disk.used_at = time.monotonic()
        return READ.answer(await disk.objects.give(READ.request(body)))

    def newest_layout() -> int:
        return max(live.map.layout.since, disk.fence())

    async def listed(listing: Awaitable[list[N]]) -> Listed[N]:
        is_whole = disk.is_whole()
        return Listed(await listing, is_whole, newest_layout())

    async def delete(remove: Callable[[list[str]], Awaitable[None]], deletion: Deletion) -> int:
        if deletion.voters_term < live.map.voters_term:
            raise Unavailable("the journal's voters have changed since that deletion was decided")
        await remove(deletion.names)
        return newest_layout()

    async def audit(request: messages.Audit) -> Audited:
        cursor = request.cursors.get(live.me.id)
        return await disk.objects.audit(request.epoch, cursor) if cursor else Audited(b"", b"", None)

    def judge_losses(verdicts: dict[str, Verdict]) -> None:
        for name, verdict in verdicts.items():
            if NAME.fullmatch(name):
                is_owner = live.me.id in live.map.layout.owners(slot_of(name), 1)
                disk.losses.judge(name, verdict if is_owner else "not lost")

    async def status(_: None) -> NodeStatus:
        disk.objects.path.mkdir(parents=True, exist_ok=True)
        usage, progress = disk_usage(disk.objects.path), disk.progress()
        return NodeStatus(
            **structs.asdict(structs.replace(progress, hung=progress.hung or disk.is_hung())),
            whole=disk.is_whole(),
            disk_total_bytes=usage.total,
            disk_free_bytes=usage.free,
            disk=disk_of(disk.objects.path),
            full=is_full(disk),
            rooms=rooms_of(disk, progress.stored_bytes),
            are_users_busy=are_users_busy(disk),
        )

    return {
        PUT.name: put,
        READ.name: read,
        **messages.FETCH.served_by(lambda keys: disk.objects.read_many([(key, 0, None) for key in keys])),
        **messages.STATUS.served_by(status),
        **messages.EPOCHS.served_by(lambda _: listed(disk.objects.epochs())),
        **messages.NAMES.served_by(lambda epoch: listed(disk.objects.names(epoch))),
        **messages.DELETE.served_by(partial(delete, disk.delete)),
        **messages.MARKS.served_by(lambda _: listed(disk.objects.marks())),
        **messages.PUT_MARK.served_by(disk.objects.put_mark),
        **messages.DELETE_MARKS.served_by(partial(delete, disk.objects.delete_marks)),
        **messages.REPORT.served_by(partial(holder.report, verifies=True)),
        **messages.SKIM.served_by(partial(holder.report, verifies=False)),
        **messages.READ_SMALL.served_by(disk.objects.read_small),
        **messages.AUDIT.served_by(audit),
        **messages.LOSSES.served_by(lambda _: asyncio.to_thread(disk.losses.names)),
        **messages.JUDGE_LOSSES.served_by(lambda verdicts: asyncio.to_thread(judge_losses, verdicts)),
        **repair_handlers(disk, peers),
    }
