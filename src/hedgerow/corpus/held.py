"""What the branch holds as an import starts. Every pass asks the same commit, so all get the same answers."""

from __future__ import annotations

import re
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import cached_property
from itertools import islice, repeat
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import Commit, Store, values
from hedgerow.corpus.json_values import to_json
from hedgerow.errors import NotFound
from hedgerow.format.payloads import key_of
from hedgerow.service.questions import ListRemoved, NamePayloads, SubsetSources

Cells = dict[str, Any]
_IDS_AT_ONCE = 1 << 15
_FEW = 16
_STEPS_A_REQUEST = 100  # A step costs what one commit of a log does.
_CELLS_A_STEP = 100  # of a diff
_NAME_BYTES = 16
_REVERT = re.compile(r"Revert [0-9a-f]{16,}")  # in earlier formats, only its default message marks one


class Held:
    def __init__(self, store: Store, branch: str, prefix: str = "") -> None:
        """With a `prefix`, the columns are that producer's keys."""
        self.types: dict[str, pa.DataType] = {}
        self.rows = 0
        self._lost: dict[str, Commit] = {}
        self._withdrawn: set[str] = set()
        self._has_all_withdrawn = False
        self._merged: dict[str, Held] = {}
        self._store, self._prefix, self.exists = store, prefix, False
        with suppress(NotFound):
            self._snapshot = store.snapshot(branch)
            fields = (field for field in self._snapshot.schema if field.name.startswith(prefix))
            self.types = {field.name.removeprefix(prefix): field.type for field in fields}
            self.rows, self.exists = self._snapshot.count(), True

    def holds(self, column: str, wanted: list[str], beside: str) -> bool:
        """Whether a row has one of these values in the first column, and any in the second."""
        if beside not in self.types or self.types.get(column) != pa.string():
            return False
        return self._snapshot.count(where=pc.field(column).isin(wanted) & pc.field(beside).is_valid()) > 0

    def later_parts(self, name: str, limit: int) -> list[Cells]:
        """Some rows that have this column, and do not start where their recordings do."""
        where = (pc.field("payload_start") > 0) & pc.field(name).is_valid()
        return cells_of(self._snapshot.head(limit, [name, "payload_start"], where=where))

    def parts(self, name: str, limit: int) -> list[Cells]:
        """Some rows that have this column: those with a length if there are any, or else those with a start."""
        places = [each for each in ("payload_duration", "payload_start") if each in self.types]
        filters = (pc.field(each).is_valid() & pc.field(name).is_valid() for each in (*places, name))
        found = (cells_of(self._snapshot.head(limit, [name, *places], where=where)) for where in filters)
        return next(filter(None, found), [])

    def column(self, name: str) -> Iterator[pa.Array]:
        return (batch.column(0) for batch in self._snapshot.scan([self._prefix + name]))

    def among(self, ids: Iterable[str]) -> set[str]:
        """Those of the rows that are there."""
        scans = (self._snapshot.scan(["id"], where=pc.field("id").isin(part)) for part in _in_parts(ids))
        return {sample for scan in scans for batch in scan for sample in batch["id"].to_pylist()}

    def knows(self, ids: Collection[str]) -> set[str]:
        """Those of the rows that are there, or were removed."""
        return self.among(ids).union(self.removed(ids))

    def look_up(self, ids: Collection[str], columns: Sequence[str]) -> dict[str, Cells]:
        """Those of the rows that are there, as `cells_of` gives them."""
        names = ["id", *(name for name in columns if name in self.types and name != "id")]
        batches = (
            self._snapshot.scan(names, where=pc.field("id").isin(list(ids))) if ids and self.rows else ()
        )
        return {row.pop("id"): row for batch in batches for row in cells_of(batch)}

    def payloads(self, ids: Collection[str]) -> dict[str, bytes]:
        """The digests of those of the rows that are there, and have one."""
        found: dict[str, bytes] = {}
        for part in _in_parts(ids if "payload" in self.types else ()):
            named = self._snapshot.session.fetch(NamePayloads(self._snapshot.id), pa.table({"id": part}))
            found.update(zip(named["id"].to_pylist(), named["name"].to_pylist(), strict=True))
        return found

    def removed(self, ids: Iterable[str]) -> Iterator[str]:
        """Those whose rows were removed, also before a subset that the branch comes from."""
        return (sample for _, own in self._removers(ids) for sample in own)

    def all_removed(self) -> Iterator[list[str]]:
        after, none = 0, pa.table({"id": pa.array([], pa.string())})
        while page := self._snapshot.session.fetch(ListRemoved(self._snapshot.id, after), none):
            after = page["segment"][0].as_py()
            yield page["id"].to_pylist()
        for earlier in self._whole.all_removed() if self._whole else ():
            yield list(self.removed(earlier))

    def _removers(self, ids: Iterable[str]) -> Iterator[tuple[Held, list[str]]]:
        """The removed ones, with the commit that knows of that. A subset has nothing of an id that it leaves out."""
        ids = list(ids)
        if own := list(self._listed(ids)):
            yield self, own
        if ids and self._whole:
            for whole, earlier in self._whole._removers(sorted(set(ids).difference(own))):
                back = self.among(earlier)
                yield whole, [sample for sample in earlier if sample not in back]

    def _listed(self, ids: Iterable[str], again: bool = False) -> Iterator[str]:
        for part in _in_parts(ids if self.exists else ()):
            request = ListRemoved(self._snapshot.id, again=again)
            yield from self._snapshot.session.fetch(request, pa.table({"id": part}))["id"].to_pylist()

    @cached_property
    def _whole(self) -> Held | None:
        """The source of the nearest subset that the branch comes from."""
        sources = self._snapshot.session.call(SubsetSources(self._snapshot.id)) if self.exists else []
        return Held(self._store, sources[0], self._prefix) if sources else None

    def former_columns(self, ids: Iterable[str]) -> set[str]:
        """Those that the branch had before it lost the first and the last of these rows that it has removed."""
        names = set[str]()
        for held, removed in self._removers(ids):
            for sample in {*removed[:1], *removed[-1:]}:
                for removal in held._removals(sample)[:1]:
                    names.update(Held(self._store, removal.parents[0]).types)
        return names

    def withdrawals(self, ids: Iterable[str]) -> dict[str, Commit | None]:
        """The last removal of each of these rows that was removed, or None where history does not say.

        A row that only reverts took away was never meant to be there, so it is left out until a `remove` names it.
        """
        found: dict[str, Commit | None] = {}
        for held, removed in self._removers(ids):
            found |= held._withdrawals(removed, set(self._listed(removed, again=True)))
        return found

    def _withdrawals(self, removed: list[str], named: set[str]) -> dict[str, Commit | None]:
        found: dict[str, Commit | None] = {}
        last = self._last_removals(removed)
        if reverted := [sample for sample, commit in last.items() if _is_revert(commit)]:
            for sample in self._may_be_withdrawn(reverted):
                del last[sample]
        for sample in removed:
            removals = [last[sample]] if sample in last else self._removals(sample)
            if not removals or sample in named or not all(map(_is_revert, removals)):
                found[sample] = removals[0] if removals else None
        return found

    def before(self, removals: Mapping[str, Commit | None]) -> Iterator[tuple[Held, list[str]]]:
        """These rows, with what the branch held before each removal."""
        by_commit: dict[str, list[str]] = {}
        for sample, removal in removals.items():
            if removal and removal.parents:
                by_commit.setdefault(removal.parents[0], []).append(sample)
        return ((Held(self._store, commit), samples) for commit, samples in by_commit.items())

    def _last_removals(self, ids: list[str]) -> dict[str, Commit]:
        """The write by which the branch last lost each of many rows, where the latest commits show it."""
        for commit in islice(self._log, len(ids)) if len(set(ids) - self._lost.keys()) > _FEW else ():
            if commit.removed and commit.parents and not commit.is_subset:
                self._lost = dict.fromkeys(self._rows_lost(commit), commit) | self._lost
                if self._lost.keys() >= set(ids):
                    break
        by_commit: dict[Commit, list[str]] = {}
        for sample in filter(self._lost.__contains__, ids):
            by_commit.setdefault(self._lost[sample], []).append(sample)
        found: dict[str, Commit] = {}
        for commit, own in by_commit.items():
            if len(commit.parents) == 1:
                found |= dict.fromkeys(own, commit)
                continue
            with suppress(NotFound):
                found |= self._source_of(commit)._last_removals(own)
        return found

    def _may_be_withdrawn(self, ids: list[str]) -> Collection[str]:
        """Those that a write other than a revert removed, on any branch that was merged, before or since.

        Only all of history rules that out. It is read for as long as asking about each row would take.
        """
        for _ in islice(self._search, len(ids) * _STEPS_A_REQUEST):
            pass
        return self._withdrawn.intersection(ids) if self._has_all_withdrawn else ids

    @cached_property
    def _search(self) -> Iterator[None]:
        """Fills `_withdrawn`, and yields once for each step of the work ahead."""
        with suppress(NotFound):
            for commit in self._store.log(self._snapshot.id, merged=True):
                yield
                if (
                    commit.removed
                    and len(commit.parents) == 1
                    and not (commit.is_subset or _is_revert(commit))
                ):
                    yield from repeat(
                        None, _STEPS_A_REQUEST + (commit.added + commit.removed) // _CELLS_A_STEP
                    )
                    self._withdrawn.update(self._rows_lost(commit))
            self._has_all_withdrawn = True

    def _source_of(self, merge: Commit) -> Held:
        if merge.id not in self._merged:
            self._merged[merge.id] = Held(self._store, merge.parents[1])
        return self._merged[merge.id]

    def _rows_lost(self, commit: Commit) -> Iterator[str]:
        lost = pc.field("producer").is_null() & (pc.field("change") == "removed")
        for batch in self._store.diff(commit.parents[0], commit.id):
            yield from batch.filter(lost)["id"].to_pylist()

    @cached_property
    def _log(self) -> Iterator[Commit]:
        return self._store.log(self._snapshot.id) if self.exists else iter(())

    def _removals(self, sample: str) -> list[Commit]:
        origins = self._store.history(self._snapshot.id, sample)
        return [each.commit for each in origins if each.is_removal and not each.producer]

    def removed_payloads(self, ids: Iterable[str]) -> dict[str, bytes]:
        """The digests of `withdrawals`, which `--replace` restores. One is empty where history does not say."""
        removals = self.withdrawals(ids)
        found: dict[str, bytes | None] = dict.fromkeys(removals, b"")
        writes = {sample: each for sample, each in removals.items() if each and len(each.parents) == 1}
        for before, samples in self.before(writes):
            found |= dict.fromkeys(before.among(samples)) | before.payloads(samples)
        return {sample: each for sample, each in found.items() if each is not None}


def _is_revert(commit: Commit) -> bool:
    return bool(commit.reverted or _REVERT.fullmatch(commit.message))


def _in_parts(ids: Iterable[str]) -> Iterator[list[str]]:
    """Few enough for the index to look up, where more would be a scan."""
    left = iter(ids)
    return iter(lambda: list(islice(left, _IDS_AT_ONCE)), [])


def cells_of(table: pa.Table | pa.RecordBatch) -> list[Cells]:
    """Each row's values as JSON has them, with a digest in the place of its payload."""
    columns = []
    for name, column in zip(table.column_names, table.columns, strict=True):
        parts = column.chunks if isinstance(column, pa.ChunkedArray) else [column]
        if name == "payload" and column.type == pa.binary():
            columns.append([digest(cell.as_buffer()) for part in parts for cell in part])
        else:
            columns.append([value for part in parts for value in to_json(values.canonical(part))])
    return [dict(zip(table.column_names, row, strict=True)) for row in zip(*columns, strict=True)]


def digest(data: bytes | pa.Buffer | None) -> bytes | None:
    """Its value name."""
    return None if data is None else key_of(memoryview(data).cast("B"))[:_NAME_BYTES]
