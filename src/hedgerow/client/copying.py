"""Copying a pin to another store, through the public calls of both.

The copy grows on a branch, a step at a time and in scan order. Every write can be repeated without harm, and its
message names its step, so the head of that branch says where a rerun starts.
"""

import re
from collections.abc import Callable, Iterable, Iterator
from hashlib import sha256
from itertools import islice, takewhile
from typing import NamedTuple, TypeAlias

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import limits, values
from hedgerow.client.snapshot import Snapshot
from hedgerow.client.store import Store
from hedgerow.client.streams import Source
from hedgerow.errors import AlreadyExists, HedgerowError, NotFound
from hedgerow.outcomes import RefInfo
from hedgerow.service import messages
from hedgerow.threads import Pool

_STEP_BYTES = 32 << 20
_STEP = re.compile(r"(?:Copied from the pin .+,|Copying from) step (\d+)")
"""The second form is on branches that older clients began."""
_COPY_OF = re.compile(rf"Copy of commit ({limits.COMMIT_ID.pattern})\Z")
_KEPT_MESSAGE_CHARACTERS = 800

_Write: TypeAlias = tuple[int, str | None, pa.Table]
"""The step, the producer or None for rows, and the data. A step is a row's position, or beyond those a diff's batch."""


class _Base(NamedTuple):
    """A commit of the source, and the one in the target that has the same content."""

    source: Snapshot
    target: str


def copy(source: Store, pin: str, target: Store, name: str, progress: Callable[[int], object]) -> Snapshot:
    limits.check_new_ref_name(name)
    ours, theirs = _pins(source), _pins(target)
    if pin not in ours:
        raise NotFound(f"there is no pin {pin!r}; only a pin can be copied")
    snapshot = source.snapshot(pin)
    if target.session.call(messages.GetRef(name)):
        if name in theirs and _match(snapshot, existing := target.snapshot(name)):
            return existing
        raise AlreadyExists(f"the other store already has a {name!r}, which is not a copy of this pin")

    base = _base(source, snapshot, ours.values(), theirs.values())
    tag = sha256(f"{snapshot.id} {base and base.target}".encode()).hexdigest()[:12]
    branch = target.create_branch(f"copy/{name}/{tag}", base and base.target, exist_ok=True)
    head = next(target.log(branch.name, limit=1))
    reached = None if base and head.id == base.target else _STEP.fullmatch(head.message)
    start = int(reached[1]) if reached else base.source.count() if base else 0
    for step, producer, data in _writes(source, snapshot, base, start):
        progress(min(step, snapshot.count()))
        message = f"Copied from the pin {pin}, step {step}"
        if producer is None:
            branch.import_rows(data, message=message)
        else:
            branch.attach(producer, data, replace=base is not None, message=message)
    progress(snapshot.count())

    copied = target.snapshot(branch.name)
    if not _match(snapshot, copied):
        raise HedgerowError(
            f"{branch.name!r} differs from the pin, so it was not pinned: delete it and rerun"
        )
    note = f"{ours[pin].message[:_KEPT_MESSAGE_CHARACTERS]}\nCopy of commit {snapshot.id}".lstrip()
    return target.pin(copied.id, name, message=note)


def _pins(store: Store) -> dict[str, RefInfo]:
    return {ref.name: ref for ref in store.refs() if ref.kind == "pin"}


def _match(one: Snapshot, other: Snapshot) -> bool:
    """A digest reads an absent value as null, so the counts are compared too."""
    if (one.count(), one.keys()) != (other.count(), other.keys()):
        return False
    with Pool(2) as pool:
        return len(set(pool.map(Snapshot.digest, (one, other)))) == 1


def _base(
    source: Store, snapshot: Snapshot, ours: Iterable[RefInfo], theirs: Iterable[RefInfo]
) -> _Base | None:
    """The nearest ancestor that was copied before, either way, if the snapshot's rows start with its rows."""
    our_notes, their_notes = ({p.head: _COPY_OF.search(p.message) for p in pins} for pins in (ours, theirs))
    twins = {head: note[1] for head, note in our_notes.items() if note and note[1] in their_notes}
    twins |= {note[1]: head for head, note in their_notes.items() if note and note[1] in our_notes}
    if not twins:
        return None
    oldest = min(next(source.log(head, limit=1)).time for head in twins)
    for commit in takewhile(lambda each: each.time >= oldest, source.log(snapshot.id, merged=True)):
        if commit.id in twins:
            base = source.snapshot(commit.id)
            in_order = _hash_ids(base, base.count()) == _hash_ids(snapshot, base.count())
            return _Base(base, twins[commit.id]) if in_order else None
    return None


def _hash_ids(snapshot: Snapshot, count: int) -> str:
    hasher = values.Hasher(pa.schema([("id", pa.string())]))
    for batch in Source(snapshot.session, snapshot.id, count).between(0, count, ["id"]):
        hasher.update(batch)
    return hasher.hexdigest()


def _writes(source: Store, snapshot: Snapshot, base: _Base | None, start: int) -> Iterator[_Write]:
    """Empty writes come first, for the types of columns that may have no values."""
    schema = snapshot.schema
    row_columns = [name for name in schema.names if "/" not in name]
    producers: dict[str, list[str]] = {}
    for column in snapshot.keys():  # noqa: SIM118
        producers.setdefault(column.partition("/")[0], []).append(column)
    empty = pa.Table.from_batches([], schema)
    yield start, None, empty.select(row_columns)
    for producer, columns in producers.items():
        yield start, producer, _as_keys(empty, columns)

    step = start
    for table in _tables(snapshot.scan(row_columns if base else None, start=min(start, snapshot.count()))):
        yield step, None, table.select(row_columns)
        for producer, columns in () if base else producers.items():
            yield from ((step, producer, data) for data in _present(snapshot, table, columns))
        step += len(table)

    if base:
        batches = enumerate(source.diff(base.source.id, snapshot.id), snapshot.count())
        for number, batch in islice(batches, step - snapshot.count(), None):
            yield from ((number, producer, data) for producer, data in _changed(snapshot, pa.table(batch)))


def _tables(batches: Iterable[pa.RecordBatch]) -> Iterator[pa.Table]:
    held: list[pa.RecordBatch] = []
    for batch in batches:
        held.append(batch)
        if sum(each.nbytes for each in held) >= _STEP_BYTES:
            yield pa.Table.from_batches(held)
            held = []
    if held:
        yield pa.Table.from_batches(held)


def _present(snapshot: Snapshot, table: pa.Table, columns: list[str]) -> Iterator[pa.Table]:
    """The revisions in these rows, as a table for each set of keys that the same rows have."""
    groups: dict[bytes, tuple[pa.Array, list[str]]] = {}
    for column in columns:
        present = pa.repeat(True, len(table))
        if table[column].null_count and snapshot.count(column) < snapshot.count():
            producer, _, key = column.partition("/")
            absent = snapshot.missing(producer, key, table["id"].filter(table[column].is_null())).read_all()
            present = pc.invert(pc.is_in(table["id"], absent["id"])).combine_chunks()
        groups.setdefault(present.to_numpy(zero_copy_only=False).tobytes(), (present, []))[1].append(column)
    for present, group in groups.values():
        if present.true_count:
            yield _as_keys(table, group).filter(present)


def _changed(snapshot: Snapshot, cells: pa.Table) -> Iterator[tuple[str, pa.Table]]:
    """The snapshot's values for these cells of a diff."""
    reader = Source(snapshot.session, snapshot.id, snapshot.count())
    grouped = cells.drop_null().group_by(["producer", "key"], use_threads=False).aggregate([("id", "list")])
    for producer, key, ids in zip(grouped["producer"], grouped["key"], grouped["id_list"], strict=True):
        column = f"{producer}/{key}"
        for table in reader.answers(messages.Get(snapshot.id, ["id", column]), pa.table({"id": ids.values})):
            yield producer.as_py(), _as_keys(table, [column])


def _as_keys(table: pa.Table, columns: list[str]) -> pa.Table:
    return table.select(["id", *columns]).rename_columns(
        ["id", *(name.partition("/")[2] for name in columns)]
    )
