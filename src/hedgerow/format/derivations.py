"""What `enrich` computed values from, and the record by which a search for stale ones starts near the present."""

import msgspec

BASIS = "\tbasis"
"""It follows a key's name in that of the column that says where each value's computed revision is stored."""
OWN = -1
"""In the place of such an address: the segment's own `Derivation` gave the value."""


class Place(msgspec.Struct, frozen=True, array_like=True):
    """A commit, with what tells whether another has it among its first parents."""

    commit: str
    line: str
    depth: int


class Derivation(msgspec.Struct, frozen=True, array_like=True):
    """For a segment: its values were computed from these row columns and "producer/key"s, as they were there."""

    place: Place
    inputs: tuple[str, ...]


class Check(msgspec.Struct, frozen=True, array_like=True):
    """At one commit, these keys were stale for no rows but these."""

    place: Place
    keys: tuple[str, ...]
    stale: bytes
    """A Zstandard frame of their addresses, each less the one before."""
    count: int


class Derived(msgspec.Struct, frozen=True, array_like=True):
    """A producer's record. Its keys and inputs only grow, and list a derivation's before it is stored."""

    keys: frozenset[str] = frozenset()
    inputs: frozenset[str] = frozenset()
    """Only the attached ones."""
    checks: tuple[Check, ...] = ()
    """The latest come last. Losing them costs only time."""
