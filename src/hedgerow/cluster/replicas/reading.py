"""Reads objects from where the map suggests. If that fails it asks every machine, and may prove that they are gone."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import cache, partial
from itertools import chain
from typing import Any, TypeAlias

from hedgerow.api.timeouts import HUNG_READ_SECONDS
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.map.record import Layout
from hedgerow.cluster.replicas.asking import Asker
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.inquiry import Finding, Inquiry
from hedgerow.cluster.replicas.messages import FETCH, READ_SMALL, REPORT, SKIM
from hedgerow.cluster.replicas.placement import slot_of, usual_k
from hedgerow.cluster.replicas.search import Lead, Search
from hedgerow.cluster.replicas.stragglers import Patience, SoftSemaphore, Stragglers, suspects
from hedgerow.errors import Unavailable
from hedgerow.storage.coding import fragments
from hedgerow.storage.coding.fragments import WHOLE, can_outvote, key_of, piecings
from hedgerow.storage.gathering import Wanted
from hedgerow.storage.objects import (
    Absent,
    Bytes,
    Damaged,
    Lost,
    Span,
    digest_of,
    epoch_of,
    is_intact,
    passes,
)
from hedgerow.util.tasks import Cache, abandon, map_limited, pace, spawn

READS_AT_ONCE = 4096
CACHED_READS_A_TURN = 32
OBJECTS_KNOWN = 20_000
LATE_INQUIRIES_AT_ONCE = 2
"""Many reads are late together if their holders are busy, and each inquiry would be another call to every machine. So
few run at once."""
_COST_OF_A_LEAD = 10

_Nearness: TypeAlias = Callable[[str], Any]


class Reader:
    def __init__(self, disk: Disk, peers: Peers) -> None:
        self._disk = disk
        self._peers = peers
        self._live = peers.live
        self._asker = Asker(disk, peers)
        self._inquiry = Inquiry(peers.live, Stragglers(peers))
        self._known = Cache[tuple[int, int, Lead | None]](OBJECTS_KNOWN)
        """The size and k of objects that were guessed wrongly, and their holders if those had to be asked for."""
        self._late_turns = SoftSemaphore(LATE_INQUIRIES_AT_ONCE, HUNG_READ_SECONDS)
        self._reports: set[tuple[str, str]] = set()

    async def get(self, name: str, span: Span | None) -> Bytes:
        data = self._at_hand(name, span)
        return (await self._read([(name, span)]))[0] if data is None else data

    async def get_many(self, wanted: Sequence[Wanted]) -> list[Bytes]:
        found: dict[int, Bytes] = {}
        for position, (name, span) in enumerate(wanted):
            # Whole objects are read once, and many to a log, so finding them together saves more.
            if span and (data := self._at_hand(name, span)) is not None:
                found[position] = data
                if len(found) % CACHED_READS_A_TURN == 0:
                    await asyncio.sleep(0)
        left = [at for at in range(len(wanted)) if at not in found]
        for start in range(0, len(left), READS_AT_ONCE):
            some = left[start : start + READS_AT_ONCE]
            found.update(zip(some, await self._read([wanted[at] for at in some]), strict=True))
        return [found[at] for at in range(len(wanted))]

    def _at_hand(self, name: str, span: Span | None) -> Bytes | None:
        """The bytes, if a whole copy is in this machine's page cache."""
        layout = self._live.map.layouts_of(epoch_of(name))[0]
        k = known[1] if (known := self._known.get(name)) else usual_k(layout, _likely_size(span))
        if k == 1 and self._live.me.id in layout.owners(slot_of(name), 1):
            return self._disk.objects.get_cached(name, span)
        return None

    async def _read(self, wanted: Sequence[Wanted]) -> list[Bytes]:
        nearness = self._asker.nearness()
        searches = [self._guess(name, span, nearness) for name, span in wanted]
        inquiring: list[asyncio.Task[dict[Search, Bytes]]] = []

        def inquire() -> bool:
            """Ask every machine, beside the calls that seem hung. Its data, or its proof of a loss, ends the wait for
            them."""
            if not inquiring:
                inquiring.append(spawn(self._inquire_in_turn(searches)))
                inquiring[0].add_done_callback(interrupt)
            return False

        def interrupt(task: asyncio.Task[Any]) -> None:
            if not task.cancelled() and isinstance(task.exception(), Lost | None):
                with suppress(RuntimeError):  # The wait is over already.
                    limit.reschedule(0)

        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(None) as limit:
                    await self._asker.run(searches, inquire)
            found = await inquiring[0] if limit.expired() else {}
        finally:
            abandon(inquiring)
        for search in searches:
            self._learn(search, None)
        if failed := [it for it in searches if it.data is None and it not in found]:
            found |= await self._inquire(failed)
        return [found[it] if it.data is None else it.data for it in searches]

    def _guess(self, name: str, span: Span | None, nearness: _Nearness) -> Search:
        layouts = self._live.map.layouts_of(epoch_of(name))
        size_bytes, k, lead = self._known.get(name) or (_likely_size(span), 0, None)

        def leads() -> Iterator[Lead]:
            if lead:
                yield lead
                self._known.discard(name)
            for layout in reversed(layouts):
                yield _lead(layout, name, nearness, k or usual_k(layout, size_bytes))

        return Search(name, span, size_bytes, leads(), partial(_lead, layouts[-1], name, nearness))

    def _learn(self, search: Search, lead: Lead | None) -> None:
        if search.data is None or not search.lead:
            self._known.discard(search.name)
        elif lead or search.was_misled:
            cost = _COST_OF_A_LEAD if lead else 1
            self._known.put(search.name, (search.size_bytes, search.lead.k, lead), cost)
        for id in sorted(search.doubted):
            if (id, search.name) not in self._reports:
                self._reports.add((id, search.name))
                spawn(self._report(id, search.name))

    async def _inquire_in_turn(self, searches: list[Search]) -> dict[Search, Bytes]:
        async with self._late_turns.take():
            return await self._inquire([it for it in searches if it.data is None])

    async def _inquire(self, failed: list[Search]) -> dict[Search, Bytes]:
        """Read what the map did not lead to: first from what machines list, then from what they have verified, and last
        by trying fragments until they match the name."""
        found, wholes = dict[Search, Bytes](), dict[str, Bytes | None]()
        for method in SKIM, REPORT:
            names = sorted({search.name for search in failed})
            findings = await self._inquiry.find(
                method, names, until_readable=True, suspects=suspects(self._peers)
            )
            for name, finding in findings.items():
                if finding.state == "absent" or (method is REPORT and not finding.is_readable):
                    wholes[name] = await self._decode(name) if _may_be_pieced(finding) else None
                    if wholes[name] is None:
                        raise self._failure(name, finding)
            again = [self._follow(it, findings[it.name]) for it in failed]
            await self._asker.run(again, partial(bool, method is SKIM))
            for first, search in zip(failed, again, strict=True):
                self._learn(search, search.lead)
                first.doubted |= search.doubted
                if search.data is not None:
                    found[first] = search.data
            if not (failed := [search for search in failed if search not in found]):
                return found
        for name in sorted({search.name for search in failed}):
            if (whole := wholes.get(name) or await self._decode(name)) is None:
                raise Unavailable(f"no intact copy of object {name} can be read")
            for search in (it for it in failed if it.name == name):
                span = search.span
                found[search] = whole[span.offset : span.offset + span.length] if span else whole
                if not await passes(name, span, found[search]):
                    raise Unavailable(f"object {name} does not have the bytes that were asked for")
        return found

    def _follow(self, failed: Search, finding: Finding) -> Search:
        """A new search, among the holders that an inquiry found.

        Machines that had yet to answer may have what their positions suggest. They come last, unless they may have
        spoilt a read.
        """
        map, nearness, name = self._live.map, self._asker.nearness(), failed.name
        known = finding.found.keys() | failed.doubted
        leads: dict[int, Lead] = {}
        for id in sorted(finding.found, key=nearness):
            for k, number in finding.found[id].sound:
                leads.setdefault(k, Lead(k, {})).holders.setdefault(number, []).append(id)
        leads = dict(
            sorted(leads.items(), key=lambda it: len(it[1].holders) < it[0])
        )  # Those that decode first.
        for k, lead in leads.items():
            for layout in map.layouts:
                for number, ids in _lead(layout, name, nearness, k).holders.items():
                    lead.holders.setdefault(number, []).extend(id for id in ids if id not in known)
        lead_for = partial(_lead, map.layout, name, nearness)
        return Search(name, failed.span, failed.size_bytes, iter(leads.values()), lead_for)

    async def _decode(self, name: str) -> Bytes | None:
        """Fetch every fragment, and try their combinations until one matches the name.

        A fragment with a good checksum may have been made wrongly, and one that is damaged is mostly right.
        """
        kept: list[tuple[str, Bytes]] = []
        finding = (await self._inquiry.find(SKIM, [name]))[name]
        for id, found in finding.found.items():
            for key in (key_of(name, held) for held in found.sound):
                with suppress(Unavailable):
                    [data] = await Patience().wait(
                        node := self._live.node(id), FETCH.call(self._peers, node, [key])
                    )
                    kept += [] if data is None else [(key, data)]

        def work() -> Bytes | None:
            sound = {key: data for key, data in kept if fragments.is_sound(key, data)}
            guesses = chain(fragments.decodings(sound), piecings(kept))
            return next(filter(partial(is_intact, name), guesses), None)

        return await asyncio.to_thread(work)

    def _failure(self, name: str, finding: Finding) -> Unavailable:
        if finding.state == "absent":
            return Absent(f"there is no object {name}")
        if finding.state == "unknown":
            silent = [self._live.node(id).name for id in self._live.map.zones() if id not in finding.found]
            reason = f"no answer from {', '.join(silent)}" if silent else "a node has yet to catch up"
            if damaged := sorted(self._live.node(id).name for id, it in finding.found.items() if it.damaged):
                reason += f"; damaged on {', '.join(damaged)}"
            return Unavailable(f"no intact copy of object {name} can be reached ({reason})")
        if any(it.sound or it.damaged for it in finding.found.values()):
            return Damaged(f"every copy of object {name} is damaged, or too few fragments are left")
        return Lost(f"no node has a copy of object {name} left")

    async def _report(self, id: str, name: str) -> None:
        """Have the holder verify what it has, which puts a damaged one on its list to repair."""
        try:
            with suppress(Unavailable):
                await REPORT.call(self._peers, self._live.node(id), [name])
        finally:
            self._reports.remove((id, name))


def _may_be_pieced(finding: Finding) -> bool:
    counts = Counter(held.k for it in finding.found.values() for held in (*it.sound, *it.damaged))
    return any(can_outvote(k, count) for k, count in counts.items())


def _likely_size(span: Span | None) -> int:
    return span.object_bytes or span.offset + span.length if span else 0


def _lead(layout: Layout, name: str, nearness: _Nearness, k: int) -> Lead:
    row = layout.row(slot := slot_of(name))
    if k > 1:
        return Lead(k, {number: [id] for number, id in enumerate(row)})
    owners = sorted(layout.owners(slot, k), key=nearness)
    return Lead(k, {WHOLE.number: owners + row[len(owners) :]})


# ------------------------------------------------------------------------------------------------------------
# Reading thousands of small objects for upkeep, each from one holder. A `Reader` has every other way to an object.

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
