"""The client's side of diffs and of a sample's history."""

from collections.abc import Iterator

import pyarrow as pa
from msgspec.structs import replace

from hedgerow.api.differences import DIFF_SCHEMA, MAX_CELLS, Origin, Part
from hedgerow.client.reading import failing
from hedgerow.client.reading.streams import prefetch
from hedgerow.client.session import Session
from hedgerow.service.changes import Compare, GetHistory, ListParts
from hedgerow.values import as_objects

_PARTS_A_REQUEST = 1024


def diff(session: Session, old: str, new: str) -> pa.RecordBatchReader:
    tables = prefetch(lambda parts: session.fetch(Compare(old, new, parts)), _groups(session, old, new))
    batches = (batch for table in tables for batch in table.to_batches() if len(batch))
    return failing.reader(DIFF_SCHEMA, batches)


def history(session: Session, commit: str, sample_id: str) -> list[Origin]:
    origins, table = session.exchange(GetHistory(commit, sample_id))
    assert table is not None
    return [
        replace(each, value=as_objects(column)[0])
        for each, column in zip(origins, table.columns, strict=True)
    ]


def _groups(session: Session, old: str, new: str) -> Iterator[list[Part]]:
    after = 0
    while page := session.call(ListParts(old, new, after)):
        group: list[Part] = []
        cells = 0
        for part in page:
            if len(group) == _PARTS_A_REQUEST or (cells := cells + part.cells) > MAX_CELLS:
                yield group
                group, cells = [], part.cells
            group.append(part)
        yield group
        after = page[-1].segment
