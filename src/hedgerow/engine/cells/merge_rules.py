"""The merge rules: the one place that says which of two revisions of a row, or of an attached value, stands.

A *cell* is an id's row, or one key of a row. A revision of it is some content, or none, and three sets of names:

- its **names**. A first revision is named by its content, so equal work done twice is one revision. One that
  replaces another gets a new name.
- its **removals**. Each is named after the content that it took away, and keeps that content out whatever name it
  arrives under. It does not oppose other content, and stays in force beside it until that very content is restored.
- its **past**: every name and removal that it supersedes.

Joining two revisions forgets nothing: whatever either knew is among the result's names, removals or past. So joining
an ancestor changes nothing, a merge needs no base, and the orders of merging that succeed agree.

Names are 16 bytes, and a set of them is one binary value. Nothing here knows where revisions are stored.
"""

import os
from typing import Literal, NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from hedgerow.format.claims import I64, Mask

Policy: TypeAlias = Literal["attach", "replace", "fill", "undo", "merge", "into", "source"]
"""How to treat offered content that differs from what is there.

| policy | other content is there | it was removed |
| `attach` | refuse | refuse |
| `replace` | supersede | restore |
| `fill` | drop the offer | restore |
| `undo` | supersede and remove it; the offer may be absent | restore |
| `merge` | keep the side that supersedes the other, or else refuse | suppress the offer |
| `into`, `source` | as `merge`, but that side supersedes both in place of a refusal | suppress the offer |
"""
MERGES = ("merge", "into", "source")

NAME_BYTES = 16
_CONTENT_BYTES = 10
"""A removal's name starts with this much of the name of its content. The rest is random."""
_MEMBER = np.dtype([("cell", ">u4"), ("name", f"V{NAME_BYTES}")])
(
    _OUR_NAMES,
    _OUR_REMOVALS,
    _OUR_PAST,
    _THEIR_NAMES,
    _THEIR_REMOVALS,
    _THEIR_PAST,
    _MINTED,
    _UNDONE,
    _REMOVAL,
) = (1 << bit for bit in range(9))
_OURS = _OUR_NAMES | _OUR_REMOVALS | _OUR_PAST
_THEIRS = _THEIR_NAMES | _THEIR_REMOVALS | _THEIR_PAST


class Lineage(NamedTuple):
    """A revision of each of some cells. A null is an empty set."""

    content: pa.Array
    """The name of its content, or null if it has none."""
    names: pa.Array
    removals: pa.Array
    past: pa.Array
    """It may repeat the other two."""

    @classmethod
    def first(cls, content: pa.Array) -> "Lineage":
        nothing = pa.nulls(len(content), pa.binary())
        return cls(content, content, nothing, nothing)

    @property
    def present(self) -> Mask:
        found: Mask = self.content.is_valid().to_numpy(zero_copy_only=False)
        return found


class Ruling(NamedTuple):
    """For each cell. Where it is `refused`, the rest means nothing."""

    refused: Mask
    keeps_ours: Mask
    takes_theirs: Mask
    """If neither, the cell is absent. Equal content counts as ours."""
    suppressed: Mask
    """Whether a removal kept their content out."""
    overruled: Mask
    """Whether their content lost to a rival of ours, because the ruling was lenient."""
    restores: Mask
    """Whether their content stands, though one of our removals had kept it out."""
    is_ours: Mask
    """Whether the result is just our revision, so that nothing need be stored."""
    is_theirs: Mask
    names: pa.Array
    removals: pa.Array
    past: pa.Array
    new_past: pa.Array
    """The part of the past that our revision did not know."""


def join(ours: Lineage, theirs: Lineage, equal: Mask, policy: Policy, lenient: Mask | bool = False) -> Ruling:
    """Join their revisions into ours. Where `lenient`, ours wins in place of a refusal."""
    count, we_have, they_have = len(equal), ours.present, theirs.present
    equal = equal & we_have & they_have
    minted = pa.repeat(pa.scalar(os.urandom(NAME_BYTES)), count)
    undone = [ours.content, _removals_of(ours.content)] if policy == "undo" else []
    known = _Members([*ours[1:], *theirs[1:], minted, *undone])

    dead = known.among(_OUR_PAST | _THEIR_PAST)
    removals = known.among(_OUR_REMOVALS | _THEIR_REMOVALS) & ~dead
    of_theirs = removals & known.start_as(theirs.content)
    we_are_struck, they_are_struck = known.any(removals & known.start_as(ours.content)), known.any(of_theirs)
    was_kept_out = known.any(known.among(_OUR_REMOVALS) & known.start_as(theirs.content))
    mints = refused = overruled = np.zeros(count, bool)

    if policy in MERGES:
        are_rivals = we_have & they_have & ~equal & ~(we_are_struck | they_are_struck)
        is_removed = ~equal & known.any(removals)

        def loses(side: int) -> Mask:
            """Content yields to a rival that supersedes any of its names, but to absence only once it has none left."""
            names = known.among(side)
            return np.where(are_rivals, known.any(names & dead), is_removed & ~known.any(names & ~dead))

        we_lose, they_lose = we_are_struck | loses(_OUR_NAMES), they_are_struck | loses(_THEIR_NAMES)
        mints = are_rivals & (we_lose == they_lose)
        refused = mints & (policy == "merge") & ~np.asarray(lenient)
        keeps_ours = np.where(mints, policy != "source", we_have & ~we_lose)
        takes_theirs = ~keeps_ours & they_have & (mints | ~they_lose)
        # Nobody chose ours, so it keeps its names, and whatever replaced it still does.
        if policy == "merge":
            mints, overruled = refused, mints & ~refused
    elif policy == "attach":
        refused = ~equal & (we_have | they_are_struck)
        keeps_ours, takes_theirs = equal, ~equal
    else:
        keeps_ours = we_have if policy == "fill" else equal
        takes_theirs = mints = ~keeps_ours & they_have
        removals &= ~(of_theirs & takes_theirs[known.cells])
        removals |= known.among(_REMOVAL) & ~equal[known.cells]

    # A revert offers no first revision, so content that it finds in place gains no name.
    pools = keeps_ours & equal & (policy != "undo")
    # A superseded name stays dead. Revived, it would let the revision's own ancestors supersede it.
    sides = keeps_ours * _OUR_NAMES | (takes_theirs | pools) * _THEIR_NAMES
    names = known.among((sides * ~mints)[known.cells]) & ~dead
    names |= known.among(_MINTED) & ((keeps_ours | takes_theirs) & ~known.any(names))[known.cells]
    # What a write offers is known only if it is taken as it is.
    knows = _OURS | (_THEIRS if policy in MERGES else 0) | _UNDONE * ~equal
    past = known.among(knows[known.cells]) & ~names & ~removals

    def is_just(its_names: int, its_removals: int, its_past: int) -> Mask:
        differs = (names != known.among(its_names)) | (removals != known.among(its_removals))
        return ~known.any(differs | (past != known.among(its_past)))

    return Ruling(
        refused=refused,
        keeps_ours=keeps_ours,
        takes_theirs=takes_theirs,
        suppressed=they_are_struck | (they_have & ~keeps_ours & ~takes_theirs),
        overruled=overruled,
        restores=takes_theirs & was_kept_out,
        is_ours=is_just(_OUR_NAMES, _OUR_REMOVALS, _OUR_PAST),
        is_theirs=is_just(_THEIR_NAMES, _THEIR_REMOVALS, _THEIR_PAST),
        names=known.joined(names),
        removals=known.joined(removals),
        past=known.joined(past),
        new_past=known.joined(past & ~known.among(_OURS)),
    )


def _removals_of(content: pa.Array) -> pa.Array:
    starts = pc.binary_slice(content, 0, _CONTENT_BYTES)
    return pc.binary_join_element_wise(starts, os.urandom(NAME_BYTES - _CONTENT_BYTES), b"")


class _Members:
    """Each distinct name of each cell, in order, and which of several sets hold it. Set `i` has the bit `1 << i`."""

    def __init__(self, sets: list[pa.Array]) -> None:
        self._cell_count = len(sets[0])
        parts = [_members(joined) for joined in sets]
        members = np.concatenate([part.view(f"S{_MEMBER.itemsize}") for part in parts])
        bits = np.repeat(1 << np.arange(len(sets)), [len(part) for part in parts])
        order = np.argsort(members, kind="stable")  # Most parts are in order, so this only merges them.
        members = members[order]
        starts = np.flatnonzero(np.append(True, members[1:] != members[:-1])[: len(members)])
        self._bits = np.bitwise_or.reduceat(bits[order], starts)
        for alive, past in (
            (_OUR_NAMES | _OUR_REMOVALS, _OUR_PAST),
            (_THEIR_NAMES | _THEIR_REMOVALS, _THEIR_PAST),
        ):
            self._bits[self.among(alive)] &= ~past
        distinct = members[starts].view(_MEMBER)
        self.cells, self._names = distinct["cell"].astype(np.int64), np.ascontiguousarray(distinct["name"])

    def among(self, sets: int | I64) -> Mask:
        found: Mask = self._bits & sets != 0
        return found

    def start_as(self, content: pa.Array) -> Mask:
        """Which members start as their cell's content does."""
        given = _members(content)
        starts = np.zeros(self._cell_count, f"V{_CONTENT_BYTES}")
        starts[given["cell"]] = given["name"].astype(starts.dtype)
        found: Mask = self._names.astype(starts.dtype) == starts[self.cells]
        return found

    def any(self, chosen: Mask) -> Mask:
        """For each cell, whether one of its names is chosen."""
        return self._counts(chosen) > 0

    def joined(self, chosen: Mask) -> pa.Array:
        """For each cell, its chosen names as they are stored."""
        offsets = np.append(0, np.cumsum(self._counts(chosen)) * NAME_BYTES)
        buffers = [None, pa.py_buffer(offsets), pa.py_buffer(self._names[chosen].tobytes())]
        return pa.Array.from_buffers(pa.large_binary(), self._cell_count, buffers).cast(pa.binary())

    def _counts(self, chosen: Mask) -> I64:
        return np.bincount(self.cells[chosen], minlength=self._cell_count)


def _members(joined: pa.Array) -> NDArray[np.void]:
    """Each name after its cell's number, so that they sort by both."""
    if joined.null_count == len(joined):
        return np.empty(0, _MEMBER)
    joined = joined.fill_null(b"")
    _, offsets, data = joined.buffers()
    bounds = np.frombuffer(offsets, np.int32, len(joined) + 1, joined.offset * 4)
    members = np.empty((bounds[-1] - bounds[0]) // NAME_BYTES, _MEMBER)
    members["cell"] = np.repeat(np.arange(len(joined)), np.diff(bounds) // NAME_BYTES)
    members["name"] = np.frombuffer(data or b"", _MEMBER["name"], len(members), bounds[0])
    return members
