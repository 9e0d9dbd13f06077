from collections.abc import Callable
from typing import Any, TypeAlias

_Buffer: TypeAlias = Any

def assemble(
    shape: tuple[Any, ...],
    pages: list[tuple[int, int, _Buffer | None]],
    firsts: _Buffer,
    stored: _Buffer,
    lengths: _Buffer,
    length: int,
    allocate: Callable[[int], _Buffer],
    /,
) -> tuple[tuple[Any, ...], bool]: ...
def encode(offsets: _Buffer, text: _Buffer, codes: _Buffer, /) -> bytes | None:
    """Fill the 32-bit `codes`, and give the index at which each first occurs. None if too many values differ."""
