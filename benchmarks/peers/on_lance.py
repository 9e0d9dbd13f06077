"""Lance, with a declared primary key (so racing inserts clash) and a warm B-tree index on it."""

from collections.abc import Iterator

import lance
import pyarrow as pa

from benchmarks.peers.peer import PRODUCERS, Peer, id_filter, with_empty_keys


def keyed(table: pa.Table) -> pa.Table:
    key = pa.field("id", pa.string(), False, {"lance-schema:unenforced-primary-key": "true"})
    return table.cast(table.schema.set(0, key))


class Lance(Peer):
    writers = (1, 8)

    def load(self, chunks: Iterator[pa.Table]) -> None:
        table = keyed(with_empty_keys(pa.concat_tables(chunks)))
        lance.write_dataset(table, self.folder).create_scalar_index("id", "BTREE", name="ids")

    def open(self) -> None:
        self._dataset = lance.dataset(self.folder)
        self._dataset.prewarm_index("ids")

    def import_rows(self, table: pa.Table) -> None:
        self._dataset.checkout_latest()
        self._dataset.merge_insert("id").when_not_matched_insert_all().execute(keyed(with_empty_keys(table)))

    def attach(self, producer: str, version: int, table: pa.Table) -> None:
        self._dataset.checkout_latest()
        values = keyed(table.rename_columns(["id", producer]))
        self._dataset.merge_insert("id").when_matched_update_all().execute(values)

    def lost_a_race(self, error: Exception) -> bool:
        return any(word in str(error).lower() for word in ("conflict", "concurrent", "contention"))

    def counts(self) -> tuple[int, int]:
        values = sum(self._dataset.count_rows(f"{producer} is not null") for producer in PRODUCERS)
        return self._dataset.count_rows(), values

    def scan(self) -> Iterator[int]:
        return map(len, self._dataset.to_batches())

    def get(self, ids: list[str]) -> int:
        return len(self._dataset.to_table(filter=id_filter(ids)))


PEER = Lance
