from collections.abc import Callable, Sequence
from typing import Any, TypeAlias

from hedgerow.format.segment import Column
from hedgerow.storage.objects import Place
from hedgerow.values import Page

_Visit: TypeAlias = tuple[Place, int, int, dict[str, Column], Sequence[int], Sequence[int]]
"""Where a segment lies, where its addresses start and stop, its columns, and the starts and stops of the ranges."""

def holding(bounds: Sequence[int], starts: Sequence[int], stops: Sequence[int]) -> list[int]: ...
def load(
    visits: tuple[_Visit, ...],
    types: dict[str, bytes],
    allocate: Callable[[int], Any],
    most_bytes: int,
) -> list[list[Page]] | None: ...
def fill(room: memoryview, wanted: tuple[tuple[Place | None, int, int, int, int], ...]) -> list[int]: ...
