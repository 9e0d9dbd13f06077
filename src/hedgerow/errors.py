"""The errors that callers see. Each says whether to fix the request or to resubmit it."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any

from hedgerow.util.names import public

if TYPE_CHECKING:
    import pyarrow as pa

    from hedgerow.api.report import EnrichmentReport


@public()
class HedgerowError(Exception):
    """The base of every error that hedgerow raises."""


@public()
class InvalidInput(HedgerowError):
    """The request is malformed or too large. Nothing was written."""


@public()
class LeftBehind(InvalidInput):
    """A copy cannot carry the withdrawal of `ids`, or by column the detach of the ids in `detached`."""

    def __init__(self, message: str, ids: list[str], detached: dict[str, list[str]]) -> None:
        super().__init__(message)
        self.ids = ids
        self.detached = detached

    def __reduce__(self) -> tuple[Any, ...]:
        return LeftBehind, (str(self), self.ids, self.detached)


@public()
class Unauthorized(HedgerowError):
    """The token is not valid or not allowed to do this, or the branch is protected. This try wrote nothing.

    If an earlier try of its op id may still land, the error is `Unavailable` too.
    """


@public()
class NotFound(HedgerowError):
    """There is no such ref, commit, column or sample."""


@public()
class AlreadyExists(HedgerowError):
    """The name is taken."""


@public()
class NotMerged(HedgerowError):
    """Deleting the branch would lose commits."""


@public()
class OpIdReused(HedgerowError):
    """The op id was used before for a different request."""


@public()
class WrongStore(HedgerowError):
    """The refs and the objects do not belong together, and the message says how. Nothing was written or deleted."""


@public()
class Unavailable(HedgerowError):
    """No answer came in time. The operation may have happened: resubmit it under `op_id`."""

    def __init__(self, message: str, op_id: str | None = None) -> None:
        super().__init__(message)
        self.op_id = op_id


@public()
class SourceChanged(HedgerowError):
    """The sample `id` links to audio at `place`, which is gone, has other bytes, or cannot be read from here."""

    def __init__(self, message: str, id: str = "", place: str = "") -> None:
        super().__init__(message)
        self.id = id
        self.place = place


class Unsettled:
    """Refusals of one try, by a store that could not be asked to stop any earlier try of the op id."""

    class Unauthorized(Unauthorized, Unavailable):
        pass

    class WrongStore(WrongStore, Unavailable):
        pass

    @classmethod
    def of(cls, refusal: HedgerowError, op_id: str) -> Unavailable:
        kind: type[Unavailable] = getattr(cls, type(refusal).__name__, Unavailable)
        return kind(f"{refusal}. An earlier try of this op id, if there was one, may still land", op_id)


class Unreached(Unavailable):
    """One try could not connect, and so sent nothing. The client retries it, and never raises this."""


class Barred(HedgerowError):
    """One try lacked its op id's `ticket`, and did nothing. The client sends it again, and never raises this."""

    def __init__(self, ticket: int) -> None:
        super().__init__("this op id was refused before, so a try needs its ticket")
        self.ticket = ticket


@public()
class EnrichmentFailed(HedgerowError):
    """`total` samples stay missing. `failures` gives the reason for each id, for the first 1,000."""

    def __init__(self, message: str, total: int, failures: dict[str, str], report: EnrichmentReport) -> None:
        super().__init__(message)
        self.total = total
        self.failures = failures
        self.report = report

    def __reduce__(self) -> tuple[Any, ...]:
        return EnrichmentFailed, (str(self), self.total, self.failures, self.report)


@public()
class Conflict(HedgerowError):
    """Two sides disagree on `total` rows or values, of which `cells` lists the first 1,000.

    `id`, `producer`, `key`: What is in conflict. For a row, `producer` and `key` are null. For a clash of
    types, `id` is null.

    `into_value`, `source_value`: Both values, or the columns in which two rows differ, or both types. They
    become shortened text if their types vary or they pass 256 KiB.

    `into_commit`, `source_commit`: The commits that wrote them. A refused write has no `source_commit`.
    """

    def __init__(self, message: str, total: int, cells: pa.Table) -> None:
        super().__init__(message)
        self.total = total
        self.cells = cells

    def __reduce__(self) -> tuple[Any, ...]:
        return Conflict, (str(self), self.total, self.cells)
