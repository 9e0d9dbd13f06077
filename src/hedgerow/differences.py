"""What a diff and a sample's history are made of."""

from typing import Any, Literal, NamedTuple, TypeAlias

import msgspec
import pyarrow as pa

from hedgerow.outcomes import Commit

DIFF_SCHEMA = pa.schema([(name, pa.string()) for name in ("id", "producer", "key", "change")])
MAX_CELLS = 1 << 18
"""The most rows and values that one request compares."""

State: TypeAlias = Literal["current", "equal", "superseded"]


class Part(NamedTuple):
    """The rows of a segment that only one of two commits holds, or a few of its keys."""

    segment: int
    first_key: int
    cells: int


class Origin(msgspec.Struct, frozen=True):
    """One write of a sample's row, for which `producer`, `key` and `value` are None, or of one of its keys."""

    producer: str | None
    key: str | None
    state: State
    """`equal` is a write that is not the current one but has the same value."""
    commit: Commit
    rewritten_by: list[Commit]
    """The merges that stored it again, oldest first."""
    value: Any = None
