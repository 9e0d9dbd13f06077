"""Decides which holders one read asks, and puts their answers together. It does no I/O.

A healthy read asks for each stretch from the piece that has it. Failing that, it asks any k fragments for the same
*columns*: that range of their bodies. A whole copy is the one piece at k = 1.
"""

from collections.abc import Callable, Container, Iterator
from typing import NamedTuple, TypeAlias

from hedgerow.storage.coding.fragments import WHOLE, Given, Held, Read, held_of, key_of
from hedgerow.storage.coding.pieces import Cut
from hedgerow.storage.objects import Bytes, Span, matches

Ask: TypeAlias = tuple[str, Read]
"""With a machine's id."""
_Range: TypeAlias = tuple[int, int, int | None]
"""A fragment's number, and where in its body to start and stop."""


class Lead(NamedTuple):
    """Where an object may be."""

    k: int
    holders: dict[int, list[str]]
    """The ids for each number, the best first."""


class Search:
    def __init__(
        self,
        name: str,
        span: Span | None,
        size_bytes: int,
        leads: Iterator[Lead],
        lead_for: Callable[[int], Lead],
    ) -> None:
        """`size_bytes` is a guess, until a fragment says. `lead_for` a k is followed if a holder shows that k."""
        self.name, self.span = name, span
        self.size_bytes = max(size_bytes, span.offset + span.length if span else 0)
        self.lead: Lead | None = next(leads, None)
        """None once it has given up."""
        self.data: Bytes | None = None
        self.is_ready = False
        """Whether it is time to `finish`."""
        self.was_misled = False
        """Whether a holder showed another cut than was guessed."""
        self.doubted: set[str] = set()
        """The machines that gave bytes for a result that proved wrong. At least one is at fault."""
        self._leads, self._lead_for = leads, lead_for
        self._shown: dict[int, Lead | None] = {}
        """The ks that holders have shown, each with its lead until that is followed."""
        self._got: dict[tuple[int, _Range], tuple[str, Bytes]] = {}
        """By k and range."""
        self._asked: set[Ask] = set()
        self._lacking: set[tuple[str, str]] = set()

    def needs(self, ailing: Container[str], late: Container[str]) -> list[Ask]:
        """What to ask for next. It does without the `late` if it can, and then without the `ailing`."""
        self.is_ready = False
        while self.lead:
            plans = [self._plan(self.lead, group, ailing, late) for group in self._groups(self.lead.k)]
            if None not in plans:
                waits = [ask for plan in plans for ask in plan or ()]
                self.is_ready = not waits
                self._asked.update(new := [ask for ask in dict.fromkeys(waits) if ask not in self._asked])
                return new
            self._turn()
        return []

    def note(self, ask: Ask, given: Given | None) -> None:
        id, read = ask
        self._asked.discard(ask)
        if given and self.lead:
            cuts = Cut(self.size_bytes, self.lead.k), Cut(given.size_bytes or self.size_bytes, given.held.k)
            self.was_misled |= cuts[0].k != cuts[1].k or cuts[0].piece_bytes != cuts[1].piece_bytes
        if given and given.held.k > 1:
            self.size_bytes = given.size_bytes
            body = range(Cut(given.size_bytes, given.held.k).body_bytes(given.held.number))
            given = given if len(given.data) == len(body[read.start : read.stop]) else None
            if self.span and self.span.offset + self.span.length > self.size_bytes:
                self.lead = None
        if not given or given.held != held_of(read.key):
            self._lacking.add((id, read.key))
        if given and self.lead and (id, key_of(self.name, given.held)) not in self._lacking:
            k, number = given.held
            self._got.setdefault((k, (number, read.start, read.stop)), (id, given.data))
            if k == self.lead.k:
                self._shown[k] = None
            elif k not in self._shown:
                holders = self._lead_for(k).holders
                self._shown[k] = Lead(k, holders | {number: [id, *holders.get(number, ())]})
                if self.lead.k not in self._shown:
                    self._turn()

    def finish(self) -> None:
        """Set `data`, unless the bytes are wrong. Only a report can say which of several fragments is at fault."""
        assert self.lead
        cut, parts, givers = Cut(self.size_bytes, k := self.lead.k), list[Bytes](), set[str]()

        def got(wanted: _Range) -> Bytes:
            id, data = self._got[k, wanted]
            givers.add(id)
            return data

        for group in self._groups(k):
            if all((k, it) in self._got for it in group):
                parts += map(got, group)
                continue
            first, last = _columns(group)
            held = {n: got((n, first, last)) for n in self.lead.holders if (k, (n, first, last)) in self._got}
            bodies = cut.rebuild(held, [number for number, _, _ in group], first, last)
            for (_, start, stop), body in zip(group, bodies, strict=True):
                parts.append(body[start - first : None if stop is None else stop - first])
        self.is_ready = False
        if matches(self.name, self.span, data := parts[0] if len(parts) == 1 else b"".join(parts)):
            self.data = data
        else:
            self.doubted |= givers
            self._lacking.update((id, self.name) for id in givers)
            if k > 1 or not givers:
                self._turn()
        self._got.clear()

    def _turn(self) -> None:
        self.lead = next(filter(None, self._shown.values()), None) or next(self._leads, None)
        if self.lead and self.lead.k in self._shown:
            self._shown[self.lead.k] = None

    def _groups(self, k: int) -> list[list[_Range]]:
        """The stretches, in order. Those of a group share their columns."""
        if not self.span:
            return [[(number, 0, None) for number in range(k)]]
        offset, length = self.span[:2]
        if k == 1:
            return [[(WHOLE.number, offset, offset + length)]]
        cut = Cut(self.size_bytes, k)
        stretches: list[_Range] = [*cut.stretches(offset, length)]
        return [stretches] if length > cut.piece_bytes else [[stretch] for stretch in stretches]

    def _plan(
        self, lead: Lead, group: list[_Range], ailing: Container[str], late: Container[str]
    ) -> list[Ask] | None:
        """The answers to wait for, or None if this lead cannot give the group."""
        k, columns = lead.k, _columns(group)
        if not (left := [it for it in group if (k, it) not in self._got]):
            return []

        def best(wanted: _Range) -> tuple[int, bool, Ask] | None:
            read = Read(key_of(self.name, Held(k, wanted[0])), *wanted[1:])
            found = None
            for id in lead.holders.get(wanted[0], ()):
                if (id, read.key) not in self._lacking:
                    option = 2 if id in late else id in ailing, (id, read) not in self._asked, (id, read)
                    if not (option[0] or self._asked):
                        return option
                    found = found if found and found[:2] <= option[:2] else option
            return found

        direct = [option for it in left if (option := best(it))]
        trouble = max(option[0] for option in direct) if len(direct) == len(left) else 3
        if k > 1 and (trouble or len(self._got) >= k):
            others = [it for number in lead.holders if (k, it := (number, *columns)) not in self._got]
            if (count := k - len(lead.holders) + len(others)) <= 0:
                return []
            around = sorted(filter(None, map(best, others)), key=lambda option: option[:2])[:count]
            if len(around) == count and around[-1][0] < trouble:
                return [ask for _, _, ask in around]
        return [ask for _, _, ask in direct] if trouble < 3 else None


def _columns(group: list[_Range]) -> tuple[int, int | None]:
    if len(group) == 1 or group[0][2] is None:
        return group[0][1:]
    return 0, group[0][2]
