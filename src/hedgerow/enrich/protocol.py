"""What an enrichment worker says to the store, and to its run's coordinator."""

from datetime import datetime
from typing import Annotated, Literal, Protocol

import msgspec
import numpy as np
import pyarrow as pa
from blake3 import blake3

from hedgerow.api.hosts import PROTOCOL
from hedgerow.api.limits import MAX_WRITE_BYTES
from hedgerow.api.request import LISTS_BYTES, NAMES_BYTES, Access, Cost, Position, Request
from hedgerow.errors import InvalidInput
from hedgerow.format.claims import I64

HEARTBEAT_SECONDS = 2.0
LEASE_SECONDS = 8.0
MAX_BATCH_ROWS = 1 << 16
MAX_ERROR_NAME = 100
DEAD_LINK = "no worker could read its linked audio"
SURVEY_ROWS = 1 << 18

ADDRESS, SIZE, READY, WHOLE = "/address", "/size", "/ready", "/whole"
"""Extra columns in answers. No column of the store starts with a slash."""


class Job(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """Workers with equal jobs share a run."""

    trunk: str
    line: str
    producer: str
    keys: tuple[str, ...]
    where: bytes
    """A hash of the filter, if there is one."""
    inputs: tuple[str, ...] = ()
    """Each "producer/key" that a row must have before it is computed."""

    def id(self) -> str:
        return blake3(msgspec.msgpack.encode((PROTOCOL, self))).hexdigest(16)


class Scope(msgspec.Struct, frozen=True, array_like=True):
    """A branch at one moment."""

    line: str
    commit: str
    time: datetime
    rows: int
    gaps: int
    """How many values of the job's keys are missing."""
    removals: int = 0
    """The manifest's count of the same name. While it stays, the branch loses no row and no value."""
    may_be_stale: bool = False
    """Whether it takes a search to rule out stale values of the job's keys."""
    known_inputs: tuple[str, ...] = ()
    """If so, each "producer/key" that the job's producer was ever given."""

    def covers(self, other: "Scope", job: Job) -> bool:
        """Whether all that the job wants of `other` is here too."""
        if job.where or job.inputs or other.may_be_stale or self.removals != other.removals:
            return self.time >= other.time
        return self.rows >= other.rows


class Samples(msgspec.Struct, frozen=True, array_like=True):
    """Ascending row addresses."""

    first: Position
    last: Position
    count: Annotated[int, msgspec.Meta(ge=1, le=MAX_BATCH_ROWS)]
    steps: bytes

    @classmethod
    def of(cls, addresses: I64) -> "Samples":
        steps = pa.compress(np.diff(addresses, prepend=addresses[0]).tobytes(), "zstd", asbytes=True)
        return cls(int(addresses[0]), int(addresses[-1]), len(addresses), steps)

    def addresses(self) -> I64:
        try:
            offsets: I64 = np.frombuffer(pa.decompress(self.steps, self.count * 8, "zstd"), np.int64).cumsum()
        except OSError as error:
            raise InvalidInput(f"the addresses cannot be read: {error}") from None
        return offsets + self.first


class Survey(msgspec.Struct, frozen=True, array_like=True, tag="survey"):
    """The task of finding which of these rows, counted in scan order, need computing."""

    id: int
    commit: str
    start: int
    stop: int
    recounts: bool = False
    """Whether it is to find those that needed it then, and that are still missing at the branch's head."""
    of_stale: bool = False
    """Whether it is to find a page of the stale rows instead. Then `start` is an address."""
    of_managed: bool = False
    """Whether it is to find the rows that have fresh values of all the keys instead. That is never a task."""


class Batch(msgspec.Struct, array_like=True, tag="batch"):
    """The task of computing those of these samples that still lack a key, or have a stale one."""

    id: int
    samples: Samples
    errors: int = 0
    deaths: int = 0
    foreign: bool = False
    """Whether this coordinator only heard of the lease, from a worker that already had it."""


Task = Survey | Batch


class Done(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The end of a task. What it computed is committed."""

    task: int
    todo: list[Samples] = []
    """What a survey found, or what a batch left untried."""
    gaps: int = 0
    """How many missing values a survey saw, before the filter."""
    failed: dict[int, str] = {}
    skipped: int = 0
    """How many samples it left for a later run, of those that pass the filter."""
    rest: int | None = None
    """Where the next page of stale rows starts."""
    unread: Samples | None = None
    """Those whose linked audio this worker could not read."""
    last: list[tuple[int, Samples]] = []
    """What a survey found that may spoil a worker. It is done after all else, and the lowest number last."""


class Verdict(msgspec.Struct, frozen=True, array_like=True):
    """The end of a run: how many samples were given up on, and why, for the first of their addresses."""

    failed: int
    reasons: dict[int, str]
    skipped: int = 0


class Reply(msgspec.Struct, array_like=True):
    task: Task | None = None
    verdict: Verdict | None = None
    needs_scope: bool = False
    workers: int = 0
    has_ended_pass: bool = False
    """Whether this message did. So one worker learns it."""


class Sync(Request[Reply], frozen=True):
    """A worker's heartbeat. It lists every lease, so that a new coordinator can learn them."""

    answer = Reply
    cost = Cost("heartbeat", LISTS_BYTES)
    job: Job
    worker: str
    start: Scope
    number: int
    """It rises with each new message. A repeat only shows that the worker is alive."""
    holding: list[Task]
    done: list[Done] = []  # noqa: RUF012
    current: Scope | None = None
    want: Literal["next", "elsewhere"] | None = None
    batch_size: Annotated[int, msgspec.Meta(ge=1)] = 1
    leaving: bool = False
    token: str = ""
    """The name of the caller's token. The store sets it."""
    succeeds: str = ""
    """A worker that is known to have died, so that nobody need wait for its leases to lapse."""

    @property
    def access(self) -> Access:
        return "write"

    @property
    def target(self) -> str:
        return self.job.trunk

    @property
    def writes_under(self) -> str:
        return self.job.producer


class RunInfo(msgspec.Struct, frozen=True):
    """An enrichment run that is under way."""

    trunk: str
    producer: str
    keys: tuple[str, ...]
    filtered: bool
    workers: int
    leased: int
    """How many samples its workers hold."""
    failed: int
    """How many samples it has given up on."""


class ListRuns(Request[list[RunInfo]], frozen=True):
    answer = list[RunInfo]
    cost = Cost("listing", NAMES_BYTES)


class GetScope(Request[Scope], frozen=True):
    answer = Scope
    cost = Cost("ref", LISTS_BYTES)
    trunk: str
    producer: str
    keys: tuple[str, ...]


class FindGaps(Request[int], frozen=True):
    """Answers how many values these rows lack, with the `ADDRESS`, `SIZE` and columns of the rows that lack any.

    `READY` says which of those have the job's inputs.
    """

    answer = int
    cost = Cost("scan", LISTS_BYTES)
    job: Job
    survey: Survey
    columns: list[str]
    sized: list[str]
    """The columns whose bytes `SIZE` estimates."""


class Stale(msgspec.Struct, frozen=True, array_like=True):
    counts: dict[str, int]
    """By key."""
    rest: int | None
    """Where the next page starts."""


class FindStale(Request[Stale], frozen=True):
    """Answers a page of the rows that have a stale value of these keys: their `ADDRESS`, and `WHOLE` for those that
    lack none of the keys.
    """

    answer = Stale
    cost = Cost("scan", LISTS_BYTES)
    commit: str
    producer: str
    keys: tuple[str, ...]
    start: Position = 0
    with_ids: bool = False
    may_note: bool = False
    """Whether the search may leave a check in the refs."""


class Gaps(msgspec.Struct, frozen=True, array_like=True):
    commit: str
    removals: int
    """As in a `Scope`."""
    rest: Samples | None
    """Those that did not fit."""


class ReadGaps(Request[Gaps], frozen=True, omit_defaults=True):
    """As `FindGaps`, without `SIZE`, for the first of these samples that have a gap or a stale value at the head.

    A row that was replaced stands for the one that has its id now.
    """

    answer = Gaps
    cost = Cost("scan", LISTS_BYTES)
    job: Job
    samples: Samples
    columns: list[str]
    most_bytes: int = MAX_WRITE_BYTES
    takes_plan: bool = False
    """See `service.audio`."""


class CountFilled(Request[int], frozen=True):
    """Answers how many samples a worker's commit gave the keys that they lacked, or fresh ones."""

    answer = int
    cost = Cost("scan", LISTS_BYTES)
    job: Job
    commit: str


class GetStops(Request[list[str]], frozen=True):
    """Answers the errors that `NoteStop` has noted for a job."""

    answer = list[str]
    cost = Cost("ref", LISTS_BYTES)
    job: Job


class NoteStop(Request[None], frozen=True):
    """Notes that a worker stopped early. A rerun then goes further."""

    cost = Cost("ref", LISTS_BYTES)
    job: Job
    error: Annotated[str, msgspec.Meta(max_length=MAX_ERROR_NAME)] | None
    """The name of the class of what `fn` raised, or where it ceased to work.

    None forgets them all, for a run that has tried every sample.
    """

    @property
    def access(self) -> Access:
        return "write"

    @property
    def target(self) -> str:
        return self.job.trunk

    @property
    def writes_under(self) -> str:
        return self.job.producer


class Coordinator(Protocol):
    """Reaches the place where the state of a run is kept."""

    async def sync(self, message: Sync) -> Reply: ...

    async def runs(self) -> list[RunInfo]: ...
