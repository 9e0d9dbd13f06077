"""Each gives an array of `i64`. `words`, `masks` and `before` are those of a `RowSet`."""

from typing import TypeAlias

import numpy as np
import numpy.typing as npt

_Words: TypeAlias = npt.NDArray[np.int64] | npt.NDArray[np.uint64]
_Entries: TypeAlias = list[tuple[npt.NDArray[np.int64], npt.NDArray[np.int64]]]
"""Stretches of bundles, as their rows and their segments' numbers. The entries are counted through all of them."""

def place(masks: _Words, before: _Words, queries: _Words, details: _Words, addresses: _Words, /) -> bytearray:
    """For each row, the highest address at which these matches have a value for it, or 0."""

def pick(words: _Words, masks: _Words, before: _Words, found: _Entries, stored: _Words, /) -> bytearray:
    """For each row, an entry that is for it and for the segment in which it is `stored`, or -1."""

def pick_any(words: _Words, masks: _Words, before: _Words, found: _Entries, skipped: _Words, /) -> bytearray:
    """`pick`, whatever the segment, but with none of these ascending entries."""

def numbers_in(found: _Entries, /) -> bytearray:
    """The segments that they name. Few come twice."""

def join_planes(planes: _Words, lows: _Words, counts: _Words, /) -> bytearray:
    """The rows, and then the segments' numbers, of pages of a bundle."""

def split_planes(rows: _Words, numbers: _Words, /) -> bytearray:
    """The reverse of `join_planes`, whose `low` is the first row."""

def states_of(
    numbers: _Words, tail: dict[int, int], leaves: dict[int, _Words | None], leaf_bits: int, /
) -> bytearray:
    """Each segment's state, from the tail or else its leaf. A leaf that is lacking is added as None, and gives 0."""

def note_held(queries: _Words, addresses: _Words, states: _Words, rows: _Words, revisions: _Words, /) -> bool:
    """Note each query's row and highest revision in the segments that are held whole. True if it met a masked one."""
