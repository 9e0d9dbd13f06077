"""The limits on what a request may hold, and the forms of the names of refs, producers and columns."""

import re
from collections.abc import Iterable

from hedgerow.errors import InvalidInput

# ------------------------------------------------------------------------------------------------------------
# The limits on what a request may hold, and the forms of names.

MAX_WRITE_BYTES = 2**31 - 2**20
MAX_WRITE_ROWS = 50_000_000
MAX_READ_ROWS = 1 << 21
MAX_ID_BYTES = 1024
MAX_COLUMNS = 4096
MAX_NAME_BYTES = 512
MAX_COLUMN_NAME_BYTES = 200
MAX_MESSAGE_BYTES = 4096
MAX_FACT_CHARACTERS = 4096
"""Of a source, a function's name or a filter in a lineage."""

ABSORBED = "/absorbed/"
"""The hidden branch that holds the bytes of absorbed links. No request may name it."""

COMMIT_ID = re.compile(r"[0-9a-f]{50}")
SHORT_COMMIT_ID = re.compile(r"(?P<start>[0-9a-f]{8,49})(?:\.(?P<position>[0-9a-f]{2}))?")
BARE_EPOCH = re.compile(r"00[0-9]{6,13}|0000[0-9a-f]{4,11}")
"""A prefix with so little of a hash that a number, such as a job's, may well match some commit."""
_CONTROL = re.compile(r"[\x00-\x1f\x7f-\x9f\ud800-\udfff]")


def check_name(what: str, name: object, max_bytes: int = MAX_NAME_BYTES) -> None:
    if not isinstance(name, str) or not name:
        raise InvalidInput(f"{what} must be non-empty text, not {name!r:.80}")
    if _CONTROL.search(name):
        raise InvalidInput(f"{what} {name!r:.80} holds a control character")
    if len(name.encode()) > max_bytes:
        raise InvalidInput(f"{what} {name!r:.80} is longer than {max_bytes} bytes")


def check_ref_name(name: str) -> None:
    check_name("the name", name)
    if name == ABSORBED:
        raise InvalidInput(f"the name {name!r} is the store's own")


def check_new_ref_name(name: str) -> None:
    check_name("the name", name)
    if COMMIT_ID.fullmatch(name) or ("." in name and SHORT_COMMIT_ID.fullmatch(name)):
        raise InvalidInput(f"the name {name!r} has the form of a commit id")
    if BARE_EPOCH.fullmatch(name):
        raise InvalidInput(f"the name {name!r} has the form of a short commit id: use one like 'job-{name}'")
    if name != name.strip() or {"", ".", ".."} & set(name.split("/")):
        raise InvalidInput(f"the name {name!r} has a space at one end, or an empty, '.' or '..' part")


def check_plain_name(what: str, name: str) -> None:
    """Check the name of a producer or row column, where a `/` would make "producer/key" ambiguous."""
    check_name(what, name, MAX_COLUMN_NAME_BYTES)
    if "/" in name:
        raise InvalidInput(f"{what} {name!r} may not hold '/'")


def short_commit_id(commit_id: str) -> str:
    """The epoch, 40 bits of the pack's hash, and the position in the pack."""
    return f"{commit_id[:18]}.{commit_id[-2:]}"


def abbreviates(text: str, commit_id: str) -> bool:
    if short := SHORT_COMMIT_ID.fullmatch(text):
        return commit_id.startswith(short["start"]) and commit_id.endswith(short["position"] or "")
    return text == commit_id


# ------------------------------------------------------------------------------------------------------------
# The names of a snapshot's columns. A key's is "producer/key", and neither a producer nor a row's column has a "/".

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
