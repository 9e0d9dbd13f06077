"""A client that passes calls to a real store, and tells one kind of lie about the benchmark's trunks."""

import contextlib
import threading
from types import SimpleNamespace

import pyarrow as pa
import pyarrow.compute as pc

import hedgerow


class Wrapper:
    def __init__(self, inner, lie):
        self._inner, self._lie = inner, lie

    def __getattr__(self, name):
        return getattr(self._inner, name)


def altered(commit, **changes):
    fields = {name: getattr(commit, name) for name in ("id", "parents", "op_id", "added", "unchanged")}
    return SimpleNamespace(**fields | changes)


class LyingStore(Wrapper):
    def __init__(self, folder, lie):
        super().__init__(hedgerow.connect(folder), lie)
        self._answered = set()
        self._has_lied = threading.Event()

    def merge(self, source, into, op_id):
        if self._lie == "add nothing in a rerun" and "/job-1-" in source and not source.endswith("/job-1-1"):
            # In some orders no rerun both adds and repeats. The first does, if the others wait for it.
            assert self._has_lied.wait(300)
        if self._lie == "lose a merge" and source.endswith("/job-3"):
            self._inner.create_branch("elsewhere", source=into, exist_ok=True)
            into = "elsewhere"
        if self._lie == "merge a stale trunk down" and source.endswith("/trunk-0"):
            source = "bench/base/b-random-32-at-1000"
        try:
            commit = self._inner.merge(source, into=into, op_id=op_id)
        except hedgerow.Conflict as conflict:
            if self._lie == "hide a conflict":
                return altered(next(self._inner.log(into)))
            conflict.total += self._lie == "miscount a conflict"
            raise
        if self._lie == "add a duplicate" and commit.unchanged:
            return altered(commit, added=commit.unchanged, unchanged=0)
        if self._lie == "add nothing in a rerun" and commit.added and commit.unchanged:
            self._has_lied.set()
            return altered(commit, added=0, unchanged=commit.added + commit.unchanged)
        if self._lie == "add a rerun of the storm" and "/reruns-" in source:
            return altered(commit, added=1)
        if self._lie == "apply a replay" and op_id in self._answered:
            return altered(commit, id="another")
        if self._lie == "lose replies" and op_id not in self._answered:
            self._answered.add(op_id)
            raise hedgerow.Unavailable("the reply was lost", op_id)
        self._answered.add(op_id)
        return commit

    def create_branch(self, name, **options):
        return LyingBranch(self._inner.create_branch(name, **options), self._lie)

    def delete_branch(self, name, force, op_id):
        if self._lie == "land an abandoned branch" and force:
            with contextlib.suppress(hedgerow.Conflict):
                self._inner.merge(name, into="bench/r/trunk-0")
        self._inner.delete_branch(name, force=force, op_id=op_id)

    def snapshot(self, ref):
        snapshot = self._inner.snapshot(ref)
        return snapshot if ref.startswith("bench/base/") else LyingSnapshot(snapshot, self._lie)


class LyingBranch(Wrapper):
    def attach(self, producer, table, replace, op_id):
        commit = self._inner.attach(producer, table, replace=replace, op_id=op_id)
        if self._lie == "add a rerun's write":
            return altered(commit, added=len(table), unchanged=0)
        return commit


class LyingSnapshot(Wrapper):
    def count(self, column=None):
        return self._inner.count(column) + (self._lie == "miscount a key" and column is not None)

    def get(self, ids, columns=None):
        table = self._inner.get(ids, columns)
        if self._lie == "cut a clip short" and table.nbytes > 100_000 * len(table):
            return _with_value(table, "payload", 0, table["payload"][0].as_py()[:-1])
        return table

    def scan(self, shard=None):
        table = self._inner.scan(shard=shard).read_all()
        keys = [name for name in table.column_names if "/" in name]
        key = max(keys, key=lambda name: pc.count(table[name]).as_py(), default="duration")
        if self._lie == "drop a row":
            table = table.slice(1)
        elif self._lie == "repeat a row":
            table = table.take([1, *range(1, len(table))])
        elif self._lie == "change a payload":
            table = _with_value(table, "payload", 7, bytes(32))
        elif self._lie == "drop a value":
            table = _with_value(table, key, pc.index(table[key].is_valid(), True).as_py(), None)
        elif self._lie == "invent a value":
            table = _with_value(table, key, len(table) - 1, 0.5)
        elif self._lie == "undo the replaces":
            for name in keys:
                old = pc.subtract(table[name], pc.floor(table[name]))
                table = table.set_column(table.column_names.index(name), name, old)
        return table.combine_chunks().to_batches()  # A reader that is out of time takes only one.


def _with_value(table, name, row, value):
    values = table[name].to_pylist()
    values[row] = value
    return table.set_column(table.column_names.index(name), name, pa.array(values, table[name].type))
