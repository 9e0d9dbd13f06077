"""DuckDB with primary keys, unversioned and with one copy. Every commit syncs its log.

Each producer has a narrow table, whose foreign key looks ids up in the index where a join would scan them.
One process holds the file, so the writers are its threads.
"""

from collections.abc import Iterator

import duckdb
import pyarrow as pa

from benchmarks.peers.peer import PRODUCERS, Peer, id_filter

TUNING = {"checkpoint_threshold": "1GB", "preserve_insertion_order": False}


class DuckDb(Peer):
    writers = (1, 8)
    one_process = True

    def open(self) -> None:
        self._db = duckdb.connect(self.folder / "samples.duckdb", config=TUNING)
        self._db.execute("set enable_progress_bar = false")

    def load(self, chunks: Iterator[pa.Table]) -> None:
        self.open()
        self._db.register("loaded", pa.concat_tables(chunks))
        self._db.execute("create table samples as from loaded")
        self._db.execute("alter table samples add primary key(id)")
        for producer in PRODUCERS:
            self._db.execute(f"create table {producer}(id text primary key references samples, score double)")
        self._db.close()

    def _insert(self, into: str, table: pa.Table) -> None:
        """A plain insert checks the key in the index. `on conflict` joins with the table, so it comes second."""
        self._db.register("new", table)
        try:
            self._db.execute(f"insert into {into} select * from new")
        except duckdb.ConstraintException:
            self._db.execute(f"insert into {into} select * from new on conflict do nothing")

    def import_rows(self, table: pa.Table) -> None:
        self._insert("samples", table)

    def attach(self, producer: str, version: int, table: pa.Table) -> None:
        self._insert(producer, table)

    def lost_a_race(self, error: Exception) -> bool:
        return isinstance(error, duckdb.TransactionException)

    def counts(self) -> tuple[int, int]:
        rows, *values = (self._db.table(name).shape[0] for name in ("samples", *PRODUCERS))
        return rows, sum(values)

    def scan(self) -> Iterator[int]:
        return map(len, self._db.sql("from samples").to_arrow_reader(100_000))

    def get(self, ids: list[str]) -> int:
        return len(self._db.sql(f"from samples where {id_filter(ids)}").to_arrow_table())


PEER = DuckDb
