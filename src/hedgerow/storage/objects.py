"""Objects: immutable byte strings, named by the epoch of their writing and the hash of their bytes."""

import re
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from typing import NamedTuple, Protocol, TypeAlias, TypeVar

from blake3 import blake3

from hedgerow.errors import Unavailable
from hedgerow.util.tasks import offload

T = TypeVar("T")
Bytes: TypeAlias = bytes | bytearray | memoryview
Place: TypeAlias = tuple[bytes, int]
"""The path of a file, and where an object starts in it."""

EPOCH = re.compile(r"[0-9a-f]{8}")
NAME_LENGTH = 48
NAME = re.compile(rf"[0-9a-f]{{{NAME_LENGTH}}}")
"""Eight hex digits of epoch, then the first 160 bits of the object's BLAKE3 hash."""


def object_name(epoch: int, data: Bytes) -> str:
    return epoch_prefix(epoch) + digest_of(data).hex()


def digest_of(data: Bytes) -> bytes:
    return blake3(data).digest(20)


def epoch_prefix(epoch: int) -> str:
    """How the names of an epoch's objects start. Its folder has the same name."""
    return f"{epoch:08x}"


def prefix_of(name: str) -> str:
    return name[:8]


def hash_of(name: str) -> bytes:
    return bytes.fromhex(name[8:])


def epoch_of(name: str) -> int:
    return int(prefix_of(name), 16)


def is_intact(name: str, data: Bytes) -> bool:
    return object_name(epoch_of(name), data) == name


class Span(NamedTuple):
    """A part of an object, with the test that its bytes must pass."""

    offset: int
    length: int
    verify: Callable[[Bytes], bool]
    object_bytes: int = 0
    """A guess at the object's size, from which a cluster guesses who has the span. With none, it ends the object."""


def extent(span: Span | None) -> tuple[int, int | None]:
    """The offset and length to read. A length of None is all of the object."""
    return (0, None) if span is None else (span.offset, span.length)


def matches(name: str, span: Span | None, data: Bytes) -> bool:
    """Whether `data` is the object, or the span of it."""
    return is_intact(name, data) if span is None else len(data) == span.length and span.verify(data)


async def passes(name: str, span: Span | None, data: Bytes) -> bool:
    """`matches`, in a thread if hashing would hold up the event loop."""
    return await offload(len(data), matches, name, span, data)


class Lost(Unavailable):
    """A read got an answer, and it was not the object. Any other `Unavailable` says nothing of what is stored.

    To a client it is `Unavailable` all the same, because an object that something refers to is never `NotFound`.
    """


class Absent(Lost):
    """So many whole, healthy copies of the store lack the object that it was never stored, or was deleted."""


class Damaged(Lost):
    """This copy cannot be read, or does not hold the bytes that were written. From a cluster: no copy is better."""


class Partial(list[T]):
    """A listing that may lack what was stored, because too few of the holders answered, or had caught up.

    What it has is there. To conclude that something is not, pass it through `complete`.
    """


def complete(listing: list[T]) -> list[T]:
    if isinstance(listing, Partial):
        raise Unavailable("too few storage nodes answer, and have caught up, to tell what is stored")
    return listing


class Local(ABC):
    """Objects of which this machine may have copies, which can be read without a call for each span."""

    @abstractmethod
    def place(self, name: str) -> Place | None:
        """Where a copy is likely to be. The reader must check what it finds, and turn to `get` on any trouble."""


class Lagging(ABC):
    """Objects whose listings may be out of date, and cannot say so."""

    @abstractmethod
    async def has_mark(self, name: str) -> bool:
        """The answer is not."""


class Objects(Protocol):
    """Calls that cannot be served raise `Unavailable`. Damaged bytes are never returned.

    A listing is `Partial` unless it has all that a `put` or `put_mark` had acknowledged.
    """

    async def put(self, name: str, data: Bytes) -> None:
        """Store an object. On return it survives a power cut and the loss of any minority of zones."""

    async def get(self, name: str, span: Span | None = None) -> Bytes:
        """Read an object whole, checked against its name, or one span of it, checked by the span."""

    async def epochs(self) -> list[int]:
        """List the epochs in which some reachable copy holds an object."""

    async def names(self, epoch: int) -> list[str]:
        """List the objects of an epoch that some reachable copy holds."""

    async def delete(self, names: Sequence[str]) -> None:
        """Remove every reachable copy of these objects. Names that are not there are ignored."""

    async def marks(self) -> list[str]:
        """List the marks: a few names with no contents, which say whose the objects are."""

    async def put_mark(self, name: str) -> None:
        """On return it is as durable as an object."""

    async def delete_marks(self, names: Sequence[str]) -> None:
        """Remove every reachable copy of these marks."""
