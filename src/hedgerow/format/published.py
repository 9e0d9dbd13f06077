"""The records that say what was published: op records, and once their epoch is swept, its ledger."""

from collections.abc import Sequence
from typing import final

import msgspec

from hedgerow.api.outcomes import Commit, RefOutcome
from hedgerow.format import pack, records
from hedgerow.format.pack import Pointer
from hedgerow.format.records import OpRecord
from hedgerow.storage.objects import NAME_LENGTH, epoch_prefix

_HASH_BYTES = 20
_OP_RECORD = msgspec.msgpack.Decoder(OpRecord)


class _Committed(msgspec.Struct, array_like=True, gc=False, tag="commit"):
    head: str


class _Named(msgspec.Struct, array_like=True, gc=False, tag="ref"):
    action: str
    name: str
    head: str


@final
class _Failed(msgspec.Struct, array_like=True, gc=False, tag="failure"):
    pass


class _Publishing(msgspec.Struct, array_like=True, gc=False):
    """An `OpRecord`, as far as a sweep reads it."""

    request: bytes
    outcome: _Committed | _Named | _Failed
    segments: tuple[int, ...] = ()


_PUBLISHING = msgspec.msgpack.Decoder(list[_Publishing])


class Ledger(msgspec.Struct, frozen=True, array_like=True):
    epoch: int
    pack_hashes: bytes
    other_hashes: bytes

    def packs(self) -> set[str]:
        return names_from(self.epoch, self.pack_hashes)

    def names(self) -> set[str]:
        return names_from(self.epoch, self.pack_hashes + self.other_hashes)


def ledger_key(epoch: int) -> str:
    return f"{records.LEDGER}{epoch:010d}"


def names_from(epoch: int, hashes: bytes) -> set[str]:
    prefix = epoch_prefix(epoch)
    return (
        set((prefix + hashes.hex(" ", _HASH_BYTES).replace(" ", " " + prefix)).split()) if hashes else set()
    )


def commit_in(value: bytes | None) -> Pointer | None:
    """The commit that an op record names."""
    return _commit(_OP_RECORD.decode(value)) if value else None


def read_op(value: bytes) -> tuple[str | None, list[int]]:
    """The pack that an op record names, and the segments that it published."""
    record = _OP_RECORD.decode(value)
    return (pack.split(commit_id)[0], record.segments) if (commit_id := _commit(record)) else (None, [])


def read_ops(values: Sequence[bytes]) -> tuple[set[str], list[int]]:
    """`read_op` for many, joined."""
    read = _PUBLISHING.decode(b"".join([b"\xdd", len(values).to_bytes(4), *values]))  # One array of them.
    packs = {it.outcome.head[:NAME_LENGTH] for it in read if type(it.outcome) is not _Failed}
    return packs, [number for it in read for number in it.segments]


def _commit(record: OpRecord) -> Pointer | None:
    match record.outcome:
        case Commit(id=commit_id) | RefOutcome(head=commit_id):
            return commit_id
    return None
