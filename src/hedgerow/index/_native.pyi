from typing import Any, TypeAlias

_Buffer: TypeAlias = Any
Source: TypeAlias = tuple[object, ...]
"""A table or a run, its first and last segments, the slots for which it is used, and from which segment.

A run's guide may follow, and a bit for each of its lanes there.
"""

class Damaged(Exception):
    """Its text is the position of the damaged run among the sources."""

def new_table(capacity_bits: int, /) -> object: ...
def clear(table: object, slots: int, faults_in: bool = False, /) -> None:
    """`faults_in` touches even a new table's heads, which its first segments would otherwise wait for."""

def release(table: object, /) -> None:
    """Gives the memory of its claims to other tables. It must be cleared before it is used again."""

def free_released() -> None: ...
def add(
    table: object, segments_before: int, segments: list[tuple[_Buffer, ...]], links: bool, /
) -> list[tuple[int, bool]]:
    """Takes each one's claims, packed or `Squeezed`, and `exact`. Gives how many were in its slots, and whether none
    had a match. It stops before one that it cannot take, and raises if that is the first.
    """

def link(table: object, /) -> None:
    """Hashes the claims that were added without `links`, as a search would otherwise do first."""

def open_run(
    file: int, first: int, last: int, slots: int, /
) -> tuple[object, int, int, tuple[int, ...], int]:
    """The run, how many claims of ids and of values it holds, its `run.Parts`, and the descriptor that it owns."""

def survey(run: object, claims: tuple[object, ...], block_bits: int, states: _Buffer, /) -> None:
    """Sets to 2 the state of each block that a search would read next, unless that is 1, for present."""

def new_guide(slots: int, ids: int, /) -> object: ...
def fill_lanes(runs: tuple[Source, ...], /) -> None:
    """Marks the ids of each in the lane that it names. All have one guide."""

def write(
    chain: tuple[Source, ...], slots: int, dropped: bytes, seed: int, file: int, paced: bool, /, *lane: object
) -> None:
    """With a guide and the bit of a lane, it marks the ids there too."""

def unite(runs: tuple[Source, ...], slots: int, low: int, high: int, seed: int, file: int, /) -> None:
    """Writes a run of segments 0 to 0, which has only the coverage of these, from the word `low` to `high`."""

def load(union: object, /) -> None:
    """Moves it from its file into memory, before anything uses it."""

def word(key: int, /) -> int:
    """That of a value's key, plus its producer's seed."""

def meets(matches: bytes, marks: _Buffer, /) -> bool:
    """Whether any match's segment has its byte set, among a power of two that are indexed by a number's low bits."""

def search(sources: tuple[Source, ...], searches: list[Any], /) -> list[bytes | None]:
    """See `chain.Search`."""
