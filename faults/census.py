"""Tries the loss of every minority on what the disks hold, whatever `check` and `status` say."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import Path

from faults import fragments
from faults.fragments import Fragment
from hedgerow.storage.coding.pieces import Cut

MOST_COST = 2.2
LARGE_BYTES = 1 << 20
LEAST_CODED_ZONES = 5
MOST_SKEW = 2
LEAST_COMPARED = 100
SHOWN = 3


class Census:
    def __init__(self, disks: Iterable[tuple[int, Path]]) -> None:
        """Each disk is a zone and a node's data folder."""
        self._zones = set[int]()
        self.held = defaultdict[str, list[tuple[int, Fragment]]](list)
        """By name, the sound fragments, each with its zone."""
        self.whose: Mapping[str, str] = {}
        self.noted_lost = set[str]()
        self._counts = dict[tuple[int, Path], int]()
        for zone, data in disks:
            self._zones.add(zone)
            self._counts[zone, data] = 0
            self.noted_lost.update(path.name for path in data.glob("repair/lost/*"))
            for fragment in filter(Fragment.is_sound, fragments.on_disk(data)):
                self.held[fragment.name].append((zone, fragment))
                self._counts[zone, data] += 1
        self._minority = (len(self._zones) - 1) // 2
        self.readable = {name for name in self.held if self._survives(name, ())}

    def _survives(self, name: str, lost: Collection[int]) -> bool:
        left = {(it.k, it.number) for zone, it in self.held[name] if zone not in lost}
        return any(count >= k for k, count in Counter(k for k, _ in left).items())

    def short(self) -> set[str]:
        return (self.held.keys() | self.noted_lost) - self.readable | self.at_risk()

    def at_risk(self, failures: int | None = None, damaged: Mapping[str, Collection[int]] = {}) -> set[str]:
        """The objects that some minority, or so many zones, would take along. One's `damaged` zones are among them."""

        def worst_losses(name: str) -> Iterator[tuple[int, ...]]:
            hit = damaged.get(name, ())
            if (more := (self._minority if failures is None else failures) - len(hit)) < 0:
                return iter(())
            holders = {zone for zone, _ in self.held[name]}
            others = holders.difference(hit)
            losses = ((*hit, *it) for it in itertools.combinations(others, min(more, len(others))))
            kinds = {(it.k, it.number if it.k > 1 else zone) for zone, it in self.held[name]}
            are_alike = len(self.held[name]) == len(holders) == len(kinds) and len(dict(kinds)) == 1
            return itertools.islice(losses, 1 if are_alike else None)

        return {it for it in self.readable if not all(self._survives(it, lost) for lost in worst_losses(it))}

    def _is_miscoded(self, name: str) -> bool:
        """Each fragment takes part in a decoding."""
        for k in {it.k for _, it in self.held[name]} - {1}:
            found = list({it.number: it for _, it in self.held[name] if it.k == k}.values())
            for first in range(0, len(found) * (len(found) >= k), k):
                bodies = {it.number: it.body for it in (2 * found)[first : first + k]}
                if not fragments.is_named(name, bytes(Cut(found[0].object_bytes, k).decode(bodies))):
                    return True
        return False

    def cost(self) -> float:
        """The disk that large objects take, over their size."""
        large = [self.held[it] for it in self.readable if self.held[it][0][1].object_bytes >= LARGE_BYTES]
        taken = sum(len(it.stored) for held in large for _, it in held)
        return taken / max(sum(held[0][1].object_bytes for held in large), 1)

    def violations(self, earlier: "Census | None" = None) -> list[str]:
        """For a store that is idle, whole and collected."""
        if earlier and (new := self.held.keys() - earlier.held.keys()):
            return self.blame(6, new, "were written by an idle store")
        found = [
            *self.blame(1, self.at_risk(), "would not survive some minority"),
            *self.blame(1, set(filter(self._is_miscoded, self.readable)), "decode to other bytes"),
            *self.blame(6, self.held.keys() - self.readable, "have left fragments, too few to decode"),
        ]
        if len(self._zones) >= LEAST_CODED_ZONES and self.cost() > MOST_COST:
            found.append(f"promise 6: large objects take {self.cost():.2f} times their size")
        return found

    def unevenness(self) -> list[str]:
        """Each zone is due as many fragments as any other, and its machines share them."""
        sizes, of_a_zone = (
            Counter(zone for zone, _ in self._counts),
            sum(self._counts.values()) / len(self._zones),
        )
        return [
            f"{data} holds {count} fragments, and is due {due:.0f}"
            for (zone, data), count in self._counts.items()
            if (due := of_a_zone / sizes[zone]) >= LEAST_COMPARED
            and not due / MOST_SKEW <= count <= due * MOST_SKEW
        ]

    def blame(self, promise: int, names: Collection[str], what: str) -> list[str]:
        return [f"promise {promise}: {self.describe(names, what)}"] if names else []

    def describe(self, names: Collection[str], what: str) -> str:
        whose = Counter(self.whose[name] for name in names if name in self.whose)
        some = "; ".join(map(self.account_of, sorted(names)[:SHOWN]))
        return f"{len(names)} objects {what}: {dict(whose)}. By zone, k and number: {some}"

    def account_of(self, name: str) -> str:
        held = self.held.get(name, [])
        start = next((repr(it.body[:16]) for _, it in held if not it.number), "")
        return f"{name} {start} {self.whose.get(name, '')} {sorted((zone, it.k, it.number) for zone, it in held)}"

    def __str__(self) -> str:
        by_k = Counter(max(it.k for _, it in self.held[name]) for name in self.readable)
        return (
            f"objects by k: {dict(sorted(by_k.items()))}; large ones take {self.cost():.2f} times their size"
        )
