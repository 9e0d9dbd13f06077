"""What the engine asks of the index."""

from abc import ABC, abstractmethod
from collections.abc import Mapping

from hedgerow.format.claims import Claims, Matches
from hedgerow.format.segment import Segment
from hedgerow.storage.objects import Bytes


class Index(ABC):
    @abstractmethod
    async def probe(self, claims: Claims, upto: int) -> Matches:
        """Every matching claim of the segments up to number `upto`, and maybe some of later ones."""

    @abstractmethod
    async def rebuild(self) -> None:
        """Forget everything, and read the log again."""

    def copies(self) -> Mapping[str, "Index"]:
        """Each copy that may answer a probe, by a name for people."""
        return {"the index": self}

    @abstractmethod
    async def overlapping(self, segment: Segment, claims: Claims, upto: int) -> list[int]:
        """The numbers of the segments up to `upto` that a probe for all of this one's claims meets, and maybe more."""

    def announce(self, segment: Segment, data: Bytes) -> None:  # noqa: B027
        """Say that a segment with these packed claims is about to be logged. Nothing depends on it."""
