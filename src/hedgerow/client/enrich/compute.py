"""Calling the user's `fn`: checking and typing what it returns, and isolating the samples on which it fails."""

import re
import signal
import time
import traceback
import warnings
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import pairwise
from typing import Any, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace
from pyarrow import types

from hedgerow import values
from hedgerow.api.limits import key_column
from hedgerow.client.tables import as_table, index_names
from hedgerow.enrich.protocol import MAX_ERROR_NAME, Done, Samples
from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.format.claims import I64
from hedgerow.service import wire
from hedgerow.values.logical import MAX_DEPTH

T = TypeVar("T")


# ------------------------------------------------------------------------------------------------------------
# Calling `fn`: checking what it returns, and isolating the samples on which it raises.

PROBES = 16
"""Until `fn` has worked once, a batch on which it raises is tried on only this many samples."""
MAX_FAILURES_IN_A_ROW = 48
_MOST_PATIENCE = 1 << 16
_REASON_CHARACTERS = 300
_NAMED = 5
_PAUSE_SECONDS = 0.1


@dataclass
class Computed:
    """What came of one batch. Samples are given by their positions in it."""

    parts: list[pa.Table] = field(default_factory=list)
    failed: dict[int, str] = field(default_factory=dict)
    untried: list[int] = field(default_factory=list)


class Computer:
    def __init__(
        self,
        fn: Callable[[pa.Table], Any],
        keys: Sequence[str],
        managed: Callable[[], list[pa.Table]],
        earlier_stops: Sequence[str],
        can_restart: bool = False,
    ) -> None:
        """`managed` finds samples that have their keys from earlier. With none, a broken `fn` looks
        like a stretch of bad samples. A first run then stops, and one with that among its `earlier_stops` goes on.
        """
        self.stopping = False
        """Once set, `fn` is not called again."""
        self.broken = False
        """Whether `fn` seems to fail on everything."""
        self.unproven_stop: str | None = None
        """The error for which it is taken for `broken`, if there was no sample to test it on."""
        self.last_error: BaseException | None = None
        self.streak: dict[str, str] = {}
        """The samples that have failed since `fn` last worked, with the reasons."""
        self.seems_spoiled = False
        """Whether `fn` has failed on an earlier success, and not worked since. That takes `can_restart`."""
        self._fn = fn
        self._keys = keys
        self._managed = managed
        self._earlier_stops = earlier_stops
        self._looks_for_spoiling = can_restart
        self._patience = MAX_FAILURES_IN_A_ROW
        self._known_good: pa.Table | None = None
        self._crossings = 0
        """How often `fn` was entered or left."""

    def compute(self, rows: pa.Table, copy: pa.Table | None = None) -> Computed:
        """A `copy` of the rows that was made beforehand spares `fn` the wait for one."""
        out = Computed()
        if self._try(rows, range(len(rows)), out, copy):
            return out
        left = np.arange(len(rows))
        if self._known_good is None and self._patience == MAX_FAILURES_IN_A_ROW and len(rows) > 1:
            for position in np.unique(np.linspace(0, len(rows) - 1, PROBES).astype(int)).tolist():
                self._try(rows, [position], out)
                left = left[left != position]
            if self._known_good is None:
                out.untried += left.tolist()
                return out
        if len(rows) > 1:
            self._bisect(rows, left.tolist(), out)
        return out

    def beside(self, ask: Callable[[], T]) -> T:
        """Ask the store from another thread. Time runs out only outside `fn`, which may hold the interpreter's lock."""
        while True:
            before = self._crossings
            try:
                return ask()
            except Unavailable:
                if before == self._crossings and before % 2 == 0:
                    raise
            time.sleep(_PAUSE_SECONDS)

    def _call(self, rows: pa.Table, copy: pa.Table | None = None) -> Any:
        """`fn` gets a copy, since it may write to the buffers, and be given the same rows again."""
        copy = copied(rows) if copy is None else copy
        self._crossings += 1
        try:
            return self._fn(copy)
        finally:
            self._crossings += 1

    def _bisect(self, rows: pa.Table, positions: list[int], out: Computed) -> None:
        for half in positions[: len(positions) // 2], positions[len(positions) // 2 :]:
            if half and not self._try(rows, half, out) and len(half) > 1:
                self._bisect(rows, half, out)

    def _try(
        self, rows: pa.Table, positions: Sequence[int], out: Computed, copy: pa.Table | None = None
    ) -> bool:
        """False if `fn` raised."""
        if self.stopping or self.broken:
            out.untried += positions
            return True
        given = rows if len(positions) == len(rows) else rows.take(positions)
        try:
            result = self._call(given, copy)
        except BaseException as error:
            if _is_a_signals(error):
                raise
            self.last_error = error
            if len(given) == 1:
                if self._looks_for_spoiling and self._known_good is not None and not self.seems_spoiled:
                    self.seems_spoiled = not self.works_on_a_success()
                reason = f"{type(error).__name__}: {error}"[:_REASON_CHARACTERS]
                reason = reason.encode(errors="backslashreplace").decode()
                out.failed[positions[0]] = self.streak[given["id"][0].as_py()] = reason
                self.broken = len(self.streak) >= self._patience and not self._may_work(error)
            return False
        out.parts.append(checked(result, given["id"], self._keys))
        self.streak, self._patience = {}, MAX_FAILURES_IN_A_ROW
        if self.seems_spoiled:  # It fails by chance, or on any sample that it has had. So that tells nothing.
            self.seems_spoiled = self._looks_for_spoiling = False
        if self._known_good is None:  # It may need several rows.
            self._known_good = given if self._looks_for_spoiling else given.take([0])
        return True

    def works_on_a_success(self) -> bool | None:
        """None if there is no earlier success. Several are tried, since some values may not be from this `fn`."""
        samples = self._managed() if self._known_good is None else [self._known_good]
        for good in [each[:2] for each in samples if len(each) > 2] + samples:
            try:
                self._call(good)
            except BaseException as error:
                if _is_a_signals(error):
                    raise
            else:
                self.streak, self._patience, self._known_good = {}, MAX_FAILURES_IN_A_ROW, good
                self.seems_spoiled = False
                return True
        return False if samples else None

    def _may_work(self, last: BaseException) -> bool:
        """Tell a stretch of bad samples from a failure of `fn` itself, such as the loss of its GPU."""
        return self._goes_on(last) if (works := self.works_on_a_success()) is None else works

    def _goes_on(self, last: BaseException) -> bool:
        """Looking for a sample that another worker has managed may take a scan, so it is done ever less often."""
        if self._patience == MAX_FAILURES_IN_A_ROW:
            if (name := type(last).__name__[:MAX_ERROR_NAME]) not in self._earlier_stops:
                self.unproven_stop = name
                return False
            warnings.warn(
                f"fn has failed on all {len(self.streak)} samples so far, the last with {last!r:.300}. An earlier"
                " run stopped here, so this one tries every sample",
                stacklevel=1,
            )
        self.streak, self._patience = {}, min(2 * self._patience, _MOST_PATIENCE)
        return True


def checked(result: Any, ids: pa.ChunkedArray, keys: Sequence[str]) -> pa.Table:
    """A result with exactly these ids, in any order, and these keys. It is a copy, since `fn` may reuse its buffers."""
    if others := [name for name in index_names(result) if name not in ("id", *keys)]:
        result = result.reset_index(others, drop=True)
    try:
        table = as_table(result)
    except InvalidInput as error:
        raise InvalidInput(
            f"fn must return a table, and its {type(result).__name__} is none: {error}"
        ) from None
    table = values.without_index(table)
    _refuse_differences("columns", ["id", *keys], table.column_names)
    if not table["id"].equals(ids) and not (table["id"].type == ids.type and _is_shuffle(table["id"], ids)):
        _refuse_differences("ids", ids.to_pylist(), table["id"].to_pylist())
    return copied(table.select(["id", *keys]))


def copied(table: pa.Table) -> pa.Table:
    return wire.decode(wire.encode(None, table), None)[1]


def _is_a_signals(error: BaseException) -> bool:
    """Any other, even `sys.exit` or a native library's panic, is a failure of `fn` on what it was given.

    A handler is known by its code, or by its argument: the frame that it interrupted, and so its caller.
    """
    if isinstance(error, Exception):
        return False
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__)]
    handlers = {getattr(signal.getsignal(number), "__code__", None) for number in signal.valid_signals()}
    if isinstance(error, KeyboardInterrupt) or any(frame.f_code in handlers for frame in frames):
        return True
    return any(
        each is caller
        for caller, frame in pairwise(frames)
        for value in frame.f_locals.values()
        for each in (value if isinstance(value, tuple) else [value])
    )


def _is_shuffle(returned: pa.ChunkedArray, ids: pa.ChunkedArray) -> bool:
    return len(returned) == len(ids) and bool(pc.all(pc.is_in(ids, returned.combine_chunks())).as_py())


def _refuse_differences(what: str, wanted: list[str], returned: list[Any]) -> None:
    expected, counts = (
        set(wanted),
        Counter(name if isinstance(name, str) else (repr(name),) for name in returned),
    )
    faults = {
        "missing": [name for name in wanted if name not in counts],
        "extra": [name[0] if isinstance(name, tuple) else name for name in counts if name not in expected],
        "repeated": [name for name, count in counts.items() if count > 1 and name in expected],
    }
    described = [
        f"{len(names):,} {fault} ({', '.join(map(repr, names[:_NAMED]))}{', ...' * (len(names) > _NAMED)})"
        for fault, names in faults.items()
        if names
    ]
    if described:
        raise InvalidInput(f"fn returned the wrong {what}: {'; '.join(described)}")


# ------------------------------------------------------------------------------------------------------------
# One type for each key, though the store cuts the batches and each is typed by its own values.


def named_type(key: str, type: object) -> pa.DataType:
    """An Arrow type, or a name such as `float32` or `list<int16>`."""
    if isinstance(type, pa.DataType):
        return values.logical_type(type)
    if inner := re.fullmatch(r"list<(.{1,200})>", str(type)):
        return pa.list_(named_type(key, inner[1]))
    try:
        return values.logical_type(pa.type_for_alias(str(type)))
    except ValueError:
        raise InvalidInput(f"the type of {key!r} must be an Arrow type, not {type!r:.80}") from None


def with_own_integers(result: Any, wanted: Mapping[str, pa.DataType]) -> Any:
    """Arrow takes Python's integers for int64, which lacks half of uint64, and which it casts to no narrow decimal."""
    for key, type in wanted.items() if isinstance(result, dict) else ():
        if re.search("uint64|decimal", str(type)) and _are_integers(cells := result.get(key)):
            with suppress(TypeError, OverflowError, pa.ArrowException):
                if (typed := pa.array(cells, type)).to_pylist() == cells:
                    result = result | {key: typed}
    return result


def _are_integers(cells: object, depth: int = 0) -> bool:
    if not isinstance(cells, list) or depth > MAX_DEPTH:
        return False
    return all(it is None or type(it) is int or _are_integers(it, depth + 1) for it in cells)


def with_types(result: pa.Table, wanted: Mapping[str, pa.DataType]) -> pa.Table:
    for key, type in wanted.items():
        try:
            column = values.converted(result[key], type)
        except InvalidInput as error:
            raise InvalidInput(f"what fn returned for {key!r} is no {type}: {error}") from None
        result = result.set_column(result.schema.get_field_index(key), key, column)
    return result


def beside(producer: str, result: pa.Table, others: Mapping[str, pa.DataType]) -> pa.Table:
    """The result as it can be stored with other values of its keys: its integers become their floats."""
    for key, theirs in others.items():
        ours = values.logical_type(result[key].type)
        if values.unify(floated := _floated(ours, theirs), theirs) is None:
            raise InvalidInput(
                f"fn returned {ours} for {key_column(producer, key)!r}, whose other values are {theirs}. Give"
                " the key one type with types= (--types), after detaching any values that have another"
            )
        if floated != ours:
            try:
                result = with_types(result, {key: floated})
            except InvalidInput as error:
                raise InvalidInput(f"{error}. Give the key a type that can, with types= (--types)") from None
    return result


def joined(producer: str, parts: list[pa.Table]) -> pa.Table:
    """The parts of a batch that was split, as one."""
    if len(parts) < 2:
        return parts[0] if parts else pa.table({})
    common = {field.name: pa.null() for field in parts[0].schema}
    for part in parts:
        for key, so_far in common.items():
            own = values.logical_type(part[key].type)
            common[key] = values.unify(_floated(so_far, own), _floated(own, so_far)) or so_far
    return pa.concat_tables(with_types(beside(producer, part, common), common) for part in parts)


def _floated(ours: pa.DataType, theirs: pa.DataType) -> pa.DataType:
    """`ours`, with the floats of `theirs` in the place of int64, which is what Python's integers become."""
    if ours == pa.int64() and types.is_floating(theirs):
        return theirs
    if types.is_list(ours) and types.is_list(theirs):
        return pa.list_(_floated(ours.value_type, theirs.value_type))
    if types.is_struct(ours) and types.is_struct(theirs):
        members = {field.name: field.type for field in theirs}
        return pa.struct([(it.name, _floated(it.type, members.get(it.name, it.type))) for it in ours])
    return ours


# ------------------------------------------------------------------------------------------------------------
# Batches after which `fn` worked no more in its process. A rerun does all else first, and then those, in parts.
#
# Each is noted among the job's stops as a range of addresses. The part that spoils a rerun is noted in its turn.

_PARTS = 16
"""Each has two rows for as long as it can, since a function may need those."""
_NOTE = re.compile(r"\d{1,18} to \d{1,18}")


def note(addresses: I64) -> str:
    return f"{addresses.min()} to {addresses.max()}"


def among(stops: Sequence[str]) -> list[str]:
    return list(filter(_NOTE.fullmatch, stops))


def put_off(survey: Done, stops: Sequence[str]) -> Done:
    """What a survey found, with the suspects apart. The width of the narrowest range that has each says how late."""
    ranges = sorted((list(map(int, it.split(" to "))) for it in among(stops)), key=lambda it: it[1] - it[0])
    if not ranges:
        return survey
    todo, last = list[Samples](), list[tuple[int, Samples]]()
    for left in map(Samples.addresses, survey.todo):
        for first, final in ranges:
            if len(some := left[(is_in := (left >= first) & (left <= final))]):
                left, count = left[~is_in], min(_PARTS, max(len(some) // 2, 2), len(some))
                last += [(final - first, Samples.of(part)) for part in np.array_split(some, count)]
        todo += [Samples.of(left)] if len(left) else []
    return replace(survey, todo=todo, last=last)
