"""A request that one process of a folder posts must mean the same to the process that runs it."""

import asyncio
import threading
from types import SimpleNamespace

import pyarrow as pa
import pytest

import hedgerow
from hedgerow.engine.coordination import lease
from hedgerow.engine.data.segment_log import Fence
from hedgerow.engine.landing.queue import Queues
from hedgerow.engine.landing.reservation import Notice
from hedgerow.folder.embedded import Embedded
from hedgerow.service import errands, messages
from hedgerow.util import memory

CALLS = {
    "remove": lambda store: store.branch("main").remove(["a"], op_id="slow"),
    "merge": lambda store: store.merge("job", into="main", op_id="slow"),
    "import": lambda store: store.branch("main").import_rows({"id": ["c"], "x": [[1.5]]}, op_id="slow"),
    "attach": lambda store: store.branch("main").attach("p", {"id": ["a"], "k": ["é"]}, op_id="slow"),
}


@pytest.mark.parametrize("kind", CALLS)
def test_a_writer_that_waits_lands_the_work_of_one_that_never_swaps(tmp_path, monkeypatch, kind):
    store, is_posted, land = hedgerow.connect(tmp_path), threading.Event(), Queues.land
    store.create_branch("main").import_rows({"id": ["a", "b"]})
    store.create_branch("job", "main").import_rows({"id": ["j"]})

    async def stall(queues, proposal):
        if proposal.op_id != "slow" or is_posted.is_set():
            return await land(queues, proposal)
        await queues._errands.post(queues._refs, "main", Notice("slow", proposal.lease, 600))
        is_posted.set()
        await asyncio.Event().wait()

    monkeypatch.setattr(Queues, "land", stall)
    monkeypatch.setattr(lease, "SLOW_SECONDS", 0.2)
    commits = []
    (holder := threading.Thread(target=lambda: commits.append(CALLS[kind](store)), daemon=True)).start()
    assert is_posted.wait(60)
    write = messages.ImportRows("main", op_id="quick"), pa.table({"id": ["q"]})
    quick, _ = Embedded(str(tmp_path)).send(*write, 0)
    holder.join(60)
    assert [quick.parents] == [(commit.id,) for commit in commits]
    assert CALLS[kind](store) == commits[0]


def test_only_large_data_is_not_passed_on_where_memory_is_short(monkeypatch):
    async def read(*_):
        return [Fence(1, 1)]

    monkeypatch.setattr(memory, "spare_bytes", lambda: 0)
    request = messages.ImportRows("main", op_id="slow")
    tensor = pa.ExtensionArray.from_storage(
        pa.fixed_shape_tensor(pa.int8(), [1]), pa.array([[1]], pa.list_(pa.int8(), 1))
    )
    repeated = pa.DictionaryArray.from_arrays([0] * 5000, ["a" * 1000])

    def is_passed_on(column):
        return bool(
            asyncio.run(errands._errand(SimpleNamespace(read=read), request, pa.table({"x": column}), {}))
        )

    assert is_passed_on(["a"]) and is_passed_on(repeated[:100])
    assert not is_passed_on(["a" * (errands.MOST_BYTES + 1)])
    assert is_passed_on(pa.ListArray.from_arrays([0, 1], tensor))
    assert not is_passed_on(repeated)
