"""What the `blobs` role does for the keepers of other nodes."""

import asyncio
import time
from itertools import groupby

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import Handler
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.repair import messages
from hedgerow.cluster.replicas.repair.catalog import Drops
from hedgerow.cluster.replicas.repair.census import Feed, list_page
from hedgerow.cluster.replicas.repair.making import Maker, Sharer, sound
from hedgerow.cluster.replicas.repair.messages import Gift, Receipt, Versioned
from hedgerow.cluster.replicas.repair.placing import digest, rooms_of
from hedgerow.cluster.replicas.throttle import MAKE_WAY, make_way
from hedgerow.errors import Unavailable
from hedgerow.storage.coding.fragments import name_of
from hedgerow.storage.objects import epoch_of
from hedgerow.storage.reserve import using_reserve
from hedgerow.storage.urgency import putting_cold

BUSY_SECONDS = 0.5
"""A node counts as busy for this long after a user's put or read."""


def are_users_busy(disk: Disk) -> bool:
    return time.monotonic() < disk.used_at + BUSY_SECONDS


def repair_handlers(disk: Disk, peers: Peers) -> dict[str, Handler]:
    feed, maker, drops = Feed(peers.live, disk), Maker(disk, peers), Drops(disk.notes)
    arriving_bytes = 0

    async def give(gift: Gift) -> Receipt:
        nonlocal arriving_bytes
        stored = gift.stored if gift.may_be_damaged else await sound(gift.stored)
        for key in () if gift.replaces else await asyncio.to_thread(disk.objects.holding, stored):
            del stored[key]
        rooms, size_bytes, crowded_out = rooms_of(disk, disk.progress().stored_bytes), 0, []
        for key in list(stored):
            if arriving_bytes + size_bytes + len(stored[key]) <= rooms[gift.effects[key]]:
                size_bytes += len(stored[key])
            else:
                crowded_out.append(key)
                del stored[key]
        arriving_bytes += size_bytes
        try:
            with putting_cold(), using_reserve():
                await disk.put_fetched(stored, replaces=gift.replaces, undeletes=gift.undeletes)
        finally:
            arriving_bytes -= size_bytes
        return Receipt(are_users_busy(disk), crowded_out)

    async def read_back(request: Versioned) -> list[bytes | None]:
        if disk.progress().version < request.version:
            raise Unavailable("the keeper may yet carry out drops for an older map")
        epochs = {epoch: list(keys) for epoch, keys in groupby(sorted(request.keys), epoch_of)}
        for epoch, keys in epochs.items():
            await disk.objects.settle(epoch, map(name_of, keys))
        found = await maker.fetch(peers.live.me.id, sorted(request.keys))
        for epoch in sorted(set(map(epoch_of, found))):
            await disk.objects.sync(epoch)
        if disk.fence() > request.version:
            raise Unavailable("the disk may have been listed for a newer layout before these came")
        return [digest(found[key]) if key in found else None for key in request.keys]

    async def drop(order: Versioned) -> None:
        if order.voters_term >= peers.live.map.voters_term:
            await asyncio.to_thread(drops.order, order.version, order.keys)

    return {
        **messages.FEED.served_by(lambda request: asyncio.to_thread(feed.read, request)),
        **messages.LIST.served_by(lambda request: asyncio.to_thread(list_page, disk, request)),
        **messages.MAKE.served_by(Sharer(peers, maker).make),
        **MAKE_WAY.served_by(lambda _: asyncio.to_thread(make_way, peers.live.me)),
        **messages.GIVE.served_by(give),
        **messages.READ_BACK.served_by(read_back),
        **messages.DROP.served_by(drop),
    }
