"""The recordings that a segment's ids name, as `talks/a.wav@1.5+2.0` names `a`.

The index finds only whole ids, so a segment's entry lists these, and a search for one recording's parts skips the
other segments. See `journal/finding-the-parts-of-a-recording.md`.
"""

from collections.abc import Iterable

import numpy as np
import pyarrow as pa
from xxhash import xxh3_64_intdigest

from hedgerow import values
from hedgerow.format.claims import I64, among, distinct

HASH = np.dtype("<u4")
MOST_LISTED = 256
"""That bounds an entry. A segment of about 25 MiB of audio seldom has more."""


def hashes(paths: Iterable[str]) -> I64:
    """For each path, that of its last name less any suffix."""
    names = (path.rpartition("/")[2].rsplit(".", 1)[0].encode() for path in paths)
    return np.array([xxh3_64_intdigest(name) & 0xFFFFFFFF for name in names], np.int64)


def listed(column: values.Column) -> bytes | None:
    """For `Segment.recordings`."""
    if isinstance(column, values.Light) and not column.may_contain(b"@"):
        return b""
    _, offsets, text = (ids := values.as_array(column)).buffers()
    bounds = np.frombuffer(offsets, np.int32, len(ids) + 1, ids.offset * 4)
    if b"@" not in bytes(memoryview(text or b"")[bounds[0] : bounds[-1]]):  # the usual case, at no cost
        return b""
    paths = _parts(ids)[1].dictionary
    return distinct(hashes(paths.to_pylist())).astype(HASH).tobytes() if len(paths) <= MOST_LISTED else None


def parts_of(ids: pa.StringArray, wanted: I64) -> pa.StringArray:
    """The ids that name a recording with one of these ascending hashes."""
    parts, paths = _parts(ids)
    return parts.filter(among(hashes(paths.dictionary.to_pylist()), wanted)[paths.indices.to_numpy()])


def _parts(ids: pa.StringArray) -> tuple[pa.StringArray, pa.DictionaryArray]:
    """The ids that have an `@`, and what precedes the last one in each."""
    import pyarrow.compute as pc  # Imported late, since it is slow and few clients need it.

    parts = ids.filter(pc.match_substring(ids, "@"))
    return parts, pc.list_element(
        pc.split_pattern(parts, "@", max_splits=1, reverse=True), 0
    ).dictionary_encode()
