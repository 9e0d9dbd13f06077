"""A small table in many chunks costs a store no more than one in few, or else leaves the shared loop."""

import asyncio

import pyarrow as pa
import pytest
from lab import scan

from hedgerow.api.request import DATA_BYTES, Cost
from hedgerow.client.session import Session
from hedgerow.service.wire import weigh

WORDS = pa.array([f"word {number}" for number in range(5000)])


def one_by_one(count):
    rows = [
        {"id": [f"s{at}"], "marks": [[{"at": at}]], "word": pa.DictionaryArray.from_arrays([at], WORDS)}
        for at in range(count)
    ]
    return pa.concat_tables(map(pa.table, rows))


def test_the_client_joins_them(store, n, monkeypatch):
    table, chunks, exchange = one_by_one(1000), [], Session.exchange

    def counting(session, request, data=None):
        chunks.extend(column.num_chunks for column in (data.columns if data else ()))
        return exchange(session, request, data)

    monkeypatch.setattr(Session, "exchange", counting)
    store.create_branch(n.main).import_rows(table)

    assert chunks == [1, 1, 1]
    assert scan(store, n.main).to_pylist() == table.to_pylist()


@pytest.mark.parametrize(("count", "request_class"), [(10, "write"), (200, "upload")])
def test_a_store_counts_them_as_work(count, request_class):
    size_bytes = asyncio.run(weigh(one_by_one(count).drop_columns("word")))
    assert Cost("write", DATA_BYTES).of(size_bytes)[0] == request_class
