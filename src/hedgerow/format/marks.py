"""Marks, which lie among the objects and say whose they are, and the record in the refs that answers to them."""

import re
from collections.abc import Iterable
from typing import NamedTuple

import msgspec

HISTORY = "history"
"""The key of the `History`. A store that release 0.3.0 wrote has none until it is next written."""

_NAME = re.compile(r"([0-9a-f]{16})\.([0-9a-f]{16})\.(0|[1-9][0-9]{0,17})\.([0-9a-f]{16})")


class Mark(NamedTuple):
    """It says that the refs of this store and history have been stamped `stamps` times. Its name is all of it.

    A mark of 0 stamps is a proposal: it precedes its record, which may never be written. Any other follows its record.
    """

    store: str
    history: str
    stamps: int
    nonce: str
    """It tells apart two copies of the refs that were stamped equally often."""

    @property
    def name(self) -> str:
        return ".".join(map(str, self))


def parse(names: Iterable[str]) -> list[Mark]:
    """The marks among these names."""
    return [Mark(it[1], it[2], int(it[3]), it[4]) for name in names if (it := _NAME.fullmatch(name))]


class History(msgspec.Struct, frozen=True, array_like=True):
    mark: Mark
    """The latest."""
    ended: dict[str, int] = {}
    """Each earlier history, and the stamp up to which its objects are this one's to keep or delete."""
    kept: str = ""
    """Why no object may be deleted, until an operator decides."""
    time: float = 0
    progress: tuple[int, int] = (0, 0)
    """The epoch and the log's end at the latest stamp. With `time`, it only says when another is due."""
    nonces: tuple[str, ...] = ()
    """Those of the last few marks before the latest, newest first."""

    def remembers(self, mark: Mark) -> bool:
        """Whether the mark is one of the last few that these very refs made."""
        age = self.mark.stamps - mark.stamps
        return 0 <= age <= len(self.nonces) and mark.nonce == (self.mark.nonce, *self.nonces)[age]

    def includes(self, mark: Mark) -> bool:
        """Whether these refs know of all that had happened when the mark was made, as far as they can tell."""
        is_old = mark.history == self.mark.history and self.mark.stamps - mark.stamps > len(self.nonces)
        return self.remembers(mark) or is_old or mark.stamps <= self.ended.get(mark.history, -1)
