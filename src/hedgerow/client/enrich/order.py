"""What a worker is asked to do."""

import os
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

import pyarrow as pa

from hedgerow.api import limits
from hedgerow.api.limits import is_key_column, key_column
from hedgerow.client.enrich.compute import named_type
from hedgerow.client.session import check_message
from hedgerow.client.snapshot import Snapshot
from hedgerow.enrich import protocol
from hedgerow.errors import InvalidInput
from hedgerow.filters import Where, frozen
from hedgerow.filters.filter import Filter
from hedgerow.util.caching import cached_property


@dataclass(frozen=True)
class Life:
    """What a worker is told by whoever starts it again when it dies."""

    name: str = field(default_factory=lambda: os.urandom(12).hex())
    succeeds: str = ""
    is_doubted: bool = False
    """Whether so many have died in a row that `fn` may kill on any sample."""


@dataclass(frozen=True)
class Order:
    """The arguments of `Store.enrich`."""

    trunk: str
    producer: str
    keys: Sequence[str]
    fn: Callable[..., Any]
    columns: Sequence[str] | None
    where: "Where | None"
    batch_size: int
    batch_bytes: int
    types: Mapping[str, pa.DataType | str] | None
    overlap: bool = True
    message: str | None = None
    progress: Callable[[int, int], object] = lambda computed, committed: None
    """It is told how many more samples there are of each kind."""
    on_commit: Callable[[str], object] = lambda op_id: None
    """It is told of each commit before that is sent."""
    on_spoiled: Callable[[BaseException], object] | None = None
    """It ends the process, once an error has left `fn` failing on a sample on which it had worked here."""
    life: Life = field(default_factory=Life)
    on_proof: Callable[[], object] = lambda: None
    """It is called if a doubted worker's `fn` works on an earlier success."""

    def __post_init__(self) -> None:
        _ = self.filter  # Bad text is refused even if nothing is missing.
        limits.check_plain_name("the producer", self.producer)
        keys = self.keys
        if not isinstance(keys, list | tuple) or not keys:
            raise InvalidInput(f"keys must be a list of names, not {keys!r:.200}")
        for key in keys:
            limits.check_name("the key", key, limits.MAX_COLUMN_NAME_BYTES)
        if "id" in keys or len(set(keys)) < len(keys):
            raise InvalidInput(f"the keys must differ from each other and from 'id', unlike {keys!r:.200}")
        _ = self.key_types
        if not callable(self.fn):
            raise InvalidInput(f"fn must be a function, not {self.fn!r:.80}")
        check_message(self.message)
        if not isinstance(self.batch_size, int) or not 1 <= self.batch_size <= protocol.MAX_BATCH_ROWS:
            raise InvalidInput(
                f"batch_size must be 1 to {protocol.MAX_BATCH_ROWS:,}, not {self.batch_size!r}"
            )
        if not isinstance(self.batch_bytes, int) or not 1 <= self.batch_bytes <= limits.MAX_WRITE_BYTES // 2:
            raise InvalidInput(
                f"batch_bytes must be 1 to {limits.MAX_WRITE_BYTES // 2:,}, not {self.batch_bytes!r}"
            )

    def make_fn(self) -> Callable[[pa.Table], Any]:
        """Of a class, a new instance, which may load a model."""
        made: object = self.fn() if isinstance(self.fn, type) else self.fn
        if not callable(made):
            raise InvalidInput(f"fn is the class {self.fn!r:.80}, which has no __call__")
        return made

    @cached_property
    def filter(self) -> Filter | None:
        return None if self.where is None else Filter(frozen(self.where))

    @cached_property
    def key_types(self) -> dict[str, pa.DataType]:
        given = {} if self.types is None else self.types
        if not isinstance(given, Mapping) or not set(given) <= set(self.keys):
            raise InvalidInput(f"types must map some of the keys to Arrow types, unlike {given!r:.200}")
        return {key: named_type(key, type) for key, type in given.items()}

    def input_columns(self, snapshot: Snapshot, known: Collection[str]) -> list[str]:
        """A key that is a `known` input may have been detached from every row."""
        if self.columns is None:
            return [name for name in snapshot.schema.names if not is_key_column(name)]
        names = self.columns or ["id"]
        if isinstance(names, str) or not isinstance(names, Iterable):
            raise InvalidInput(f"columns must be a list of distinct names, not {names!r:.200}")
        snapshot._select([name for name in names if name not in known] or ["id"])
        return list(dict.fromkeys(names if "id" in names else ["id", *names]))

    def input_keys(self, snapshot: Snapshot, known: Collection[str]) -> tuple[str, ...]:
        """The keys that a row must have."""
        return tuple(
            sorted(set(filter(is_key_column, self.input_columns(snapshot, known))) - self._outputs())
        )

    def _outputs(self) -> set[str]:
        return {key_column(self.producer, key) for key in self.keys}
