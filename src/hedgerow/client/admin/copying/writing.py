"""Growing a copy on a branch, a step at a time and in scan order.

Every write can be repeated without harm, and its message names its step. So the head says where a rerun starts.
"""

import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property, partial
from itertools import takewhile
from typing import Literal

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import values
from hedgerow.api import limits
from hedgerow.api.column_names import is_key_column, key_column, producer_and_key
from hedgerow.api.outcomes import Commit
from hedgerow.client.admin.copying.cells import (
    IS_CHANGED,
    IS_REMOVED,
    IS_ROW,
    Among,
    Stage,
    joined,
    labels,
    own_cells,
    places,
)
from hedgerow.client.admin.copying.ids import known
from hedgerow.client.admin.copying.old_payloads import require_none_kept_back
from hedgerow.client.admin.copying.route import COPIED, Route
from hedgerow.client.op_ids import signed
from hedgerow.client.reading.streams import Source
from hedgerow.client.snapshot import Snapshot
from hedgerow.client.store import Branch, Store
from hedgerow.errors import Conflict, NotFound
from hedgerow.service import messages

_STEP_BYTES = 32 << 20
STEP = re.compile(
    rf"{COPIED} (?P<pin>.+), step (?P<step>\d+)(?: of stage (?P<stage>\d+) on (?P<tag>\w+))?"
    r"(?:, removing as (?P<removal>\w+))?"
)
_PHASES = 4
"""A commit's stages: its merge or revert, the removals of an undoing, and two of writes."""


def first_made_by(commit: Commit) -> str:
    """The commit after which this one's removals are named. It is another store's, if a copy made this one."""
    return ((found := STEP.fullmatch(commit.message)) and found["removal"]) or commit.id


@dataclass(frozen=True)
class Writer:
    source: Store
    pin: str
    snapshot: Snapshot
    progress: Callable[[int], object]
    route: Route | None
    is_sparse: bool = False
    """Whether it leaves out the columns that have no value. A branch of a few samples is then free of others' types."""

    def write_whole(self, branch: Branch) -> None:
        found = STEP.fullmatch(next(branch.store.log(branch.name, limit=1)).message)
        step = int(found["step"]) if found else 0
        self.step(branch, self.snapshot, step).declare()
        for table in _tables(self.snapshot.scan(start=step)):
            writes = self.step(branch, self.snapshot, step)
            writes.add(None, table.select(_row_columns(self.snapshot)))
            writes.add_keys(table)
            step += len(table)

    def take_away(self, branch: Branch, route: Route) -> None:
        """Removes what the route removes or replaces, and adds nothing."""
        self.repeat_removals(branch, route, route.overall)
        writes = self.step(branch, self.snapshot, 0)
        cells = route.overall.cells
        for rows in cells(IS_ROW & IS_REMOVED):
            writes.remove(rows["id"])
        for producer, key, _, ids in _grouped(cells(~IS_ROW & (pc.field("change") != "added"))):
            writes.detach(producer, key, ids)
        for rows in cells(IS_ROW & IS_CHANGED):
            writes.remove(rows["id"])

    def repeat_removals(self, branch: Branch, route: Route, net: Stage, stage: int | None = None) -> None:
        """Makes those of a net difference commit by commit, so that each has the name that other copies give it."""
        lost = Among(labels(joined(net.cells(IS_REMOVED) if route.taken else ())))
        for commit, cells in route.taken.items():
            cells = own_cells(cells).filter(IS_REMOVED)
            cells = cells.filter(lost.has(labels(cells)))
            writes = self.step(branch, self.snapshot, 0, stage, commit.id)
            writes.remove(cells.filter(IS_ROW)["id"])
            for producer, key, _, ids in _grouped([cells.filter(~IS_ROW)]):
                writes.detach(producer, key, ids)

    def unexplained(self, cells: pa.Table) -> pa.Table:
        """Those in whose place the source never removed or replaced anything. The diffs spare most of the asking."""
        if self.route:
            cells = cells.filter(pc.invert(self.route.places_given_way.has(labels(cells))))
        is_unexplained = [not self.took_away(*each) for each in places(cells)]
        return cells.filter(pa.array(is_unexplained, pa.bool_()))

    def took_away(self, id: str, producer: str | None, key: str | None) -> bool:
        """Whether something in this row's or value's place was ever removed or replaced in the source."""
        return any(
            (each.producer, each.key) == (producer, key) and (each.is_removal or each.state == "superseded")
            for each in self.source.history(self.snapshot.id, id)
        )

    def step(
        self, branch: Branch, wanted: Snapshot, step: int, stage: int | None = None, repeats: str = ""
    ) -> "_Step":
        message = f"{COPIED} {self.pin}, step {step}"
        if stage is not None:
            message += f" of stage {stage} on {_tag(branch)}"
        repeats = self._first_made.get(repeats, repeats)
        return _Step(self, branch, wanted, message, min(step, self.snapshot.count()), repeats)

    @cached_property
    def _first_made(self) -> dict[str, str]:
        return {commit.id: first_made_by(commit) for commit in (self.route.commits if self.route else ())}


class Line:
    """A branch on which some of the source's commits are repeated, each under its number. Safe to rerun."""

    def __init__(self, writer: Writer, branch: Branch) -> None:
        self._writer, self.branch = writer, branch
        self._own: dict[int, list[str]] = {}
        self._head, self._reached = "", (0, 0)
        self._read()
        self._resumed = self._reached

    def write(
        self,
        number: int,
        stage: Stage,
        hidden: pa.Table | None = None,
        undoes: bool = False,
        part: int = 0,
        opposites: Iterable[str] = (),
    ) -> None:
        """An undoing has a stage of its own, so that a rerun does not remove what took the place of the undone."""
        undoing, writing = _PHASES * number + 1, _PHASES * number + 1 + max(part, 1)
        reached, step = self._resumed
        if reached > writing:
            return
        at = partial(self._writer.step, self.branch, stage.source.snapshot(stage.new), repeats=stage.new)
        if reached <= undoing:
            for commit in opposites:
                self._writer.progress(0)
                at(0, undoing).send(messages.Revert, commit, self.branch.name)
            for producer, key, _, ids in _grouped([] if hidden is None else [hidden]):
                at(0, undoing).detach_hidden(producer, key, ids)
            if undoes:
                _undo(stage, at(0, undoing))
        _replay_stage(stage.cells, partial(at, stage=writing), step if reached == writing else 0)

    def write_net(self, route: Route, net: Stage) -> None:
        if self._resumed[0] <= 1:
            self._writer.repeat_removals(self.branch, route, net, 1)
        self.write(0, net)

    def merge(
        self, number: int, repeats: str, source: str, settle: Callable[[Conflict], Literal["into", "source"]]
    ) -> None:
        if self._resumed[0] > _PHASES * number or self._own.get(number):
            return
        writes = self._step(number, 0, repeats)
        try:
            writes.send(messages.Merge, source, self.branch.name, "merge")
        except Conflict as conflict:
            prefer = settle(conflict)
            try:
                writes.send(messages.Merge, source, self.branch.name, prefer)
            except Conflict:  # A clash of types hides its rivals, and only one side can win it.
                writes.send(
                    messages.Merge, source, self.branch.name, "source" if prefer == "into" else "into"
                )

    def revert(self, number: int, repeats: str, commits: list[str]) -> bool:
        """False if the commits are in conflict here, as rows that a later subset leaves out may be."""
        reached, step = self._resumed
        if reached > _PHASES * number:
            return reached // _PHASES > number
        for at in range(step if reached == _PHASES * number else 0, len(commits)):
            try:
                self._step(number, at + 1, repeats).send(messages.Revert, commits[-1 - at], self.branch.name)
            except Conflict:
                return False
        return True

    def detach_returned(self, number: int) -> None:
        pin = self._writer.snapshot
        self._writer.step(self.branch, pin, pin.count(), _PHASES * number).detach_returned()

    def finish(self, number: int) -> tuple[list[str], str]:
        """The commits that were made under a number, and the branch's head after them."""
        self._read()
        earlier = [each for each in self._own if each <= number] if number not in self._own else [number]
        return self._own.get(number, []), self._own[max(earlier)][-1] if earlier else self._start

    def _step(self, number: int, step: int, repeats: str) -> "_Step":
        self._writer.progress(0)
        return self._writer.step(self.branch, self._writer.snapshot, step, _PHASES * number, repeats)

    def _read(self) -> None:
        """Takes in the commits that are new since the last call."""
        new = []
        for commit in takewhile(lambda each: each.id != self._head, self.branch.store.log(self.branch.name)):
            if not (found := STEP.fullmatch(commit.message)) or found["tag"] != _tag(self.branch):
                self._head = self._start = commit.id
                break
            new.append((commit.id, int(found["stage"]), int(found["step"])))
        for id, stage, step in reversed(new):
            self._own.setdefault(stage // _PHASES, []).append(id)
            self._head, self._reached = id, (stage, step)


def _tag(branch: Branch) -> str:
    return branch.name.rpartition("/")[2]


def _undo(stage: Stage, writes: "_Step") -> None:
    """A revert removes what it changes. A mere replacement would also win over later work that is the same."""
    for producer, key, _, ids in _grouped(stage.cells(~IS_ROW & IS_CHANGED)):
        writes.detach(producer, key, _without(ids, stage.cells(IS_ROW)))
    for rows in stage.cells(IS_ROW & IS_CHANGED):
        writes.remove(rows["id"])


def _without(ids: pa.ChunkedArray, tables: Iterable[pa.Table]) -> pa.ChunkedArray:
    for table in tables:
        ids = ids.filter(pc.invert(pc.is_in(ids, table["id"].combine_chunks())))
    return ids


def _replay_stage(
    cells: Callable[[pc.Expression], Iterator[pa.Table]], at: Callable[[int], "_Step"], start: int
) -> None:
    """A step is a count of rows. Rows go first, since that may free a column's name for another type."""
    if not start:
        for removed in cells(IS_ROW & IS_REMOVED):
            at(0).remove(removed["id"])
        at(0).declare()
    step, replaced = 0, []
    for rows in cells(IS_ROW & ~IS_REMOVED):  # A diff lists them in scan order.
        replaced.append(changed := rows.filter(IS_CHANGED)["id"])
        done = min(max(start - step, 0), len(rows))
        step += done
        for table in at(step).read(rows["id"][done:], _row_columns(at(step).wanted)):
            at(step).add(None, table, changed)
            step += len(table)
    writes = at(step)
    for producer, key, _, ids in _grouped(cells(~IS_ROW & IS_REMOVED)):
        writes.detach(producer, key, ids)
    writes.declare()  # A column that has lost its last value here may still be in the source.
    for producer, key, change, ids in _grouped(cells(~IS_ROW & ~IS_REMOVED)):
        for table in writes.read(ids, ["id", column := key_column(producer, key)]):
            writes.add(producer, _as_keys(table, [column]), table["id"] if change == "changed" else None)
    for changed in replaced:  # The diff leaves out the values that a row with a new payload got again.
        for table in writes.read(changed, ["id", *writes.wanted.keys()]):
            writes.add_keys(table)


@dataclass(frozen=True)
class _Step:
    """Writes that bring a branch closer to a commit of the source."""

    writer: Writer
    branch: Branch
    wanted: Snapshot
    message: str
    done: int
    repeats: str
    """The source's commit, after which its removals are named."""

    def send(self, kind: type[messages.Operation], *arguments: object, data: pa.Table | None = None) -> None:
        removes = self.repeats and kind in (messages.Remove, messages.Detach, messages.Revert)
        message = f"{self.message}, removing as {self.repeats}" if removes else self.message
        request = kind(*arguments, repeats=self.repeats, **signed(None, message))
        self.branch.store.session.operate(request, data)

    def read(self, ids: pa.ChunkedArray, columns: list[str]) -> Iterator[pa.Table]:
        if len(ids):
            reader = Source(self.wanted.session, self.wanted.id, self.wanted.count())
            yield from reader.answers(messages.Get(self.wanted.id, columns), pa.table({"id": ids}))

    def remove(self, ids: pa.ChunkedArray) -> None:
        """The branch may never have had a row that left the source before the first copy."""
        if len(ids) and (route := self.writer.route) and route.bases:
            ids = known(self._held(), ids.combine_chunks())
        if len(ids):
            self.writer.progress(self.done)
            self.send(messages.Remove, self.branch.name, data=pa.table({"id": ids}))

    def detach(self, producer: str, key: str, ids: pa.ChunkedArray) -> None:
        """Only values that show. Those that left with their row or its payload are in the diff too, but just hidden."""
        held = self._held()
        if not (len(ids) and held.count(key_column(producer, key))):
            return
        ids = held.scan(["id"], where=pc.field("id").isin(ids.combine_chunks())).read_all()["id"]
        absent = held.missing(producer, key, ids).read_all()["id"]
        if len(ids := ids.filter(pc.invert(pc.is_in(ids, absent)))):
            self.writer.progress(self.done)
            self._detach(producer, key, ids)

    def detach_hidden(self, producer: str, key: str, ids: pa.ChunkedArray) -> None:
        """The branch may never have had some of these ids, or the key."""
        if len(ids := known(self._held(), ids.combine_chunks())):
            self.writer.progress(self.done)
            with suppress(NotFound):
                self._detach(producer, key, ids)

    def _detach(self, producer: str, key: str, ids: pa.Array | pa.ChunkedArray) -> None:
        self.send(messages.Detach, self.branch.name, producer, [key], False, data=pa.table({"id": ids}))

    def detach_returned(self) -> None:
        """Values that returned with their row, though the source took them away while they were hidden."""
        held = self._held()
        for column, count in held.keys().items():
            if count > self.wanted.count(column):
                producer, key = producer_and_key(column)
                ids, absent = (each.missing(producer, key).read_all()["id"] for each in (self.wanted, held))
                ids = ids.filter(pc.invert(pc.is_in(ids, absent)))
                meant = [id for id in ids.to_pylist() if self.writer.took_away(id, producer, key)]
                self.detach(producer, key, pa.chunked_array([meant], pa.string()))

    def set_values(self, cells: Iterable[pa.Table]) -> None:
        """Whatever stands in their places, or is kept out of them."""
        for producer, key, change, ids in _grouped(cells):
            if change == "removed":
                self.detach(producer, key, ids)
                continue
            for table in self.read(ids, ["id", column := key_column(producer, key)]):
                self._write(producer, _as_keys(table, [column]), replace=True)

    def set_payloads(self, ids: pa.ChunkedArray) -> None:
        """The rows have no other column then."""
        for table in self.read(ids, [name for name in ("id", "payload") if name in self.wanted.schema.names]):
            self._write(None, table, replace=True)

    def declare(self) -> None:
        """Empty writes, for the order and the types of columns that may have no values."""
        if self.writer.is_sparse:
            return
        held = {field.name: field.type for field in self._held().schema}
        lacking = [field for field in self.wanted.schema if held.get(field.name) != field.type]
        for field in lacking:
            if (
                is_key_column(field.name)
                and values.unify(held.get(field.name, field.type), field.type) is None
            ):
                producer, key = producer_and_key(field.name)
                self.branch.detach(producer, [key], message=self.message)
        empty = pa.Table.from_batches([], self.wanted.schema)
        for owner, columns in _by_producer(field.name for field in lacking):
            self._write(owner, _as_keys(empty, columns) if owner else empty.select(["id", *columns]))

    def add_keys(self, table: pa.Table) -> None:
        for producer, columns in _by_producer(self.wanted.keys()):
            for data in _present(self.wanted, table, columns):
                self.add(producer, data)

    def add(self, producer: str | None, data: pa.Table, changed: pa.ChunkedArray | None = None) -> None:
        """Replaces or restores only what the source did. It is known to have replaced `changed`."""
        is_sparse = self.writer.is_sparse and not producer
        for column in data.columns if is_sparse else ():
            if 0 < column.null_count < len(data):
                self.add(producer, data.filter(column.is_valid()), changed)
                return self.add(producer, data.filter(column.is_null()), changed)
        if data.num_columns > limits.MAX_COLUMNS or is_sparse:
            data = data.select([name for name in data.column_names if data[name].null_count < len(data)])
        meant = (
            set() if changed is None else set(pc.filter(changed, pc.is_in(changed, data["id"])).to_pylist())
        )
        if data.num_columns <= limits.MAX_COLUMNS or len(data) == 1:
            try:
                return self._write(producer, data, replace=len(meant) == len(data))
            except Conflict as error:
                if error.cells["id"].null_count:
                    raise
                if error.total == len(error.cells) or len(data) == 1:
                    self._require_meant(error.cells, meant)
                    return self._write(producer, data, replace=True)
        for half in data[: len(data) // 2], data[len(data) // 2 :]:
            self.add(producer, half, changed)

    def _require_meant(self, cells: pa.Table, meant: set[str]) -> None:
        """The target keeps these out. Whoever wrote them must have seen something in their place give way."""
        unaware = self.writer.unexplained(cells.filter([id not in meant for id in cells["id"].to_pylist()]))
        if len(unaware):
            raise Conflict(
                f"the pin brings back what the other store had removed or replaced before it was copied, such as for "
                f"{unaware['id'][0].as_py()!r}. Remove or detach it and pin again, or restore it there and copy anew",
                len(unaware),
                unaware,
            )

    def _write(self, producer: str | None, data: pa.Table, replace: bool = False) -> None:
        self.writer.progress(self.done)
        if producer:
            self.branch.attach(producer, data, replace=replace, message=self.message)
            return
        if (route := self.writer.route) and "payload" in data.column_names:
            require_none_kept_back(route, self.wanted, data["id"].combine_chunks(), self.branch.store)
        self.send(messages.ImportRows, self.branch.name, replace, True, data=data)

    def _held(self) -> Snapshot:
        return self.branch.store.snapshot(self.branch.name)


def _row_columns(snapshot: Snapshot) -> list[str]:
    return [name for name in snapshot.schema.names if not is_key_column(name)]


def _by_producer(names: Iterable[str]) -> Iterator[tuple[str | None, list[str]]]:
    """As many as fit one write beside `id`. The rows' columns have no producer."""
    groups: dict[str | None, list[str]] = {}
    for name in names:
        if name != "id":
            groups.setdefault(producer_and_key(name)[0] if is_key_column(name) else None, []).append(name)
    for producer, columns in groups.items():
        for start in range(0, len(columns), limits.MAX_COLUMNS - 1):
            yield producer, columns[start : start + limits.MAX_COLUMNS - 1]


def _grouped(tables: Iterable[pa.Table]) -> Iterator[tuple[str, str, str, pa.ChunkedArray]]:
    """The ids for each producer, key and kind of change in a diff."""
    by = ["producer", "key", "change"]
    for cells in tables:
        grouped = cells.group_by(by, use_threads=False).aggregate([("id", "list")])
        for group, listed in zip(grouped.select(by).to_pylist(), grouped["id_list"], strict=True):
            yield group["producer"], group["key"], group["change"], pa.chunked_array([listed.values])


def _tables(batches: Iterable[pa.RecordBatch]) -> Iterator[pa.Table]:
    held: list[pa.RecordBatch] = []
    for batch in batches:
        held.append(batch)
        if sum(each.nbytes for each in held) >= _STEP_BYTES:
            yield pa.Table.from_batches(held)
            held = []
    if held:
        yield pa.Table.from_batches(held)


def _present(snapshot: Snapshot, table: pa.Table, columns: Sequence[str]) -> Iterator[pa.Table]:
    """The revisions in these rows, as a table for each set of keys that the same rows have."""
    groups: dict[bytes, tuple[pa.Array, list[str]]] = {}
    for column in columns:
        present = pa.repeat(True, len(table))
        if table[column].null_count and snapshot.count(column) < snapshot.count():
            producer, key = producer_and_key(column)
            absent = snapshot.missing(producer, key, table["id"].filter(table[column].is_null())).read_all()
            present = pc.invert(pc.is_in(table["id"], absent["id"])).combine_chunks()
        groups.setdefault(present.to_numpy(zero_copy_only=False).tobytes(), (present, []))[1].append(column)
    for present, group in groups.values():
        if present.true_count:
            yield _as_keys(table, group).filter(present)


def _as_keys(table: pa.Table, columns: list[str]) -> pa.Table:
    return table.select(["id", *columns]).rename_columns(
        ["id", *(producer_and_key(name)[1] for name in columns)]
    )
