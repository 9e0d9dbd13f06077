"""The merge rules for attached values: the one place that says which of two revisions stands.

A revision is a value, its names, and the names that it supersedes (its past). A first revision is named by its
value and has no past, and stores null for both. Names are 16 bytes, and a set of them is stored sorted and joined.
"""

import os
from typing import Literal, NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from hedgerow import values
from hedgerow.format.claims import I64, Mask

Policy: TypeAlias = Literal["attach", "replace", "fill", "merge", "into", "source"]
"""How to treat a source value that differs from the one that is there.

`attach` refuses it, `replace` lets it supersede, and `fill` drops it. `merge` keeps the side that supersedes the
other and refuses otherwise, where `into` and `source` let that side supersede both.
"""

_NAME_BYTES = 16
_OUR_NAMES, _OUR_PAST, _THEIR_NAMES, _THEIR_PAST, _MINTED = 1, 2, 4, 8, 16
_PASTS = _OUR_PAST | _THEIR_PAST
_MEMBER = np.dtype([("cell", ">u4"), ("name", f"V{_NAME_BYTES}")])


class Revisions(NamedTuple):
    values: pa.Array
    names: pa.Array
    pasts: pa.Array

    @classmethod
    def first(cls, array: pa.Array) -> "Revisions":
        nothing = pa.nulls(len(array), pa.binary())
        return cls(array, nothing, nothing)

    @staticmethod
    def column_names(key: str) -> tuple[str, str, str]:
        """The columns of a segment that hold a key. No key can have a tab in its name."""
        return key, f"{key}\tnames", f"{key}\tpasts"

    def columns(self, key: str) -> dict[str, pa.Array]:
        plain = self.names.null_count == len(self.names)
        return dict(zip(self.column_names(key), self[:1] if plain else self, strict=False))

    def take(self, positions: I64) -> "Revisions":
        return Revisions(*(array.take(positions) for array in self))

    def has_history(self) -> Mask:
        found: Mask = self.names.is_valid().to_numpy(zero_copy_only=False)
        return found

    def all_names(self, other: "Revisions") -> pa.Array:
        """The names, with those of first revisions spelled out as `other` knows them."""
        first = ~self.has_history()
        if not first.any():
            return self.names
        known = [other.names.filter(first), other.pasts.filter(first)]
        spelled = values.value_names(self.values.take(np.flatnonzero(first)), known).cast(pa.binary())
        return pc.replace_with_mask(self.names, first, spelled)


class Joined(NamedTuple):
    positions: I64
    """Where a revision must be written, ascending."""
    revisions: Revisions
    added: int
    """How many values are new or changed."""
    conflicts: I64


def join(into: Revisions, present: Mask, source: Revisions, policy: Policy) -> Joined:
    """Join `source` into `into`, position by position. `into` has a revision only where `present`."""
    equal = values.equal(into.values, source.values)
    has_history = into.has_history() | source.has_history()
    differs = present & ~equal
    if policy == "fill":
        by_rule = conflicts = np.zeros(len(present), bool)
    else:
        conflicts = differs if policy == "attach" else differs & ~has_history & (policy == "merge")
        by_rule = present & ~conflicts & (differs | has_history)

    write, from_source = ~present, ~present
    names, pasts = source.names, source.pasts
    if len(ruled := np.flatnonzero(by_rule)):
        ruling = _rule(into.take(ruled), source.take(ruled), equal[ruled], policy)
        conflicts[ruled], write[ruled], from_source[ruled] = (
            ruling.conflicts,
            ruling.write,
            ruling.from_source,
        )
        names = pc.replace_with_mask(names, by_rule, ruling.names)
        pasts = pc.replace_with_mask(pasts, by_rule, ruling.pasts)

    positions = np.flatnonzero(write)
    chosen = pa.concat_arrays([into.values, source.values]).take(
        positions + from_source[positions] * len(present)
    )
    revisions = Revisions(chosen, names.take(positions), pasts.take(positions))
    return Joined(positions, revisions, int(np.count_nonzero(from_source)), np.flatnonzero(conflicts))


class _Ruling(NamedTuple):
    conflicts: Mask
    write: Mask
    from_source: Mask
    names: pa.Array
    pasts: pa.Array


def _rule(into: Revisions, source: Revisions, equal: Mask, policy: Policy) -> _Ruling:
    """Decide between two revisions of each cell, and give the names and past of the result."""
    minted = pa.repeat(pa.scalar(os.urandom(_NAME_BYTES)), len(equal))
    names = _Names([into.all_names(source), into.pasts, source.all_names(into), source.pasts, minted])
    we_supersede = names.any(names.among(_OUR_PAST) & names.among(_THEIR_NAMES))
    they_supersede = names.any(names.among(_THEIR_PAST) & names.among(_OUR_NAMES))
    # A superseded name stays dead. Revived, it would let the revision's own ancestors supersede it.
    alive = names.among(_OUR_NAMES | _THEIR_NAMES) & ~names.among(_PASTS)
    # The first case that applies gives: the sets of its names, what joins the pasts, and whether the source wins.
    cases = [
        (equal & names.any(alive), _OUR_NAMES | _THEIR_NAMES, 0, False),
        (equal, _MINTED, 0, False),
        (np.full(len(equal), policy == "replace"), _MINTED, _OUR_NAMES, True),
        (we_supersede & ~they_supersede, _OUR_NAMES, _THEIR_NAMES, False),
        (they_supersede & ~we_supersede, _THEIR_NAMES, _OUR_NAMES, True),
        (np.ones(len(equal), bool), _MINTED, _OUR_NAMES | _THEIR_NAMES, policy == "source"),
    ]
    applies, kept, superseded, wins = map(np.array, zip(*cases, strict=True))
    case = applies.argmax(axis=0)
    conflicts = (case == len(cases) - 1) & (policy == "merge")
    named = names.among(kept[case][names.cells]) & ~(equal[names.cells] & names.among(_PASTS))
    past = names.among(_PASTS | superseded[case][names.cells])
    changed = names.any((named != names.among(_OUR_NAMES)) | (past != names.among(_OUR_PAST)))
    return _Ruling(conflicts, changed & ~conflicts, wins[case], names.joined(named), names.joined(past))


class _Names:
    """Each distinct name of each cell, in order, and which of several sets hold it. Set `i` has the bit `1 << i`."""

    def __init__(self, sets: list[pa.Array]) -> None:
        self._cell_count = len(sets[0])
        parts = [_members(joined) for joined in sets]
        members = np.concatenate(parts)
        bits = np.repeat(1 << np.arange(len(sets)), [len(part) for part in parts])
        order = np.argsort(members, kind="stable")  # Each part is in order, so this only merges them.
        members = members[order]
        starts = np.flatnonzero(np.append(True, members[1:] != members[:-1]))
        self._bits = np.bitwise_or.reduceat(bits[order], starts)
        distinct = members[starts].view(_MEMBER)
        self.cells, self._names = distinct["cell"].astype(np.int64), distinct["name"]

    def among(self, sets: int | I64) -> Mask:
        found: Mask = self._bits & sets != 0
        return found

    def any(self, chosen: Mask) -> Mask:
        """For each cell, whether one of its names is chosen."""
        return self._counts(chosen) > 0

    def joined(self, chosen: Mask) -> pa.Array:
        """For each cell, its chosen names as they are stored."""
        offsets = np.append(0, np.cumsum(self._counts(chosen)) * _NAME_BYTES)
        buffers = [None, pa.py_buffer(offsets), pa.py_buffer(self._names[chosen].tobytes())]
        return pa.Array.from_buffers(pa.large_binary(), self._cell_count, buffers).cast(pa.binary())

    def _counts(self, chosen: Mask) -> I64:
        return np.bincount(self.cells[chosen], minlength=self._cell_count)


def _members(joined: pa.Array) -> NDArray[np.bytes_]:
    """Each name after its cell's number, as strings that sort by both."""
    joined = joined.fill_null(b"")
    _, offsets, data = joined.buffers()
    bounds = np.frombuffer(offsets, np.int32, len(joined) + 1, joined.offset * 4)
    members = np.empty((bounds[-1] - bounds[0]) // _NAME_BYTES, _MEMBER)
    members["cell"] = np.repeat(np.arange(len(joined)), np.diff(bounds) // _NAME_BYTES)
    members["name"] = np.frombuffer(data or b"", _MEMBER["name"], len(members), bounds[0])
    return members.view(f"S{_MEMBER.itemsize}")
