"""What a diff and a sample's history are made of."""

from typing import Any, Literal, NamedTuple, TypeAlias

import msgspec
import pyarrow as pa

from hedgerow.api.outcomes import Commit
from hedgerow.util.names import public

DIFF_SCHEMA = pa.schema([(name, pa.string()) for name in ("id", "producer", "key", "change")])
MAX_CELLS = 1 << 18
"""The most rows and values that one request compares."""

MergePolicy: TypeAlias = Literal["merge", "into", "source"]
State: TypeAlias = Literal["current", "equal", "superseded", "removed", "left out"]


class Part(NamedTuple):
    """The rows of a segment that only one of two commits holds, or a few of its keys."""

    segment: int
    first_key: int
    cells: int
    """How many rows or values it has. Large ones count as several."""


class Merging(NamedTuple):
    """The names of a merge's two commits, and all else that its result depends on."""

    source: str
    into: str
    policy: MergePolicy
    is_protected: bool
    signature: bytes = b""
    """That of the rehearsal in which parts were first numbered."""


@public()
class Change(msgspec.Struct, frozen=True):
    """A row or an attached value that differs. A side that lacks it has None."""

    id: str
    producer: str | None
    key: str | None
    change: Literal["added", "removed", "changed"]
    old: Any
    new: Any
    """For a row, a dict of the columns that differ. A payload is given by its `size` and `hash`."""


@public()
class Origin(msgspec.Struct, frozen=True):
    """One write or removal of a sample's row, for which `producer`, `key` and `value` are None, or of a key."""

    producer: str | None
    key: str | None
    state: State
    """`equal` is another write of the current value. `removed` is a value that left with its row.

    `left out` is what stood until a subset dropped the sample.
    """
    commit: Commit
    rewritten_by: list[Commit]
    """The merges that stored it again, oldest first."""
    value: Any = None
    is_removal: bool = False
    merged_by: Commit | None = None
    """The merge that brought it to the ref's branch, if one did."""
    is_stale: bool = False
    """Whether it is the current value, and `enrich` computed it from inputs that have changed since."""
