"""Asks every machine what it has of some objects, or of an epoch. Only this says that one is absent or lost."""

import asyncio
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.map.coverage import Report, coverage
from hedgerow.cluster.map.live import FOLLOW_SECONDS, LiveMap
from hedgerow.cluster.replicas.messages import AUDIT, Audit, Found, Reports
from hedgerow.cluster.replicas.placement import Placement
from hedgerow.cluster.replicas.stragglers import Stragglers
from hedgerow.errors import Unavailable
from hedgerow.storage.coding.fragments import Held
from hedgerow.storage.copies import Copies, State
from hedgerow.storage.object_logs.held import SOUND, AuditCursor, Audited
from hedgerow.storage.objects import epoch_of, epoch_prefix

_MOST_ROUNDS = 8


class Finding(NamedTuple):
    state: State
    found: dict[str, Found]
    """By id, from those that answered."""

    @property
    def is_readable(self) -> bool:
        return self.state in ("covered", "readable")

    def repeats(self, earlier: "Finding") -> bool:
        held = [{id: it.sound for id, it in each.found.items() if it.sound} for each in (self, earlier)]
        return self.state == earlier.state and held[0] == held[1]


class Inquiry:
    def __init__(self, live: LiveMap, stragglers: Stragglers) -> None:
        self._live = live
        self._placement = Placement.following(live)
        self._stragglers = stragglers

    async def find(
        self,
        method: Method[list[str], Reports],
        names: Sequence[str],
        *,
        until_readable: bool = False,
        suspects: Collection[str] = (),
    ) -> dict[str, Finding]:
        """Each object's state. A fragment may move between two looks, so "absent" and "lost" take two rounds with the
        same answers.

        It waits for the `suspects` only if the others leave something unknown.
        """
        settled, earlier = dict[str, Finding](), dict[str, Finding]()
        for _ in range(_MOST_ROUNDS):
            findings, is_timely = await self._round(method, list(names), until_readable, suspects)
            for name, finding in findings.items():
                is_proved = name in earlier and finding.repeats(earlier[name])
                if finding.state == "unknown":  # If all have answered, callers take it for gone.
                    is_proved = is_timely and (is_proved or len(finding.found) < len(self._placement().nodes))
                if finding.is_readable or is_proved:
                    settled[name] = finding
            earlier = findings
            if not (names := [name for name in names if name not in settled]):
                break
            if not is_timely:
                await asyncio.sleep(FOLLOW_SECONDS / 4)
        return settled | {name: Finding("unknown", earlier[name].found) for name in names}

    async def _round(
        self,
        method: Method[list[str], Reports],
        names: list[str],
        until_readable: bool,
        suspects: Collection[str],
    ) -> tuple[dict[str, Finding], bool]:
        """Ask every machine once. Returns the findings, and whether every whole machine had our version of the map."""
        placement = self._placement()

        def finding(replies: Mapping[str, Reports], at: int) -> Finding:
            reports = {id: reply.report(at) for id, reply in replies.items()}
            state = coverage(placement.map, epoch_of(names[at]), reports).state
            return Finding(state, {id: reply.found[at] for id, reply in replies.items()})

        def are_enough(replies: Mapping[str, Reports]) -> bool:
            each = (finding(replies, at) for at in range(len(names)))
            if suspects and all(id in replies or id in suspects for id in placement.by_id):
                return all(it.state != "unknown" for it in each)
            return until_readable and all(it.is_readable for it in each)

        replies = await self._stragglers.each(method, placement.nodes, names, are_enough)
        versions = {it.whole_at for it in replies.values() if it.whole_at is not None}
        findings = {name: finding(replies, at) for at, name in enumerate(names)}
        if denied := [name for name, it in findings.items() if it.state in ("absent", "lost")]:
            # A put may be on newcomers alone, of whom neither we nor those that answered have heard.
            newest = None
            with suppress(Unavailable):
                versions.add(newest := (await self._live.fresh()).version)
            if newest != placement.map.version:
                findings |= {name: Finding("unknown", findings[name].found) for name in denied}
        elif not all(it.is_readable for it in findings.values()):
            with suppress(Unavailable):
                await self._live.at_least(max(versions, default=0))
        return findings, versions <= {placement.map.version}


def copies_of(placement: Placement, slot: int, finding: Finding) -> Copies:
    def named(ids: Iterable[str]) -> list[str]:
        return sorted(placement.by_id[id].name for id in ids if id in placement.by_id)

    found = finding.found
    ks = Counter(held.k for it in found.values() for held in (*it.sound, *it.damaged))
    owners = placement.layout.owners(slot, max(ks, key=lambda k: ks[k] - k, default=1))
    return Copies(
        finding.state,
        intact=named(id for id in found if found[id].sound),
        damaged=named(id for id in found if found[id].damaged),
        missing=named(id for id in owners if id in found and not (found[id].sound or found[id].damaged)),
        unreachable=named(
            id for id in (owners if finding.is_readable else placement.by_id) if id not in found
        ),
    )


# ------------------------------------------------------------------------------------------------------------
# Verifying all of an epoch: each machine reads what it has in the order of its disk, and answers with arrays.
#
# It settles only the objects that can be read, and of which no machine has a doubt. An `Inquiry` decides the others.

_HASH = SOUND["hash"]


class Auditor:
    def __init__(self, placement: Callable[[], Placement], stragglers: Stragglers) -> None:
        self._placement = placement
        self._stragglers = stragglers
        self._judges: dict[tuple[int, tuple[str, ...]], Callable[[bytes], Copies | None]] = {}

    async def verify(self, epoch: int) -> dict[str, Copies]:
        """None are settled during a move, in which two machines could show the same fragment."""
        if len((placement := self._placement()).map.layouts) > 1:
            return {}
        answers = await self._read(placement, epoch)
        if not answers or self._placement().map.version != placement.map.version:
            return {}
        hashes, rows = _table(list(answers.values()))
        if (key := (placement.map.version, tuple(answers))) not in self._judges:
            self._judges = {key: _judge(placement, tuple(answers))}
        prefix = epoch_prefix(epoch)
        names = (prefix + hashes.tobytes().hex(" ", _HASH.itemsize).replace(" ", " " + prefix)).split()
        found = zip(names, map(self._judges[key], rows), strict=False)
        return {name: copies for name, copies in found if copies}

    async def _read(self, placement: Placement, epoch: int) -> dict[str, list[Audited]]:
        """By id, from the machines that answered to the end."""
        answers = {id: list[Audited]() for id in placement.by_id}
        cursors = dict.fromkeys(answers, AuditCursor())
        while cursors:
            nodes = [placement.by_id[id] for id in answers]  # Those that have ended count towards a majority.
            replies = await self._stragglers.each(AUDIT, nodes, Audit(epoch, cursors))
            answers = {id: [*each, replies[id]] for id, each in answers.items() if id in replies}
            cursors = {id: rest for id, reply in replies.items() if (rest := reply.rest)}
        return answers


def _table(answers: list[list[Audited]]) -> tuple[NDArray[np.bytes_], list[bytes]]:
    """The objects without a doubt. Each has a row of pairs of bytes: its slot, and each machine's k and number."""
    held = [np.frombuffer(b"".join(it.sound for it in each), SOUND) for each in answers]
    hashes, places = np.unique(np.concatenate([it["hash"] for it in held]), return_inverse=True)
    doubts = np.frombuffer(b"".join(it.doubtful for each in answers for it in each), _HASH)
    is_plain = ~np.isin(hashes, doubts)
    table = np.zeros((len(hashes), 1 + len(held)), ">u2")
    table[:, 0] = hashes.view(">u2")[:: _HASH.itemsize // 2] >> 4
    ends = np.cumsum([len(it) for it in held])
    for column, (own, at) in enumerate(zip(held, np.split(places, ends), strict=False), 1):
        table[at, column] = own["held"]
        is_plain[at[table[at, column] != own["held"]]] = False  # The machine has two of its fragments.
    return hashes[is_plain], table[is_plain].view(f"V{2 * table.shape[1]}").ravel().tolist()


def _judge(placement: Placement, ids: tuple[str, ...]) -> Callable[[bytes], Copies | None]:
    @cache
    def judge(row: bytes) -> Copies | None:
        pairs = zip(ids, row[2::2], row[3::2], strict=True)
        sound = {id: [Held(k, number)] if k else [] for id, k, number in pairs}
        state = coverage(placement.map, 0, {id: Report(it) for id, it in sound.items()}).state
        finding = Finding(state, {id: Found(it, [], False, False) for id, it in sound.items()})
        return copies_of(placement, int.from_bytes(row[:2]), finding) if finding.is_readable else None

    return judge
