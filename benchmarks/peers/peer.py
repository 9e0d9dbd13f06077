"""What the comparison asks of each store."""

import contextlib
from abc import ABC, abstractmethod
from collections.abc import Iterator
from importlib import import_module
from pathlib import Path
from typing import Any, ClassVar

import pyarrow as pa

PEERS = ("lance", "delta", "doltlite", "postgres", "duckdb", "rocksdb", "memwal", "hedgerow", "folder")
PRODUCERS = ("contiguous", "scattered")
"""The two producers, named for the rows that each attach of theirs goes to."""


class Peer(ABC):
    """One process's connection to a table of samples in `folder`, whose ids must stay unique."""

    writers: ClassVar[tuple[int, ...]]
    """The numbers of writing processes to try."""
    one_process: ClassVar[bool] = False
    """Only one process can open the store, so the writers are its threads."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder

    @contextlib.contextmanager
    def serving(self) -> Iterator[None]:
        """Runs the store's servers, if it has any."""
        yield

    @abstractmethod
    def load(self, chunks: Iterator[pa.Table]) -> None:
        """Creates the table, and leaves it in the best shape for what follows."""

    @abstractmethod
    def open(self) -> None:
        """Connects, or catches up with other processes' writes. It comes before any call below."""

    @abstractmethod
    def import_rows(self, table: pa.Table) -> None:
        """Commits those rows whose ids are new."""

    @abstractmethod
    def attach(self, producer: str, version: int, table: pa.Table) -> None:
        """Commits a `score` for each `id`. A producer's version rises when it has covered the table."""

    def lost_a_race(self, error: Exception) -> bool:
        """Whether the write that raised this should be tried again."""
        return False

    @abstractmethod
    def counts(self) -> tuple[int, int]:
        """The rows, and the values attached by the producers' first versions."""

    @abstractmethod
    def scan(self) -> Iterator[int]:
        """Reads every column of every row, and yields the size of each batch."""

    @abstractmethod
    def get(self, ids: list[str]) -> int:
        """Reads every column of these rows, and returns how many it found."""


def make(name: str, folder: Path) -> Peer:
    """Imports only the one store, so that the others need not be installed."""
    peer: Peer = import_module(f"{__package__}.on_{name}").PEER(folder)
    return peer


def with_empty_keys(table: pa.Table) -> pa.Table:
    """For the stores that keep each producer's values in a column of the table."""
    for producer in PRODUCERS:
        table = table.append_column(producer, pa.nulls(len(table), pa.float64()))
    return table


def as_tuples(table: pa.Table) -> Iterator[tuple[Any, ...]]:
    return zip(*(column.to_pylist() for column in table.columns), strict=True)


def id_filter(ids: list[str]) -> str:
    """SQL for the generated ids, which need no escaping."""
    return "id in ('" + "','".join(ids) + "')"
