"""Reading thousands of small objects for upkeep, each from one holder. A `Reader` has every other way to an object."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from functools import cache

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.messages import READ_SMALL
from hedgerow.cluster.replicas.placement import slot_of
from hedgerow.errors import Unavailable
from hedgerow.storage.objects import digest_of
from hedgerow.util.pace import pace
from hedgerow.util.tasks import map_limited

_NAMES_A_CALL = 4096
_HASHES_A_STEP = 512
_PATIENCE_SECONDS = 3
_AVOIDED_SECONDS = 10 * _PATIENCE_SECONDS
"""So a disk that hangs takes at most a tenth of the reader's time."""


class SmallReader:
    def __init__(self, disk: Disk, peers: Peers) -> None:
        self._disk = disk
        self._peers = peers
        self._owners = peers.live.derived(lambda map: cache(lambda slot: tuple(map.layout.owners(slot, 1))))

    async def get(self, names: Sequence[str]) -> dict[str, bytes]:
        live, found = self._peers.live, dict[str, bytes]()
        owners_of, me = self._owners(), live.me

        @cache
        def holder(owners: tuple[str, ...]) -> str:
            nearest_first = sorted(
                map(live.node, owners), key=lambda it: (it.id != me.id, it.zone != me.zone)
            )
            return self._peers.healthy_first(nearest_first, "blobs")[0].id

        async def read(call: tuple[str, list[str]]) -> None:
            for at, (name, data) in enumerate((await self._ask(*call)).items()):
                if not at % _HASHES_A_STEP:
                    await pace.give_way()
                if name.endswith(digest_of(data).hex()):
                    found[name] = data

        asked = defaultdict[str, list[str]](list)
        for name in names:
            asked[holder(owners_of(slot_of(name)))].append(name)
        await map_limited(
            read,
            [
                (id, own[at : at + _NAMES_A_CALL])
                for id, own in asked.items()
                for at in range(0, len(own), _NAMES_A_CALL)
            ],
        )
        return found

    async def _ask(self, id: str, names: list[str]) -> dict[str, bytes]:
        live = self._peers.live
        with suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(_PATIENCE_SECONDS):
                if id == live.me.id:
                    return await self._disk.objects.read_small(names)
                return await READ_SMALL.call(self._peers, live.node(id), names)
        self._peers.avoid(live.node(id), "blobs", _AVOIDED_SECONDS)
        return {}
