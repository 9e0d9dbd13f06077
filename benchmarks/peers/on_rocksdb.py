"""RocksDB, unversioned and with one copy: a multi-get through Bloom filters, and then one synced batch.

Nothing holds a key between the check and the write, so it is safe with one writer only.
"""

import itertools
from collections.abc import Iterator

import pyarrow as pa
import pyarrow.compute as pc
import rocksdict

from benchmarks.peers.peer import PRODUCERS, Peer

CACHE_BYTES = 8 << 30
FILE_ROWS = 1_000_000
SCAN_ROWS = 10_000


def _options(cache: rocksdict.Cache) -> rocksdict.Options:
    tables = rocksdict.BlockBasedOptions()
    tables.set_bloom_filter(10, False)
    tables.set_block_cache(cache)
    tables.set_data_block_index_type(rocksdict.DataBlockIndexType.binary_and_hash())
    options = rocksdict.Options(raw_mode=True)
    options.create_if_missing(True)
    options.create_missing_column_families(True)
    options.set_block_based_table_factory(tables)
    options.set_compression_type(rocksdict.DBCompressionType.none())
    options.increase_parallelism(8)
    options.set_write_buffer_size(64 << 20)
    options.set_max_write_buffer_number(6)
    options.set_memtable_prefix_bloom_ratio(0.05)
    options.set_memtable_whole_key_filtering(True)
    return options


def _as_bytes(column: pa.ChunkedArray) -> pa.Array:
    values = column.combine_chunks()
    if pa.types.is_primitive(values.type):
        values = values.view(pa.binary(values.type.byte_width))
    return values.cast(pa.binary())


def _pairs(table: pa.Table) -> tuple[list[bytes], list[bytes]]:
    """Keys in order, which both the multi-get and the memtable take fastest. A value is all other cells."""
    ids, *cells = map(_as_bytes, table.sort_by("id").columns)
    values = pc.binary_join_element_wise(*cells, b"")
    return ids.to_numpy(zero_copy_only=False).tolist(), values.to_numpy(zero_copy_only=False).tolist()


class RocksDb(Peer):
    writers = (1,)

    def open(self) -> None:
        self._options = _options(rocksdict.Cache(CACHE_BYTES))
        families = dict.fromkeys(("default", *PRODUCERS), self._options)
        self._db = rocksdict.Rdict(str(self.folder), self._options, families)
        self._families = {name: self._db.get_column_family(name) for name in families}
        self._synced = rocksdict.WriteOptions()
        self._synced.sync = True
        self._synced.memtable_insert_hint_per_batch = True

    def load(self, chunks: Iterator[pa.Table]) -> None:
        self.open()
        table, path = pa.concat_tables(chunks).sort_by("id"), self.folder / "load"
        for first in range(0, len(table), FILE_ROWS):
            file = rocksdict.SstFileWriter(self._options)
            file.open(str(path))
            for key, value in zip(*_pairs(table.slice(first, FILE_ROWS)), strict=True):
                file[key] = value
            file.finish()
            self._db.ingest_external_file([str(path)])
            path.unlink()

    def _insert(self, family: str, keys: list[bytes], values: list[bytes]) -> None:
        batch = rocksdict.WriteBatch(raw_mode=True)
        batch.set_default_column_family(self._db.get_column_family_handle(family))
        for key, value, old in zip(keys, values, self._families[family].get(keys), strict=True):
            if old is None:
                batch[key] = value
        self._db.write(batch, self._synced)

    def import_rows(self, table: pa.Table) -> None:
        self._insert("default", *_pairs(table))

    def attach(self, producer: str, version: int, table: pa.Table) -> None:
        keys, values = _pairs(table)
        if None in self._db.get(keys):
            raise KeyError("a value for an id that has no row")
        self._insert(producer, keys, values)

    def counts(self) -> tuple[int, int]:
        rows, *values = (sum(1 for _ in family.keys()) for family in self._families.values())  # noqa: SIM118
        return rows, sum(values)

    def scan(self) -> Iterator[int]:
        items = iter(self._db.items())
        while batch := list(itertools.islice(items, SCAN_ROWS)):
            yield len(batch)

    def get(self, ids: list[str]) -> int:
        return sum(value is not None for value in self._db.get([each.encode() for each in ids]))


PEER = RocksDb
