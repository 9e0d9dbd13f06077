"""The keys of the ref store, and the record that each holds.

docs/reference/format.md specifies the keys that a reader needs, and the notation. These are the others, each
with its value.

`reserved/NAME`: `[op_id, lease, seconds, errand, digest]`. Other processes hold back their changes to this
branch for that operation. `errand` is absent, empty, or its request, which they may run if it has the hash
`digest`.

`barred/OP_ID`, a tab, `HASH`: empty. A call under this op id was refused. `HASH` covers its ref and its
request without the data. A try of that call lands only if it names this key's revision, and deletes the key.

`last/removal`, `last/rival-write`: empty, or a notice as in `reserved/`. Written as a removal lands, or a
write that met one. Their revisions guard the other kind's landing, and a notice has that kind wait.

`log-waiting`: `[entries, [epoch, revision]]`. A folder's next process to append writes these first, if that
epoch is still open.

`archive-apart`: empty. New archive segments are indexed apart from then on. It is never deleted.

`root/index/SALT` (16 hex digits): `[objects, name, size_bytes, ending, salt, of_archive]`. A file of a
cluster's index, which may be dropped at any time. Each object has 512 blocks of 8 KiB, and after each its
XXH3-64, seeded with `salt` XOR its number. It is unfinished while objects are missing.

`root/rows/FIRST` (12 digits): `[objects, copies]`. Since format 6, compacted rows, which may be dropped at
any time: copies of small segments of rows among 2^18 entries from `FIRST`. A copy is `[entry, stretch, upto,
members, checksum]`, and its object is a segment that the log does not list. After its first 32 bytes, a table
with that XXH3-64 has each member's number (`u64`), rows and bytes a row (`u16`s), and the check of its state
(`u32`). Their rows follow each other. Their numbers are from 4,096 * `stretch`, and below `upto`.

`bundler/NAME`: a number. Where that bundler reads the log from after a restart.

`untidy`: empty. The backup may hold objects that it does not need.

`found-broken`: empty. A restore in place has refused the backup since its last run.

`checked`: a map. In a backup, for each epoch and each joined file, a sum over names, sizes and times.

`restored`: 16 bytes. A hash of the metadata from which the store was restored.

`derived/PRODUCER`: `[keys, inputs, checks]`. All the keys and attached inputs of that producer's derivations,
listed before one is stored. Each of up to 32 checks is `[place, keys, stale, count]`: there, those keys were
stale for just `count` rows. `stale` is a Zstandard frame of their addresses as `i64`, each less the one
before, or empty.

`enrich/RUN`: plain text. The node that coordinates a run.

`enrich/stopped/RUN`: a list of strings. The classes of error that stopped its workers before any sample had
the keys, and as `FIRST to LAST` the addresses of each batch after which `fn` worked no more. A run that tries
every sample deletes it, unless that happens again.
"""

from collections.abc import Mapping
from datetime import datetime
from functools import lru_cache
from typing import TypeAlias

import msgspec
from blake3 import blake3

from hedgerow.api.outcomes import Outcome, RefKind
from hedgerow.format.pack import Pointer
from hedgerow.format.segment import Segment
from hedgerow.storage.refs import STORE as STORE
from hedgerow.storage.refs import Entry

ROLE = "role"
"""Absent from a store in service. Otherwise its first word is one of the next three."""
BACKUP, UNFINISHED, RESTORING = b"backup", b"unfinished", b"restoring"
TOKEN = "token/"
PLACE = "place/"
"""For a name that links may use, its folder or bucket, as text."""
EPOCH = "epoch"
OPEN = "open/"
"""An empty value for each open epoch. It is written with `EPOCH`, so the two have the same revision."""
REF = "ref/"
"""A `Ref` or a `TOMBSTONE`. An absent one may be parked, so read them through `engine.operations.directory`."""
TOMBSTONE = b""
PACK = "pack/"
"""The bytes of a small pack, until it is an object. Read packs through `engine.graph.commits`."""
HEAD_PACK = "head-pack/"
"""It is never written. To a quick read of it and a name, a leader gives the `PACK` at that ref's head, if any."""
MERGED = "merged/"
"""For a line, its `MergeRecord`."""
LOG_END = "log-end"
LOG_WAITING = "log-waiting"
"""Entries that a process has handed in, for the next that appends. See `engine.data.sequencer`."""
LOG = "log/"
LAST_REMOVAL, LAST_RIVAL_WRITE = "last/removal", "last/rival-write"
"""Only their revisions matter. See `engine.drafting.staging`."""
CONDEMNED = "doubt/"
"""For each pack or part that the collector believes unreachable, until it is sure. That of a pack is empty."""
UPLOAD = "upload/"
"""For each upload of parts, the epoch in which it began. It is rewritten for as long as the upload moves."""
LEASE = "lease/"
"""For each slow operation, the oldest epoch that it wants kept open."""
BARRED = "barred/"
"""An empty value for a call that was refused and has no outcome. See `engine.operations.operation`."""
UNHELD = "unheld/"
"""For a line that was deleted by force since the last full collection, or a day of uploads, when that was."""
STOPPED = "enrich/stopped/"
"""For an enrichment job, the errors at which its workers have stopped early. Losing it costs one more run."""
DERIVED = "derived/"
"""For a producer whose values `enrich` has computed from inputs that can change, its `Derived`."""

ROOTS = ("bundle/", "root/")
"""The way to keep an object that no commit refers to: list it in a `Root` under one of these prefixes.

Name the object with the epoch of a `Fence`, and guard the transaction that first lists it by that fence. It stays
under that one key. The transaction that drops it writes `RETIRED + name`, and it is never listed again.
"""
BUNDLE = "bundle/"
"""For a producer, its `BundleList`."""
BUNDLER = "bundler/"
"""For a bundler, the segment number from which it must read the log again if it restarts."""
RETIRED = "retired/"
"""An empty value for each object that was dropped from a root or the log. It goes an epoch or two later."""

# Keys under these prefixes are written once, and may move to the archive.
OP = "op/"
DROPPED = "dropped/"
"""For a deleted line, an `Ended`, or in format 1 a `MergeRecord`. `engine.history.merged` says which need none."""
GONE = "gone/"
"""An empty value for each collected pack or part."""
LEDGER = "ledger/"
"""For each swept epoch, the objects that were published in it."""
SETTLED = (OP, DROPPED, GONE, LEDGER)

ROW_PRODUCER = "/rows"
"""Marks the segments that hold the revisions of rows which were ever removed or replaced."""
DATE_PRODUCER = "/date"
"""Marks the segments that only give their commits a later time."""
PART_PRODUCER = "/payloads"
"""Marks the segments that hold large payloads."""
ARCHIVE_PRODUCER = "/archive"
"""Marks the segments that hold archived keys, in the columns "key" and "value"."""


class Store(msgspec.Struct, frozen=True, array_like=True):
    version: int
    id: str
    secret: bytes
    """The key of the hash of ids."""

    @property
    def archive_secret(self) -> bytes:
        """The key of the hash of archived keys and payloads' keys. It differs, so that they never match an id."""
        return self.secret[::-1]


class SortedTable(msgspec.Struct, frozen=True, array_like=True):
    root: str
    """The object at the top of its tree. All the others are of the same epoch."""
    count: int


class Epoch(msgspec.Struct, frozen=True, array_like=True):
    number: int
    archived: int = 0
    """Every key that leaves the ref store before this epoch closes is in an archive segment up to this number."""
    parked: tuple[SortedTable, ...] = ()
    """The tables of the refs that have left the ref store, newest first."""
    evicted: int | None = None
    """As `archived`, for the keys that leave before the next epoch opens. It is a round older, so no index lacks it."""


Holders: TypeAlias = dict[str, tuple[int, ...]]
"""The lines that merged a line. For each, the depth that it took in, the depth of its commit that did so, and then a 1
if it is a fork of that line."""
MergeRecord: TypeAlias = Holders | int
"""Format 1 gave only the depth."""


class Ended(msgspec.Struct, frozen=True, array_like=True):
    depth: int
    """That of the line's last commit."""
    holders: Holders


class Ref(msgspec.Struct, frozen=True, array_like=True):
    kind: RefKind
    head: Pointer
    line: str
    """This incarnation of the name: the name, a tab, and random digits."""
    updated: datetime
    shared: bool = False
    """Whether others merge into it. If so, all its changes go through its queue."""
    message: str = ""
    merged: MergeRecord = 0
    """The merge record that it took in when it was last parked. One under `MERGED` adds to it."""
    tabled: bool = False
    """Whether a table may hold the name, now or later. If so, deleting it must leave a tombstone."""
    leaving: bool = False
    """Whether it is on its way to a table. Any change clears this."""
    origins: tuple[str, ...] = ()
    """The lines of the branch from which it was made, of the one from which that was made, and so on, oldest first."""
    protected: bool = False
    polled: datetime | None = None
    """Only formats 4 and 5 use it."""
    sealed: datetime | None = None
    """Every commit that has landed since is stamped later than this. See `engine.reading.search`."""


class OpRecord(msgspec.Struct, frozen=True, array_like=True):
    request: bytes
    """A hash of the request."""
    outcome: Outcome
    segments: list[int] = []
    """Those that the operation wrote. With the outcome's commit, they are all that it published."""


class Root(msgspec.Struct, frozen=True, array_like=True):
    """How a record under `ROOTS` starts. Any fields may follow."""

    objects: list[str]


class LogPart(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """Consecutive entries of the log, under `log_key` of the last. A collected segment's entry is None."""

    first: int
    entries: list[Segment | None] | str
    """The entries, or the name of an object that holds their list."""
    pages: bytes = b""
    """Those of that object. See `engine.data.segment_log`."""


def request_hash(kind: str, arguments: Mapping[str, object], data_digest: str = "") -> bytes:
    return blake3(_encode_sorted([kind, arguments, data_digest])).digest(16)


_encode_sorted = msgspec.msgpack.Encoder(order="sorted").encode


def barred_key(op_id: str, ref: str | None, call: bytes) -> str:
    """`call` is the hash of a request without its data. The ref is the one that the token was let in for."""
    return f"{BARRED}{op_id}\t{request_hash('bar', {'ref': ref, 'call': call}).hex()}"


def recording(
    op_id: str, record: OpRecord, confirmation: Mapping[str, int]
) -> tuple[dict[str, int], dict[str, bytes | None]]:
    """The guards and changes that give an op id its outcome, and spend the ticket among those guards."""
    changes: dict[str, bytes | None] = {OP + op_id: encode(record)}
    for key, ticket in confirmation.items():
        if ticket and key.startswith(BARRED):
            changes[key] = None
    return {**confirmation, OP + op_id: 0}, changes


def ref_in(entry: Entry | None) -> Ref | None:
    return _decode_ref(entry.value) if entry and entry.value != TOMBSTONE else None


_decode_ref = lru_cache(2048)(msgspec.msgpack.Decoder(Ref).decode)
"""One operation asks for its refs many times."""


def name_of(line: str) -> str:
    return line.rpartition("\t")[0]


def log_key(number: int) -> str:
    return f"{LOG}{number:012d}"


def open_key(epoch: int) -> str:
    return f"{OPEN}{epoch:010d}"


encode = msgspec.msgpack.encode
decode = msgspec.msgpack.decode
