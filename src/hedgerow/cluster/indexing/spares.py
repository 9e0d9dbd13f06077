"""Every voter keeps idle copies of the runs that are small, but would take a read of many writes to make again.

A share has three holders, and a larger minority may fail. While the store serves at all, some voter is left.
See `journal/spare-runs.md`.
"""

import asyncio
from collections.abc import Collection
from contextlib import suppress
from typing import NoReturn

from hedgerow.cluster.calls.peers import Peers, ranked
from hedgerow.cluster.indexing import folders
from hedgerow.cluster.indexing.copying import fetch, runs_on
from hedgerow.cluster.indexing.protocol import Listed
from hedgerow.cluster.map.record import Share
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable
from hedgerow.format.claims import SLOTS
from hedgerow.index.run import Damaged, Run
from hedgerow.index.slots import members
from hedgerow.storage.mounts import disk_usage
from hedgerow.storage.reserve import reserve_bytes

_BYTES_A_WRITE = 16 << 10
"""In all slots together, which is about a thousand rows. The time for larger writes goes by their rows."""
_MOST_BYTES = 2 << 30
_RESERVES_LEFT = 3
_PAUSE_SECONDS = 3
_REST, _LONGEST_REST_SECONDS = 10, 60
"""It rests this many times as long as it took to copy."""


async def keep_spares(peers: Peers) -> NoReturn:
    clock = asyncio.get_running_loop().time
    while True:
        await asyncio.sleep(_PAUSE_SECONDS * max(len(peers.live.map.index), 1))
        with suppress(Unavailable, OSError, Damaged):
            began = clock()
            if await _renew(peers):
                await asyncio.sleep(min(_REST * (clock() - began), _LONGEST_REST_SECONDS))


async def _renew(peers: Peers) -> bool:
    """Returns whether it copied anything."""
    map, me = peers.live.map, peers.live.me
    shares = [it for it in map.index if me.id in map.voters and me.id not in it.holders]
    sources: dict[Listed, Node] = {}
    for share in shares:
        sources |= await _runs_of(peers, share)
    kept = await asyncio.to_thread(folders.spare_runs, me)
    disk = await asyncio.to_thread(disk_usage, me.data)
    free_bytes = disk.free - _RESERVES_LEFT * reserve_bytes(disk.total)
    room_bytes = room_before = min(free_bytes, _MOST_BYTES - sum(it.size_bytes for it in kept))
    wanted = {folders.path_of(me, folders.as_spare(it)): it for it in sources if _is_light(it)}
    for run in wanted.values():
        if folders.as_spare(run) not in kept and run.size_bytes <= room_bytes:
            await _copy(peers, sources[run], run)
            room_bytes -= run.size_bytes
    for old in kept:
        slots = members(old.extent.slots & sum(it.slots for it in shares))
        is_outdated = all(old.extent.last <= _reach(sources, slot) for slot in slots)
        if ((path := folders.path_of(me, old)) not in wanted and is_outdated) or free_bytes < 0:
            await asyncio.to_thread(path.unlink)
    return room_bytes < room_before


async def _runs_of(peers: Peers, share: Share) -> dict[Listed, Node]:
    """Always of the same holder while it is well, since each has merged its own."""
    for holder in peers.healthy_first(
        ranked(peers.live.me.name, map(peers.live.node, share.holders)), "home"
    ):
        if runs := [it for it in await runs_on(peers, holder) if folders.slots_of(it.folder) == share.slots]:
            return dict.fromkeys(runs, holder)
    return {}


async def _copy(peers: Peers, holder: Node, run: Listed) -> None:
    path = folders.path_of(peers.live.me, folders.as_spare(run))
    scratch = await asyncio.to_thread(folders.prepare_for_spare, path)

    def finish() -> None:
        Run(path, scratch)
        scratch.rename(path)

    try:
        await fetch(peers, holder, run.folder, run.extent, scratch)
        await asyncio.to_thread(finish)
    finally:
        await asyncio.to_thread(scratch.unlink, missing_ok=True)


def _is_light(run: Listed) -> bool:
    first, last, slots = run.extent
    return run.size_bytes * SLOTS <= _BYTES_A_WRITE * (last + 1 - first) * slots.bit_count()


def _reach(runs: Collection[Listed], slot: int) -> int:
    """How far its holders have it with no gap. Emptied ones must outdate no spare."""
    reach = 0
    for first, last, slots in sorted(it.extent for it in runs if folders.slots_of(it.folder) >> slot & 1):
        if slots >> slot & 1 and first <= reach + 1:
            reach = max(reach, last)
    return reach
