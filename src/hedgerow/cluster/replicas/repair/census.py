"""Reading other nodes' catalogs: all side by side in the order of names, or one as a feed of its news."""

from collections.abc import Collection, Mapping
from itertools import product
from typing import NamedTuple

import numpy as np

from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.map.record import Layout, Map
from hedgerow.cluster.replicas.catalog_file import Summary, reading
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.messages import Cursor, Era
from hedgerow.cluster.replicas.names import (
    ENCODING,
    END,
    NAME,
    Entries,
    Mask,
    are_among,
    distinct,
    entries_in,
    epoch_at,
    epochs_of,
    joined,
    ks_of,
    names_of,
    pack,
    slots_of,
)
from hedgerow.cluster.replicas.repair.messages import FeedPage, FeedRequest, ListPage, ListRequest
from hedgerow.cluster.replicas.repair.plans import (
    are_in_place,
    are_numbered_for,
    are_owned,
    era_of,
    have_the_usual_k,
    owners_of,
    positions,
    zone_positions,
)

# ------------------------------------------------------------------------------------------------------------
# All machines' catalogs side by side, a page at a time, in the order of names.

PAGE_ENTRIES = 50_000


def list_page(disk: Disk, request: ListRequest) -> ListPage:
    is_whole, slots = disk.is_whole(), np.frombuffer(request.slots, np.bool_)
    found, room, end = [], PAGE_ENTRIES, END

    def asked(entries: Entries) -> Entries:
        return distinct(entries[slots[slots_of(entries)] & (entries >= request.start)])

    wanted = asked(pack(disk.wanted())).tobytes()
    with reading(disk.catalog) as catalog:
        for epoch in catalog.numbers(epoch_at(request.start), request.last_epoch):
            entries = asked(catalog.entries(epoch))
            if len(names := distinct(names_of(entries))) > room:
                end = names[room : room + 1].tobytes()
                found.append(entries[entries < end])
                break
            found.append(entries)
            room -= len(names)
        return ListPage(joined(found).tobytes(), end, catalog.saved_summary().version, is_whole, wanted)


def unheard(map: Map, layout: Layout, heard: Collection[str]) -> set[str]:
    """The layout's zones of which some machine is not among these."""
    zones = map.zones()
    return {zones[id] for id in layout.machines if id not in heard}


class Census(NamedTuple):
    map: Map
    held: dict[str, Entries]
    """Each machine's entries in order, by its id."""
    end: bytes
    wanted: Entries

    @classmethod
    def of(cls, map: Map, pages: Mapping[str, ListPage]) -> "Census":
        end = min((page.end for page in pages.values()), default=END)
        held = {id: entries_in(page.entries) for id, page in pages.items()}
        wanted = joined(entries_in(page.wanted) for page in pages.values())
        return cls(map, {id: it[it < end] for id, it in held.items()}, end, wanted[wanted < end])

    def untidy(self) -> Entries:
        """The entries of each object that is not just as the last layout wants it.

        Those that are only missed count too. What is left of them may be on a retiring machine that was not heard.
        """
        layout, every = self.map.layout, joined(self.held.values())
        stray = [entries[~are_in_place(entries, layout, id)] for id, entries in self.held.items()]
        encodings, counts = _counted(every)
        short = encodings[(counts != _owners(encodings, layout)) | self._are_thinned(encodings)]
        missed = self.wanted[~are_among(self.wanted, encodings, NAME)]
        return joined([every[are_among(every, distinct(joined([*stray, short])), NAME)], missed])

    def _are_thinned(self, entries: Entries) -> Mask:
        """Whether a silent leaver takes a fragment that nobody is to replace. The rest look tidy, but are unread."""
        found = np.zeros(len(entries), np.bool_)
        silent = [it.id for it in self.map.machines if it.state == "retiring" and it.id not in self.held]
        for old, id in product(self.map.layouts[:-1], silent):
            has_fewer = _owners(entries, self.map.layout) < _owners(entries, old)
            found |= has_fewer & are_owned(entries, positions(old, id), old.f)
        return found

    def scarce(self) -> dict[str, Entries]:
        """By id, the entries of each object that these machines do not cover in any one layout."""
        safe = distinct(joined(map(self._covered_in, self.map.layouts)))
        return {id: entries[~are_among(entries, safe, NAME)] for id, entries in self.held.items()}

    def _covered_in(self, layout: Layout) -> Entries:
        """The objects that are covered in this layout. Only the fragment with a zone's own number counts, so that none
        counts twice."""
        zones, by_zone = self.map.zones(), dict[str, list[Entries]]()
        for id, entries in self.held.items():
            own = entries[are_numbered_for(entries, zone_positions(self.map, layout, id))]
            by_zone.setdefault(zones[id], []).append(own.astype(ENCODING))
        encodings, counts = _counted(joined(distinct(joined(each)) for each in by_zone.values()))
        return within(self.map, layout, encodings[counts >= ks_of(encodings) + layout.f])


def within(map: Map, layout: Layout, entries: Entries) -> Entries:
    """The entries for whose epochs this layout still counts."""
    return entries if layout is map.layout else entries[epochs_of(entries) >= map.watermark]


def _owners(entries: Entries, layout: Layout) -> np.typing.NDArray[np.intp]:
    return np.minimum(owners_of(entries, layout.f), layout.width)


def _counted(entries: Entries) -> tuple[Entries, np.typing.NDArray[np.intp]]:
    """Each name and k once, and how often it occurs."""
    ordered = np.sort(entries.astype(ENCODING), kind="stable")
    encodings = distinct(ordered)
    return joined([encodings]), np.diff(np.searchsorted(ordered, encodings), append=len(ordered))


# ------------------------------------------------------------------------------------------------------------
# A node's feed: the entries of its catalog, in the order in which its keeper noticed them.
#
# The other nodes follow it, each from where it left off, so repair costs what has changed. The feed gets a new id at
# each start, since the disk may be an old one, and remembers how far it agrees with its earlier selves.

PAGE_NAMES = 50_000


class Feed:
    def __init__(self, live: LiveMap, disk: Disk) -> None:
        self._live = live
        self._disk = disk
        self._followers: dict[tuple[str, Era], Cursor] = {}
        """Where each last asked to go on from."""

    def read(self, request: FeedRequest) -> FeedPage:
        at = np.frombuffer(request.positions, np.uint16)
        with reading(self._disk.catalog) as catalog:
            summary = catalog.saved_summary()
            settled, unsettled = self._settled(summary, request), set[int]()
            entries, room, end = [], PAGE_NAMES, summary.end
            for position, batch in catalog.batches_after(
                position_in(summary, request.cursor) if len(at) else end
            ):
                entries.append(batch[are_owned(batch, at, request.f)])
                # An owner passes over a low k if it has a higher one, though that may not cover the object yet.
                if len(entries[-1]) < len(batch) and (
                    position > settled or not have_the_usual_k(batch, self._live.map.layout).all()
                ):
                    unsettled.add(epoch_at(batch[:1].tobytes()))
                if (room := room - len(batch)) <= 0:
                    end = position
                    break
        return FeedPage(
            cursor=Cursor(summary.feed_id, end),
            entries=joined(entries).tobytes(),
            unsettled=sorted(unsettled),
            more=end < summary.end,
            settled=settled,
            scans=summary.scans,
            whole=self._disk.is_whole(),
            era=summary.era,
            version=summary.version,
        )

    def _settled(self, summary: Summary, request: FeedRequest) -> int:
        if request.era != era_of(map := self._live.map):
            return 0
        self._followers[request.node, request.era] = request.cursor
        others = set(map.layout.machines) - {request.node, self._live.me.id}
        cursors = (self._followers.get((id, request.era), Cursor()) for id in others)
        return min((position_in(summary, cursor) for cursor in cursors), default=0)


def position_in(summary: Summary, cursor: Cursor) -> int:
    """How much of the present feed a follower has had."""
    ends = dict([*summary.earlier, Cursor(summary.feed_id, summary.end)])
    return min(cursor.position, ends.get(cursor.feed_id, 0))
