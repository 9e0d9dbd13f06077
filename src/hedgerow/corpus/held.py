"""What the branch holds as an import starts. Every pass asks the same commit, so all get the same answers."""

from __future__ import annotations

from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from copy import copy
from functools import cached_property
from itertools import islice

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import Commit, Store
from hedgerow.corpus.cells import Cells, cells_of
from hedgerow.corpus.places import may_place
from hedgerow.errors import NotFound
from hedgerow.service.questions import ListRemoved, NamePayloads, SubsetSources

_IDS_AT_ONCE = 1 << 15
_FEW = 16


class Held:
    def __init__(self, store: Store, branch: str, prefix: str = "") -> None:
        """With a `prefix`, the columns are that producer's keys."""
        self.types: dict[str, pa.DataType] = {}
        self.rows = self._asked = 0
        self._lost: dict[str, Commit] = {}
        self._merged_by: dict[str, Commit | None] = {}
        self._merged: dict[str, Held] = {}
        self._forgets_reverted = False
        self._store, self._prefix, self.exists = store, prefix, False
        with suppress(NotFound):
            self._snapshot = store.snapshot(branch)
            fields = (field for field in self._snapshot.schema if field.name.startswith(prefix))
            self.types = {field.name.removeprefix(prefix): field.type for field in fields}
            self.rows, self.exists = self._snapshot.count(), True

    def without_reverted(self) -> Held:
        """As a correction sees it, which takes nothing from a row that only a revert removed."""
        held = copy(self)
        held._forgets_reverted = True
        held._whole = self._whole and self._whole.without_reverted()
        return held

    def holds(self, column: str, wanted: list[str], beside: str) -> bool:
        """Whether a row has one of these values in the first column, and any in the second."""
        if beside not in self.types or self.types.get(column) != pa.string():
            return False
        return self._snapshot.count(where=pc.field(column).isin(wanted) & pc.field(beside).is_valid()) > 0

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
        names = ["id", *(name for name in dict.fromkeys(columns) if name in self.types and name != "id")]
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
            yield list(set(self.removed(earlier)).difference(self._listed(earlier)))

    def _removers(self, ids: Iterable[str]) -> Iterator[tuple[Held, list[str]]]:
        """The removed ones, with the commit that knows of that. A subset has nothing of an id that it leaves out."""
        ids = list(ids)
        if own := list(self._listed(ids)):
            yield self, own
        if ids and self._whole:
            for whole, earlier in self._whole._removers(sorted(set(ids).difference(own))):
                back = self.among(earlier)
                yield whole, [sample for sample in earlier if sample not in back]

    def _listed(self, ids: Iterable[str], withdrawn: bool = False) -> Iterator[str]:
        for part in _in_parts(ids if self.exists else ()):
            request = ListRemoved(self._snapshot.id, withdrawn=withdrawn or self._forgets_reverted)
            yield from self._snapshot.session.fetch(request, pa.table({"id": part}))["id"].to_pylist()

    def withdrawn(self, ids: Iterable[str]) -> set[str]:
        """Those that a `remove` took. A row that only reverts took away was never meant to be there."""
        return set(self._listed(ids, withdrawn=True))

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
                if removal := held._last_removal(sample):
                    names.update(Held(self._store, removal.parents[0]).types)
        return names

    def removals(self, ids: Iterable[str]) -> dict[str, Commit | None]:
        """The last removal of each of these rows that was removed, or None where history does not say."""
        found: dict[str, Commit | None] = {}
        for held, removed in self._removers(ids):
            last = held._last_removals(removed)
            found |= {each: last.get(each) or held._last_removal(each) for each in removed}
        return found

    def last_seen(self, ids: Collection[str], columns: Sequence[str]) -> dict[str, Cells]:
        """The rows that are there, and as they were those that were removed, each with the columns that place it."""
        rows = self.look_up(ids, [*columns, *may_place(self.types)])
        removals = self.removals(set(ids) - rows.keys())
        for before, samples in self.before(removals):
            rows |= before.look_up(samples, [*columns, *may_place(before.types)])
        # Where a merge brought the removal, the row that the branch itself lost counts, unless the fork replaced it.
        merges = {sample: merge for sample in removals if (merge := self._merge_that_took(sample))}
        for before, samples in self.before(merges):
            for sample, row in before.look_up(samples, [*columns, *may_place(before.types)]).items():
                if row != rows.get(sample) and not self._source_had_the_row(merges[sample], sample):
                    rows[sample] = row
        return rows

    def _source_had_the_row(self, merge: Commit, sample: str) -> bool:
        """The one that the target showed before the merge."""
        target, source = (
            [each for each in self._store.history(side, sample) if not each.producer]
            for side in merge.parents
        )
        had = {each.commit.id for each in source if each.state != "left out"}
        return any(each.commit.id in had for each in target if each.state in ("current", "equal"))

    def _merge_that_took(self, sample: str) -> Commit | None:
        """As far as `removals` has found."""
        if commit := self._lost.get(sample) or self._merged_by.get(sample):
            return commit if len(commit.parents) > 1 else None
        return self._whole._merge_that_took(sample) if self._whole else None

    def before(self, removals: Mapping[str, Commit | None]) -> Iterator[tuple[Held, list[str]]]:
        """These rows, with what the branch held before each removal."""
        by_commit: dict[str, list[str]] = {}
        for sample, removal in removals.items():
            if removal and removal.parents:
                by_commit.setdefault(removal.parents[0], []).append(sample)
        return ((Held(self._store, commit), samples) for commit, samples in by_commit.items())

    def _last_removals(self, ids: list[str]) -> dict[str, Commit]:
        """The write by which the branch last lost each of many rows, where the latest commits show it."""
        self._asked += (unknown := len(set(ids) - self._lost.keys()))
        for commit in islice(self._log, unknown) if self._asked >= _FEW else ():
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

    def _last_removal(self, sample: str) -> Commit | None:
        """One that took its row. A `remove` may also name a row that is gone already."""
        origins = list(self._store.history(self._snapshot.id, sample))
        commits = [each.commit for each in origins if each.is_removal and not each.producer]
        real = (
            each for each in commits if not commits[1:] or Held(self._store, each.parents[0]).among([sample])
        )
        found = next(real, None)
        self._merged_by[sample] = next((each.merged_by for each in origins if each.commit == found), None)
        return found

    def removed_payloads(self, ids: Iterable[str]) -> dict[str, bytes]:
        """The digests of the rows that are `withdrawn`. One is empty where history does not say."""
        removals = self.removals(self.withdrawn(ids))
        found: dict[str, bytes | None] = dict.fromkeys(removals, b"")
        writes = {sample: each for sample, each in removals.items() if each and len(each.parents) == 1}
        for before, samples in self.before(writes):
            found |= dict.fromkeys(before.among(samples)) | before.payloads(samples)
        return {sample: each for sample, each in found.items() if each is not None}


def _in_parts(ids: Iterable[str]) -> Iterator[list[str]]:
    """Few enough for the index to look up, where more would be a scan."""
    left = iter(ids)
    return iter(lambda: list(islice(left, _IDS_AT_ONCE)), [])
