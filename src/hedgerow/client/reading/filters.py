"""The rows of a commit that pass a filter."""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import TYPE_CHECKING, NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa

from hedgerow.client.reading import questions
from hedgerow.client.reading.streams import Source, prefetch
from hedgerow.errors import InvalidInput
from hedgerow.filters import bits
from hedgerow.format.claims import I64, Mask
from hedgerow.service import messages
from hedgerow.service.audio import ListPlaces
from hedgerow.service.questions import Locate, Passes, Tally

if TYPE_CHECKING:
    from hedgerow.filters.filter import Filter

_KEPT_SPANS = 1024
_SPANS_A_REQUEST = 8
_UNTESTED_AHEAD = 8, 32
"""How many spans are asked for at once, at first and at most, while the store may have yet to test them."""


class Stretch(NamedTuple):
    start: int
    passes: Mask


Group: TypeAlias = Stretch | I64
"""Some rows that pass. An array has their ascending positions."""


def positions_in(group: Group) -> I64:
    return np.flatnonzero(group.passes) + group.start if isinstance(group, Stretch) else group


class Listed:
    """For a filter that names ids. They are looked up, and only their rows are tested."""

    def __init__(self, source: Source, filter: "Filter", ids: pa.Array) -> None:
        self._source, self._filter, self._ids = source, filter, ids
        self._found: I64 | None = None

    def count(self) -> int:
        return len(self._positions())

    def positions(self, indexes: I64) -> I64:
        return self._positions()[indexes]

    def groups(self, indexes: range | None) -> Iterator[Group]:
        yield self._positions()[slice(indexes.start, indexes.stop) if indexes is not None else slice(None)]

    def _positions(self) -> I64:
        if self._found is None:
            source, filter = self._source, self._filter
            found = source.session.fetch(Locate(source.commit), pa.table({"id": self._ids}))
            rows = source.answers(messages.Take(source.commit, filter.columns), found) if len(found) else ()
            self._found = found[0].to_numpy()[np.concatenate([np.zeros(0, bool), *map(filter.mask, rows)])]
        return self._found


class Spans:
    """A bit for each row, by spans of rows. The store evaluates and shares them, and this fetches those that it needs.

    An expression that no store would take, such as one with the user's own function, is evaluated here.
    So is one on payloads that may be linked.
    """

    def __init__(self, source: Source, filter: "Filter", span_rows: int) -> None:
        self._source, self._filter, self._span = source, filter, span_rows
        self._spans = range(-(-source.rows // span_rows))
        self._question = None
        if "payload" not in filter.columns or not (
            source.session.call(ListPlaces()) and any(source.linked())
        ):
            with suppress(InvalidInput):
                self._question = Passes(source.commit, filter.encode())
        self._held: dict[int, bytes] = {}
        self._totals: I64 | None = None

    def count(self) -> int:
        return int(self._before()[-1])

    def positions(self, indexes: I64) -> I64:
        """Where the rows with these indexes, among those that pass, are in the commit."""
        before, order = self._before(), np.argsort(indexes, kind="stable")
        wanted, found = indexes[order], np.empty(len(indexes), np.int64)
        bounds = wanted.searchsorted(before)
        for number, encoded in self._bits(np.flatnonzero(np.diff(bounds)).tolist()).items():
            part = slice(bounds[number], bounds[number + 1])
            own, rows = wanted[part] - before[number], self._rows(number)
            first, passes = bits.between(encoded, len(rows), own[0], own[-1] + 1)
            found[order[part]] = np.flatnonzero(passes)[own - own[0]] + rows.start + first
        return found

    def groups(self, indexes: range | None) -> Iterator[Group]:
        """The rows with these indexes, or else all that pass, as they are found."""
        if indexes is None:
            for numbers in self._unless_empty():
                for number, encoded in self._stream(numbers, 1):
                    yield Stretch(number * self._span, bits.decode(encoded, len(self._rows(number))))
            return
        before = self._before()
        bounds = before.clip(indexes.start, max(indexes.start, indexes.stop))
        for number, encoded in self._stream(np.flatnonzero(np.diff(bounds)).tolist(), _SPANS_A_REQUEST):
            rows = self._rows(number)
            ends = bounds[number : number + 2] - before[number]
            first, passes = bits.between(encoded, len(rows), *ends.tolist())
            yield Stretch(rows.start + first, passes)

    def _unless_empty(self) -> Iterator[Sequence[int]]:
        """The spans in which rows may pass. The first comes alone, since it is often all that `head` needs."""
        if self._totals is not None:
            yield np.flatnonzero(np.diff(self._totals)).tolist()
        elif not self._question or len(self._spans) <= 1:
            yield self._spans
        else:
            yield [0]
            known = self._source.session.call(Tally(self._question, []))
            yield [number for number in self._spans[1:] if known.get(number) != 0]

    def _stream(self, numbers: Sequence[int], step: int) -> Iterator[tuple[int, bytes]]:
        lots = [list(numbers[at : at + step]) for at in range(0, len(numbers), step)]
        ahead = _UNTESTED_AHEAD if self._totals is None else (4, 4)
        for found in prefetch(self._bits, lots, *ahead) if len(lots) > 1 else map(self._bits, lots):
            yield from found.items()

    def _before(self) -> I64:
        if self._totals is None:
            self._totals = (
                questions.totals(self._source.session, self._question, len(self._spans))
                if self._question
                else np.cumsum([0, *(np.count_nonzero(group[1]) for group in self.groups(None))])
            )
        return self._totals

    def _bits(self, numbers: list[int]) -> dict[int, bytes]:
        held = self._held
        if lacking := [number for number in numbers if number not in held]:
            if self._question:
                held.update(questions.fetch(self._source.session, self._question, lacking))
                if len(held) > _KEPT_SPANS:
                    self._held = {}
            else:
                held.update({number: self._evaluate(self._rows(number)) for number in lacking})
        return {number: held[number] for number in numbers}

    def _evaluate(self, rows: range) -> bytes:
        batches = self._source.between(rows.start, rows.stop, self._filter.columns)
        return bits.encode(np.concatenate([self._filter.mask(pa.table(batch)) for batch in batches]))

    def _rows(self, number: int) -> range:
        return range(self._source.rows)[number * self._span :][: self._span]


Passed: TypeAlias = Listed | Spans


def passed(source: Source, filter: "Filter", schema: pa.Schema) -> Passed:
    """It reads nothing yet."""
    filter.check(schema)
    if filter.ids is not None:
        return Listed(source, filter, filter.ids)
    return Spans(source, filter, filter.span_rows(schema))
