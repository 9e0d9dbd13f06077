"""What operations answer. The same records go to the client, and into the store under the op id."""

from datetime import UTC, datetime
from typing import Literal, TypeAlias

import msgspec
import pyarrow as pa

from hedgerow import errors
from hedgerow.util.names import public

RefKind: TypeAlias = Literal["branch", "pin"]

_STORED_ERRORS: dict[str, type[errors.HedgerowError]] = {
    "AlreadyExists": errors.AlreadyExists,
    "Barred": errors.Barred,
    "Conflict": errors.Conflict,
    "InvalidInput": errors.InvalidInput,
    "NotFound": errors.NotFound,
    "NotMerged": errors.NotMerged,
    "OpIdReused": errors.OpIdReused,
    "Unauthorized": errors.Unauthorized,
    "Unavailable": errors.Unavailable,
    "WrongStore": errors.WrongStore,
    "HedgerowError": errors.HedgerowError,
}
"""The names under which op records and replies hold errors. They never change, and the first that fits is used."""


_UNRECORDED = datetime.min.replace(tzinfo=UTC)


@public()
class Commit(msgspec.Struct, frozen=True, array_like=True, tag="commit"):
    """One write or merge. The counts are of rows plus attached values.

    `added` is what is new to the branch, replacements included. So is a hidden value that a write or revert
    brings.

    `unchanged` is what arrived where the branch had an equal or winning one. A protected branch counts what
    loses as `suppressed` instead.

    `removed` is what the branch has lost. A key counts when it leaves with its row, and again if it is taken
    away while hidden.

    `suppressed` is what a merge brought and a removal keeps out or hides, as it does the keys of a removed
    row, even one that replaces a hidden value. What the source had lost is not counted. What the target had
    before is not counted again, but a rerun is, and so is work that a reverted merge keeps out.
    """

    id: str
    parents: tuple[str, ...]
    op_id: str
    added: int
    unchanged: int
    stamp: datetime = msgspec.field(name="time")
    """It orders commits: it is later than the parents' stamps, and than every time that readers have asked about.

    Clients of 0.8.0 take it for the time, and their `log(since=)` goes by it.
    """
    author: str
    message: str
    removed: int = 0
    suppressed: int = 0
    """What a merge brought, and a removal kept out."""
    source: str = ""
    """The name that a merge, or a subset, was given as its source."""
    token: str = ""
    """The name of the token that made it."""
    reverted: str | None = None
    """The commit that it reverted, or empty text. None if it is no write or merge, or is older than format 4."""
    time: datetime = msgspec.field(default=_UNRECORDED, name="own_time")
    """When it was made. That is its stamp, unless the writer's own clock was over 2 s behind that."""

    def __post_init__(self) -> None:
        if self.time is _UNRECORDED:  # Up to format 5, op records have only the stamp.
            msgspec.structs.force_setattr(self, "time", self.stamp)

    @property
    def is_subset(self) -> bool:
        return bool(self.source) and len(self.parents) == 1


class RefOutcome(msgspec.Struct, frozen=True, array_like=True, tag="ref"):
    action: RefKind | Literal["delete"]
    name: str
    head: str


_LONGEST_MESSAGE = 1 << 14
"""A refusal may quote its request, and is recorded in the ref store."""


class Failure(msgspec.Struct, frozen=True, array_like=True, tag="failure"):
    error: str
    message: str
    total: int = 0
    cells: bytes = b""

    @classmethod
    def of(cls, error: errors.HedgerowError) -> "Failure":
        name = next(name for name, kind in _STORED_ERRORS.items() if isinstance(error, kind))
        if isinstance(error, errors.Barred):
            return cls(name, str(error), error.ticket)
        if not isinstance(error, errors.Conflict):
            return cls(name, str(error)[:_LONGEST_MESSAGE])
        sink = pa.BufferOutputStream()
        with pa.ipc.new_stream(
            sink, error.cells.schema, options=pa.ipc.IpcWriteOptions(compression="zstd")
        ) as out:
            out.write_table(error.cells)
        return cls(name, str(error), error.total, sink.getvalue().to_pybytes())

    def exception(self) -> errors.HedgerowError:
        if self.error == "Barred":
            return errors.Barred(self.total)
        if self.error == "Conflict":
            return errors.Conflict(self.message, self.total, pa.ipc.open_stream(self.cells).read_all())
        return _STORED_ERRORS.get(self.error, errors.HedgerowError)(self.message)


Outcome: TypeAlias = Commit | RefOutcome | Failure


@public()
class RefInfo(msgspec.Struct, frozen=True):
    name: str
    kind: RefKind
    head: str
    updated: datetime
    merged: bool
    """Whether this is a branch that can be deleted without force."""
    message: str = ""
    untouched: bool = False
    """Whether it counts as merged only because nothing has been written to it yet."""
    protected: bool = False


@public()
class Collected(msgspec.Struct, frozen=True, array_like=True, tag="collected"):
    """What a full collection freed. `objects` counts the packs of commits, the segments and all else."""

    objects: int = 0
    packs: int = 0
    segments: int = 0
    seconds: float = 0
    finished: float = 0
    """In seconds since 1970."""
    epoch: int = 0
    """It dealt with everything from before this epoch."""
    kept_for_backup: bool = False
    """Whether it left garbage that a running backup is copying. That is freed after the backup."""
    spared: int = 0
    """At least so many objects stay for a week after a cold start, since newer refs might need them."""


@public()
class Copied(msgspec.Struct, frozen=True):
    """What one run of a backup or a restore sent."""

    objects: int = 0
    bytes: int = 0
    lost: int = 0
    """The objects that its source has lost, and that it went without, since no branch or pin shows them."""
    linked: int = 0
    """The clips that branches and pins show, and whose audio it lacks, since only their sources have it."""


@public()
class Finding(msgspec.Struct, frozen=True):
    problem: Literal["missing", "damaged", "source"]
    object: str
    detail: str


@public()
class Checked(msgspec.Struct, array_like=True, tag="checked"):
    """Counts of the objects that the refs reach, and of the orphans that they do not."""

    objects: int = 0
    missing: int = 0
    """No copy was found."""
    damaged: int = 0
    """Some copy is damaged."""
    short_of_copies: int = 0
    orphaned: int = 0
    findings: list[Finding] = []
    """The first 1,000 of the missing and the damaged."""
    kept: str = ""
    """Why the store deletes no object, if that waits for an operator."""
    unrecorded: int = 0
    """How many of the missing are records of op ids, and no objects."""
    resumed: int = 0
    """How many of the objects were verified by an interrupted check, from which this one went on."""
    linked: int = 0
    """The clips that were read from their sources."""
    changed_sources: int = 0
    """How many of those are gone, changed or unreadable."""
    changed_in_history: int = 0
    """How many more sources are gone or changed, of clips that only earlier commits show."""
