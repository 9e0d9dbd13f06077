"""Verifying every copy and fragment of an object, and making it as safe as a put would."""

from collections.abc import Collection, Mapping, Sequence
from contextvars import ContextVar
from typing import Literal, Protocol, TypeAlias, runtime_checkable

import msgspec

from hedgerow.errors import Unavailable
from hedgerow.storage.objects import Damaged, Lost, Objects
from hedgerow.storage.urgency import putting_cold
from hedgerow.util.tasks import map_limited

ONLY_COPY = "the store"

Verdict: TypeAlias = Literal["lost", "only in history", "not lost"]
State: TypeAlias = Literal["covered", "readable", "absent", "lost", "unknown"]
"""
covered     It is as safe as a put must make it.
readable    It is not, but it can be read.
absent      It was never acknowledged, or was deleted. A torn put may have left a few fragments.
lost        It cannot be read, and no machine can have more of it.
unknown     It cannot be read from those that answered. That is `Unavailable`.
"""


class Copies(msgspec.Struct):
    """Only `state` says how safe an object is. The lists have node names, and a node may hold a mere fragment.

    The last two name only the object's owners. But if it cannot be read, `unreachable` has all that might hold some.
    """

    state: State
    intact: list[str] = []
    damaged: list[str] = []
    missing: list[str] = []
    unreachable: list[str] = []

    @property
    def is_covered(self) -> bool:
        return self.state == "covered"

    @property
    def is_perfect(self) -> bool:
        return self.state == "covered" and not (self.damaged or self.missing or self.unreachable)

    @property
    def is_readable(self) -> bool:
        return self.state in ("covered", "readable")

    @property
    def is_gone(self) -> bool:
        """Whether it is proved absent or lost, and no machine that might bring it back is away."""
        return self.state in ("absent", "lost") and not self.unreachable

    def describe(self) -> str:
        lists = self.intact, self.damaged, self.missing, self.unreachable
        conditions = zip(("good", "damaged", "missing", "unreachable"), lists, strict=True)
        return "; ".join(f"{condition} on {', '.join(nodes)}" for condition, nodes in conditions if nodes)


@runtime_checkable
class Replicated(Protocol):
    async def verify_copies(self, names: Sequence[str]) -> dict[str, Copies]: ...


@runtime_checkable
class Auditing(Protocol):
    async def verify_epoch(self, epoch: int) -> dict[str, Copies]:
        """`verify_copies` for most of its objects, at far less cost. It leaves out any that may be damaged."""


@runtime_checkable
class Mending(Protocol):
    async def remains(self, names: Sequence[str]) -> list[str]:
        """Those that are gone, though something may be left of them. It reads only what is known to be unwell."""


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
            return Copies("lost", damaged=[ONLY_COPY])
        except Lost:
            return Copies("absent", missing=[ONLY_COPY])
        except Unavailable:
            return Copies("unknown", unreachable=[ONLY_COPY])
        return Copies("covered", intact=[ONLY_COPY])

    return dict(zip(names, await map_limited(read, names, 8), strict=True))


# ------------------------------------------------------------------------------------------------------------
# Making objects that were stored earlier as safe as a put would.

_OBJECTS_A_CALL = 8
_CALLS_AT_ONCE = 4

_is_again = ContextVar("is_again", default=False)


def is_again() -> bool:
    """Whether most holders have what is being put, so that it pays them to look before they write."""
    return _is_again.get()


async def secure(objects: Objects, names: Collection[str]) -> dict[str, Copies]:
    """Verify all that is stored of these, and put again any that is not covered. Returns those that cannot be read."""
    lost: dict[str, Copies] = {}

    async def verify(batch: list[str]) -> None:
        for name, copies in (await verify_copies(objects, batch)).items():
            if not copies.is_readable:
                lost[name] = copies
            elif not copies.is_covered:
                await _put_again(objects, name)

    listed = sorted(names)
    batches = (listed[at : at + _OBJECTS_A_CALL] for at in range(0, len(listed), _OBJECTS_A_CALL))
    await map_limited(verify, batches, _CALLS_AT_ONCE)
    return lost


async def _put_again(objects: Objects, name: str) -> None:
    data, token = await objects.get(name), _is_again.set(True)
    try:
        with putting_cold():
            await objects.put(name, data)
    finally:
        _is_again.reset(token)
