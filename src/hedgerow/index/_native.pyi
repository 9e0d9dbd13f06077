from typing import Any, TypeAlias

_Buffer: TypeAlias = Any
Source: TypeAlias = tuple[_Buffer, int, int, int]
"""A run's mapping and descriptor, or a table's memory and -1, and then its first and last segments."""

TABLE_BYTES: int

class Damaged(Exception):
    """Its text is the position of the damaged run in the chain."""

def clear(table: _Buffer, /) -> None: ...
def add(table: _Buffer, segments_before: int, stored_claims: _Buffer, /) -> int: ...
def write(chain: list[Source], dropped: bytes, file: int, paced: bool, /) -> None: ...
def probe(chain: list[Source], keys: _Buffer, details: _Buffer, exact: bool, /) -> bytes: ...
