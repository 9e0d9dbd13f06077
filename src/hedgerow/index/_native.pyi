from typing import Any, TypeAlias

_Buffer: TypeAlias = Any
Source: TypeAlias = tuple[object, int, int, int, int]
"""A table or a run, its first and last segments, the slots for which it is used, and from which segment."""

class Damaged(Exception):
    """Its text is the position of the damaged run among the sources."""

def new_table(capacity_bits: int, /) -> object: ...
def clear(table: object, slots: int, /) -> None: ...
def add(table: object, segments_before: int, stored_claims: _Buffer, exact: bool, /) -> tuple[int, bool]:
    """How many claims were in its slots, and whether they are ids that it did not have."""

def open_run(
    file: int, first: int, last: int, slots: int, /
) -> tuple[object, int, int, list[tuple[int, int]]]:
    """The run, how many claims it holds, where it ends in the file, and the spans that every probe reads."""

def write(chain: tuple[Source, ...], dropped: bytes, seed: int, file: int, paced: bool, /) -> None: ...
def probe(sources: tuple[Source, ...], keys: _Buffer, details: _Buffer, exact: bool, /) -> bytes: ...
