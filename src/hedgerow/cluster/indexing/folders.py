"""The folders of a node's shares of the index, and what its `home` answers about them."""

import asyncio
from collections import Counter
from collections.abc import Collection, Mapping
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from hedgerow.cluster.calls.serving import Handler
from hedgerow.cluster.indexing.protocol import CRAMPED, IS_MARKED
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.index import histories, run
from hedgerow.index.interface import Slots
from hedgerow.index.run import Damaged, Extent, Run
from hedgerow.storage import own_files

# ------------------------------------------------------------------------------------------------------------
# A node's `index/` has a folder for each share. Its name is the first half of the history's, and then the slots.
#
# The archive's has no slots in its name.

_HALF = 8
_OLD_SPARES = "repair/index"
"""Up to 0.8.0, voters kept copies of small runs there."""
_ENDING_SECONDS = 3
"""A node that no longer holds any share waits this long for its index's process to end, and then removes the
folders."""


def path_of(me: Node, history: str, slots: Slots) -> Path:
    return Path(me.data, "index", f"{history[:_HALF]}{slots:08x}")


def slots_of(folder: str) -> Slots:
    return int(folder[_HALF:], 16)


def runs_in(folder: Path) -> list[tuple[Extent, int]]:
    """The extent and size of each run in a folder."""
    found = []
    for path in own_files.files(folder, run.NAME):
        with suppress(OSError):
            found.append((Extent.of(path.name), path.stat().st_size))
    return found


def prepare(me: Node, history: str, slots: Slots) -> Path:
    """A share's folder. A new one starts with hard links to the node's runs that have any of its slots, which the shard
    tests before it uses them."""
    folder, others = path_of(me, history, slots), _folders(me)
    with suppress(OSError):  # What is not linked is copied.
        folder.mkdir(parents=True)
        for other in [it for it in others if slots_of(it.name)]:
            for path in own_files.files(other, run.NAME) if other.name[:_HALF] == history[:_HALF] else ():
                if Extent.of(path.name).slots & slots:
                    with suppress(OSError):
                        (folder / path.name).hardlink_to(path)
    return folder


def sizes(me: Node) -> Counter[Slots]:
    """The bytes of each share's ids. A run's values and its other slots need no memory."""
    found = Counter[Slots]()
    for folder in _folders(me):
        slots = slots_of(folder.name)
        for path in own_files.files(folder, run.NAME):
            with suppress(OSError, Damaged):
                if (its := Extent.of(path.name).slots) & slots:
                    found[slots] += (
                        Run(path).parts.value_entries * (its & slots).bit_count() // its.bit_count()
                    )
    return found


def remove(me: Node, but: Collection[Path] = ()) -> None:
    for folder in {*_folders(me)} - {*but}:
        histories.remove_all(folder)
    own_files.remove(Path(me.data, "index"), run.OLD_NAME)


async def remove_when_unused(live: LiveMap) -> NoReturn:
    """Remove the index's folders whenever this node has no share. The index's own process cannot, since it then does
    not run."""

    async def clear(_: bool) -> None:
        await asyncio.sleep(_ENDING_SECONDS)
        await asyncio.to_thread(remove, live.me)

    await asyncio.to_thread(histories.remove_all, Path(live.me.data, _OLD_SPARES))
    await live.run_with(lambda: not live.me.index or None, clear)


def _folders(me: Node) -> list[Path]:
    return own_files.folders(Path(me.data, "index"), histories.NAME)


# ------------------------------------------------------------------------------------------------------------
# What a node's `home` answers about its index.

_MEMORY_SHARE = 1 / 3
"""Of a node's memory, for the ids of one share."""


def home_handlers(cluster: Cluster, me: Node) -> Mapping[str, Handler]:
    async def is_marked(_: None) -> bool:
        return any(it.index for it in cluster.nodes if it.name == me.name)

    async def cramped(_: None) -> list[Slots]:
        room = cluster.memory_gb_per_core * 1e9 * me.cores * _MEMORY_SHARE
        return [slots for slots, size in (await asyncio.to_thread(sizes, me)).items() if size > room]

    return IS_MARKED.served_by(is_marked) | CRAMPED.served_by(cramped)
