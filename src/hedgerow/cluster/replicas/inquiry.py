"""Asks every machine what it has of some objects. Only this says that one is absent or lost."""

import asyncio
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.map.coverage import coverage
from hedgerow.cluster.map.live import FOLLOW_SECONDS, LiveMap
from hedgerow.cluster.replicas.messages import Found, Reports
from hedgerow.cluster.replicas.placement import Placement
from hedgerow.cluster.replicas.stragglers import Stragglers
from hedgerow.errors import Unavailable
from hedgerow.storage.copies import Copies, State
from hedgerow.storage.objects import epoch_of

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
