from collections.abc import Iterable
from typing import Any

def of_members(rows: Iterable[Iterable[Any]], /) -> set[type[Any]]: ...
