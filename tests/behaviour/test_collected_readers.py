"""A read of a commit gives its values or `NotFound`, whenever the commit is collected."""

from contextlib import suppress

import pytest

import hedgerow
from hedgerow.engine.core import Engine
from hedgerow.engine.reading import reads
from hedgerow.util.tasks import offload

IDS = list("abcd")
READS = {
    "scan": lambda at: at.scan().read_all(),
    "shuffled scan": lambda at: at.scan(shuffle=1).read_all(),
    "get": lambda at: at.get(["new", "a"]),
    "take": lambda at: at.take([0, 1]),
    "filter": lambda at: at.head(where="field('asr/text') == 'corrected'"),
    "count": lambda at: at.count(where="field('f0/hz') > 0"),
    "missing": lambda at: at.missing("f0", "hz", IDS).read_all(),
    "dataset": lambda at: at.to_dataset().to_table(),
    "digest": lambda at: at.digest(),
}


@pytest.fixture
def store(tmp_path):
    store = hedgerow.connect(tmp_path, timeout=5)
    (main := store.create_branch("main")).import_rows({"id": IDS})
    main.attach("asr", {"id": IDS, "text": ["bad"] * 4})
    for name in "work", "twin":
        work = store.create_branch(name, source="main")
        work.attach("asr", {"id": IDS, "text": ["corrected"] * 4}, replace=True)
        work.attach("f0", {"id": IDS, "hz": [1, 2, 3, 4]})
        work.import_rows({"id": ["new"]})
    return store


def collect(store):
    store.delete_branch("work", force=True)
    store.gc()


def test_every_read_of_a_collected_commit_is_not_found(store):
    held = {name: store.snapshot("work") for name in READS}
    collect(store)
    answered = []
    for name, read in READS.items():
        read(store.snapshot("twin"))
        with suppress(hedgerow.NotFound):
            read(held[name])
            answered.append(name)
    assert not answered


def test_so_is_one_that_the_collection_overtakes(store, monkeypatch):
    held, get = store.snapshot("work"), reads.get

    async def overtaken(*arguments):
        await offload(1 << 40, collect, store)
        return await get(*arguments)

    monkeypatch.setattr(reads, "get", overtaken)
    with pytest.raises(hedgerow.NotFound, match="was collected"):
        held.get(["a"])


def test_a_read_of_a_pin_asks_nothing_of_the_refs(store, monkeypatch):
    store.pin("work", "run")
    pin = store.snapshot("run")
    collect(store)
    with monkeypatch.context() as patched:
        patched.setattr(Engine, "read_settled", None)
        assert pin.get(["a"])["asr/text"].to_pylist() == ["corrected"]
