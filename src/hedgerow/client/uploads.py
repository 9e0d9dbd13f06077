"""Importing rows with large payloads: name them by hash, and send only those that the store lacks, in parts."""

import os
from collections.abc import Callable, Iterable, Mapping
from concurrent import futures
from contextlib import suppress
from itertools import accumulate
from typing import Any, TypeAlias

import msgspec
import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.api import limits
from hedgerow.errors import InvalidInput, OpIdReused, Unavailable
from hedgerow.format import keyed_rows, payloads
from hedgerow.format.payloads import LINK
from hedgerow.service.audio import HoldUpload, ImportKeyed, Lacking, PutPart, lent
from hedgerow.service.messages import ImportRows
from hedgerow.util.threads import Pool

PARTS_AT_ONCE = 4
_HASHING_THREADS = 4
_RENEW_SECONDS = 2.0
_MOST_ROUNDS = 8
"""Parts are sent again only if a full collection took them while the upload stood still."""

Call: TypeAlias = Callable[..., Any]
"""`Session.call`."""


def import_rows(call: Call, request: ImportRows, data: pa.Table, *, lends: bool = False) -> Any:
    """It `lends` its chunks only to a store that runs in this process."""
    is_linked = request.is_measured and LINK in data.column_names  # Only the importer makes links.
    if (plain := data if is_linked else _worth_dividing(data)) is None:
        return call(request, data)
    try:
        return _upload(call, request, plain, lends)
    except Unavailable as error:
        raise (error if error.op_id else Unavailable(str(error), request.op_id)) from None


def as_part(chunks: Iterable[memoryview]) -> pa.Table:
    """Of a type that is never sent as a light page, which would cost two copies."""
    listed = list(chunks)
    bounds = np.array([0, *accumulate(map(len, listed))], np.int64)
    runs = [np.frombuffer(it, np.uint8) for it in payloads.runs(listed) or [memoryview(b"")]]
    joined = runs[0] if len(runs) == 1 else np.concatenate(runs)  # Without the interpreter lock.
    buffers = [None, pa.py_buffer(bounds), pa.py_buffer(joined)]
    return pa.table({"chunk": pa.Array.from_buffers(pa.large_binary(), len(listed), buffers)})


def _worth_dividing(data: pa.Table) -> pa.Table | None:
    """The data with a plain column of payloads, if the large ones fill a part. The store names any fault in it."""
    if data.get_total_buffer_size() <= payloads.PART_BYTES:
        return None
    with suppress(InvalidInput, pa.ArrowException, UnicodeDecodeError):
        if data.column_names.count("payload") == 1:
            (column := data["payload"]).validate(full=True)
            if values.bare_type(values.logical_type(column.type)) != pa.binary():
                return None
            if column.type not in (pa.binary(), pa.large_binary()):
                most = limits.MAX_WRITE_BYTES
                if sum(values.expanded_bytes(chunk, most) for chunk in column.chunks) > most:
                    return None
                column = pa.chunked_array([values.canonical(column, pa.binary())])
            found = (payload for chunk in column.chunks for payload in payloads.large(chunk).values())
            if sum(map(len, found)) > payloads.PART_BYTES:
                return data.set_column(data.column_names.index("payload"), "payload", column)
    return None


def _upload(call: Call, request: ImportRows, data: pa.Table, lends: bool) -> Any:
    hold = HoldUpload(request.branch, os.urandom(8).hex())
    with Pool(_HASHING_THREADS, "hedgerow-hash") as pool:
        table, promises, chunks = keyed_rows.divide(data, call(hold), pool.map)
    keyed = ImportKeyed(**msgspec.structs.asdict(request), upload=hold.upload, promises=promises)
    for _ in range(_MOST_ROUNDS):
        try:
            if lends:
                lent[hold.upload] = chunks
            answer = call(keyed, table)
        except OpIdReused:
            if request.is_measured:  # No earlier release sent one.
                raise
            return call(msgspec.structs.replace(keyed, former_digests=_former_digests(data)), table)
        finally:
            lent.pop(hold.upload, None)
        if not isinstance(answer, Lacking):
            return answer
        if keyed.sent_after is None:
            keyed = msgspec.structs.replace(keyed, sent_after=answer.log_end)
        _send(call, hold, {key: chunks[key] for key in answer.keys})
    raise Unavailable(f"the collector took parts of the upload {_MOST_ROUNDS} times")


def _send(call: Call, hold: HoldUpload, chunks: Mapping[bytes, memoryview]) -> None:
    def put(part: Mapping[bytes, memoryview]) -> None:
        call(PutPart(hold.branch), as_part(part.values()))

    pool = Pool(PARTS_AT_ONCE, "hedgerow-upload")
    try:
        left = {pool.submit(put, part) for part in payloads.in_parts(chunks)}
        while left:
            done, left = futures.wait(left, _RENEW_SECONDS, futures.FIRST_EXCEPTION)
            for each in done:
                each.result()
            if left:
                with suppress(Unavailable):  # Whether the upload moves is for its parts to say.
                    call(hold)
    finally:
        pool.shutdown(wait=False, cancel_futures=True)


def _former_digests(data: pa.Table) -> tuple[str, str]:
    """Releases before format 3 hashed the payloads' bytes, which only the client has."""
    from hedgerow.engine.operations.intake import take_in  # A worker seldom needs the engine.

    intake = take_in(bytes(16), data, None)
    return intake.digest, intake.former_digest
