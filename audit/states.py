"""All the cells of a commit. States share most of their buckets, so a long history is cheap to keep."""

from collections.abc import Hashable, Iterator, Mapping
from typing import Any, NamedTuple

from .cells import EMPTY, Cell, Content, value

BUCKETS = 127


class Slot(NamedTuple):
    """A key belongs to an id and a payload."""

    payload: Content
    key: str


class Typed(NamedTuple):
    """A value of a key whose type varies."""

    type: str
    value: Hashable


ROW = Slot(None, "")  # Its content is the sorted (name, value) pairs of the columns that are not null.
Block = Hashable
Sample = dict[Slot, Cell]
_NO_SAMPLE: Sample = {}


def payload_of(row: Any) -> Content:
    payload: Content = dict(row or ()).get("payload")
    return payload


def shown(sample: Sample) -> dict[Slot, Content]:
    if (row := value(sample.get(ROW, EMPTY))) is None:
        return {}
    values = {slot: value(cell) for slot, cell in sample.items() if slot.payload == payload_of(row)}
    return {slot: found for slot, found in values.items() if found is not None} | {ROW: row}


class State:
    def __init__(self, buckets: tuple[dict[Block, Sample], ...] = ({},) * BUCKETS) -> None:
        self._buckets = buckets

    def __getitem__(self, block: Block) -> Sample:
        return self._buckets[hash(block) % BUCKETS].get(block, _NO_SAMPLE)

    def __iter__(self) -> Iterator[Any]:
        return (block for bucket in self._buckets for block in bucket)

    def samples(self) -> Iterator[Sample]:
        return (sample for bucket in self._buckets for sample in bucket.values())

    def updated(self, samples: Mapping[Block, Sample]) -> "State":
        buckets = list(self._buckets)
        for block, sample in samples.items():
            place = hash(block) % BUCKETS
            buckets[place] = buckets[place] | {block: sample}
        return State(tuple(buckets))

    def differences(self, other: "State") -> Iterator[Any]:
        """The blocks of this state that the other may lack or have otherwise."""
        for ours, theirs in zip(self._buckets, other._buckets, strict=True):
            if ours is not theirs:
                yield from (block for block, sample in ours.items() if theirs.get(block) is not sample)

    def has_other_values(self, earlier: "State") -> bool:
        return any(
            value(cell) != value(earlier[block].get(slot, EMPTY))
            for block in self.differences(earlier)
            for slot, cell in self[block].items()
        )

    def has_had(self, key: str) -> bool:
        return any(slot.key == key for sample in self.samples() for slot in sample)

    def types(self) -> dict[str, set[str]]:
        """Those of each key that shows. The type of a key that has only one is empty."""
        found: dict[str, set[str]] = {}
        for sample in self.samples():
            for slot, content in shown(sample).items():
                if slot != ROW:
                    found.setdefault(slot.key, set()).add(content.type if isinstance(content, Typed) else "")
        return found

    def scan(self) -> Iterator[tuple[Any, dict[str, Any]]]:
        """Each block that shows, with its keys, and its row under the empty name."""
        for block in self:
            if values := shown(self[block]):
                yield block, {slot.key: found for slot, found in values.items()}
