"""What an operation does to a commit's content, and what must be true there for that to be right."""

from collections.abc import Sequence

import msgspec
import numpy as np
import pyarrow as pa

from hedgerow.format import masks
from hedgerow.format.claims import I64, Mask
from hedgerow.format.notes import Notes

MASK_BYTES_AN_ENTRY = 16


def attaches_of(producer: str) -> str:
    """Among a manifest's counts, that of the commits which changed this producer's values. It names no column."""
    return "/" + producer


class Prepared(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    """The tree that a large change makes of the head on which it was planned. No commit stores this record."""

    head: str
    root: str
    packs: list[str]
    """Those that were stored for it."""
    rows: int
    """How many more it holds."""
    last: int
    watched: bytes
    absent: bytes
    """Ascending 64-bit numbers: the segments whose states must be as at `head`, and those that must not be live."""
    source: str | None
    """Of the segments that `head` has not seen, those live in this commit are watched, and others it knows absent."""
    highest: int
    """It rests on no segment with a higher number."""


class Change(msgspec.Struct, array_like=True, omit_defaults=True, forbid_unknown_fields=True):
    states: dict[int, int] = {}
    """For each segment that is held differently afterwards, all of its state but the shadow. Flags are only added."""
    counts: dict[str, int] = {}
    """How many more rows have each column, and 1 for `attaches_of` each producer whose values it changes."""
    changes_values: bool = False
    types: dict[str, bytes] = {}
    """Those to widen the schema by. An empty one only notes a key of removed rows."""
    shadows: list[int] = []
    """The rivals of what becomes held."""
    seen: list[int] = []
    masks: dict[int, bytes] = {}
    supersedes: bool = False
    """Whether it replaces or removes anything."""
    removes: bool = False
    """Whether it detaches a value, or changes which row stands for an id that has or had one. Or it must seem to."""
    retyped: dict[str, int] = {}
    """The columns that all their rows lose, and how many those are. They then take their new type."""
    old_notes: dict[str, str] = {}
    """Those of a plan that format 4 kept. They are decoded with their pack."""
    recounts: bool = False
    """Whether `counts` makes up for the row columns that format 1 did not count."""
    prepared: Prepared | None = None
    """It stands for `states`, `shadows`, `seen` and `masks`, and for the premises about segments."""
    notes: Notes | None = None

    def tail_size(self) -> int:
        """About how many entries it adds to the tail of a manifest."""
        mask_bytes = sum(map(len, self.masks.values()))
        return (
            len(self.states)
            + len(self.shadows)
            + len(self.seen)
            + len(self.types)
            + len(self.notes or ())
            + mask_bytes // MASK_BYTES_AN_ENTRY
        )


class Premises(msgspec.Struct, array_like=True, omit_defaults=True, forbid_unknown_fields=True):
    states: dict[int, int] = {}
    """These segments have these states."""
    removals: int = 0
    """The manifest's count of the same name."""
    absent: list[int] = []
    """These segments are not live."""
    attaches: int | None = None
    """The manifest's count of the same name, for a plan that rests on every key of some rows."""
    rows: int | None = None
    """The manifest's count of the same name, for a plan that rests on the absence of rows that it does not store."""
    counts: dict[str, int] = {}
    """The manifest's, for a plan that rests on some keys' absence from cells, or on all of a producer's values."""


class Counts(msgspec.Struct, array_like=True, omit_defaults=True):
    """Of rows plus values, as in `Commit`."""

    added: int = 0
    unchanged: int = 0
    removed: int = 0
    suppressed: int = 0


class Plan(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    """It is right on any commit of the branch at which its premises hold."""

    change: Change
    premises: Premises
    counts: Counts


# ------------------------------------------------------------------------------------------------------------
# What a detach named. It leaves no revision in a cell that was empty, but must still keep out results in hand.
#
# A commit that is a detach has `detached`: `[producer, keys?, cuts?, steps]`, where nil means all keys or all
# rows. `steps` is a Zstandard frame of `cuts` `i64`: the differences of the addresses at which ranges of the
# anchors that it named start and stop. The nearest are joined beyond 65,536 ranges.

MOST_RANGES = 1 << 16
"""Beyond this, the nearest ranges are joined, with the rows between them."""


class Detached(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    producer: str
    keys: tuple[str, ...] | None
    """None for all."""
    cuts: int | None = None
    """How many cuts the mask of its rows' anchors has. None for all rows."""
    steps: bytes = b""
    """The differences of those cuts, compressed."""

    @classmethod
    def of(cls, producer: str, keys: Sequence[str] | None, anchors: I64 | None) -> "Detached":
        """The anchors ascend."""
        named = None if keys is None else tuple(sorted(set(keys)))
        if anchors is None:
            return cls(producer, named)
        gaps = np.diff(anchors)
        breaks = np.flatnonzero(gaps > 1)
        breaks = np.sort(breaks[np.argsort(-gaps[breaks], kind="stable")[: MOST_RANGES - 1]])
        cuts = np.sort(
            np.concatenate([anchors[:1], anchors[breaks] + 1, anchors[breaks + 1], anchors[-1:] + 1])
        )
        steps = np.diff(cuts, prepend=0).astype("<i8").tobytes()
        return cls(producer, named, len(cuts), pa.compress(steps, "zstd", asbytes=True))

    def names_any(self, producer: str, keys: Sequence[str]) -> bool:
        return producer == self.producer and (self.keys is None or not set(keys).isdisjoint(self.keys))

    def covers(self, anchors: I64) -> Mask:
        """The anchors are those of the detach's own commit, with 0 for a row that it neither has nor had."""
        if self.cuts is None:
            were_known: Mask = anchors != 0
            return were_known
        steps = np.frombuffer(pa.decompress(self.steps, 8 * self.cuts, "zstd"), "<i8")
        return masks.holds(steps.cumsum(), anchors)
