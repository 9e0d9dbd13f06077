"""The names of a snapshot's columns. A key's is "producer/key", and neither a producer nor a row's column has a "/"."""

from collections.abc import Iterable

PLACE_COLUMNS = ("payload_start", "payload_duration", "payload_channels")
"""They say which part of its payload a row stands for."""
IMPORTER = "import"
"""The producer of the keys that `hedgerow import` measures. They follow from a row's payload and its place in that."""
MEASURES = (f"{IMPORTER}/duration", f"{IMPORTER}/time_columns")
SUPERSEDES = " supersedes"
"""After the name of such a key in a request, it names the flags of the values that replace any other."""
OMITTED = "\tomitted"
"""In the importer's correction, a struct of flags: each column that a row says nothing of, though others do."""


def key_column(producer: str, key: str) -> str:
    return f"{producer}/{key}"


def is_key_column(column: str) -> bool:
    return "/" in column


def producer_and_key(column: str) -> tuple[str, str]:
    """Take a key's column apart. The key itself may have a "/"."""
    producer, _, key = column.partition("/")
    return producer, key


def keys_by_producer(columns: Iterable[str]) -> dict[str, list[str]]:
    """The keys among these columns, in their order."""
    found: dict[str, list[str]] = {}
    for producer, key in map(producer_and_key, filter(is_key_column, columns)):
        found.setdefault(producer, []).append(key)
    return found
