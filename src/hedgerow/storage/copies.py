"""Verifying every copy of an object."""

from collections.abc import Collection, Mapping, Sequence
from typing import Literal, Protocol, TypeAlias, runtime_checkable

import msgspec

from hedgerow.errors import Unavailable
from hedgerow.storage.objects import Damaged, Lost, Objects
from hedgerow.util.tasks import map_limited

ONLY_COPY = "the store"

Verdict: TypeAlias = Literal["lost", "only in history", "not lost"]


class Copies(msgspec.Struct):
    """Node names, by the condition of their copy. The last two lists name only the object's owners.

    But if no copy is good, `unreachable` has every node that might hold one.
    """

    good: list[str] = []
    damaged: list[str] = []
    missing: list[str] = []
    unreachable: list[str] = []

    def are_lost(self) -> bool:
        return not (self.good or self.unreachable)


@runtime_checkable
class Replicated(Protocol):
    async def verify_copies(self, names: Sequence[str]) -> dict[str, Copies]: ...

    def are_enough(self, holders: Collection[str]) -> bool:
        """Whether copies on these nodes are as safe as those that a put waits for."""


@runtime_checkable
class NotingLosses(Protocol):
    async def losses(self) -> set[str]:
        """The objects that `status` counts as having no copy at all."""

    async def judge_losses(self, verdicts: Mapping[str, Verdict]) -> None: ...


@runtime_checkable
class Counting(Protocol):
    def misses(self) -> int:
        """How many of this process's listings and deletions some node has not answered."""


def misses(objects: Objects) -> int:
    return objects.misses() if isinstance(objects, Counting) else 0


async def verify_copies(objects: Objects, names: Sequence[str]) -> dict[str, Copies]:
    """Hash each copy of these objects. A folder or a bucket has one."""
    if isinstance(objects, Replicated):
        return await objects.verify_copies(names)

    async def read(name: str) -> Copies:
        try:
            await objects.get(name)
        except Damaged:
            return Copies(damaged=[ONLY_COPY])
        except Lost:
            return Copies(missing=[ONLY_COPY])
        except Unavailable:
            return Copies(unreachable=[ONLY_COPY])
        return Copies(good=[ONLY_COPY])

    return dict(zip(names, await map_limited(read, names, 8), strict=True))
