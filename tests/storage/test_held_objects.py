"""A node's copies and fragments, in logs and in files."""

import asyncio
from pathlib import Path

import pytest
from blake3 import blake3

from hedgerow.storage import urgency
from hedgerow.storage.coding import fragments
from hedgerow.storage.coding.fragments import WHOLE, Given, Held, Read, key_of
from hedgerow.storage.object_logs import HeldObjects, records
from hedgerow.storage.objects import object_name

DATA = blake3(b"audio").digest(3840)
NAME = object_name(1, DATA)
HELD = [WHOLE, Held(2, 0), Held(2, 3), Held(3, 1), Held(3, 255)]
KEPT = dict(zip((key_of(NAME, held) for held in HELD), fragments.stored(NAME, DATA, HELD), strict=True))


@pytest.fixture(params=["in the tail", "indexed", "in files"])
def objects(request, tmp_path, monkeypatch):
    if request.param == "in files":
        monkeypatch.setattr(records, "LARGEST_BYTES", 0)
    if request.param == "indexed":
        monkeypatch.setattr("hedgerow.storage.object_logs.listing.LONGEST_TAIL", 0)
    asyncio.run(HeldObjects(tmp_path).put_new(KEPT))
    assert HeldObjects(tmp_path).list_names(1) == [NAME]
    return HeldObjects(tmp_path)


def test_one_key_is_removed_alone_and_a_deletion_takes_all(objects):
    left = dict(KEPT)
    for key in NAME, key_of(NAME, Held(2, 3)):
        objects.remove([key])
        del left[key]
        assert {key: asyncio.run(objects.get(key)) for key in objects.keys_of([NAME])[NAME]} == left
    asyncio.run(objects.delete([NAME]))
    assert objects.list_epochs() == []


def test_a_read_of_a_key_that_is_not_here_gets_another(objects):
    objects.remove([key for key in KEPT if key != key_of(NAME, Held(3, 1))])
    reads = [Read(key, 5, 20) for key in (*KEPT, object_name(1, b"other"))]
    assert asyncio.run(objects.give(reads)) == [Given(Held(3, 1), len(DATA), DATA[1285:1300])] * 5 + [None]


def test_a_damaged_fragment_is_found_and_another_put_mends_it(objects):
    kept = KEPT[key := key_of(NAME, Held(2, 3))]
    for path in Path(objects.epoch_folder(1)).iterdir():
        path.write_bytes(path.read_bytes().replace(kept, kept[:-8] + bytes(8)))
    assert asyncio.run(objects.look([NAME], verifies=True)).damaged == {key}
    asyncio.run(objects.put(key, kept))
    assert not asyncio.run(objects.look([NAME], verifies=True)).damaged
    assert asyncio.run(objects.give([Read(key, 1900, 1920)]))[0].data == kept[-20:]


def test_a_small_put_does_not_wait_for_a_backlog_of_audio(tmp_path):
    async def put_all():
        objects, parts = HeldObjects(tmp_path), [bytes([n]) * 600_000 for n in range(10)]
        with urgency.putting_cold():
            audio = [objects.start_put(object_name(1, part), part) for part in parts]
        await objects.start_put(NAME, DATA)
        before = sum(put.done() for put in audio)
        await asyncio.gather(*audio)
        return before

    assert asyncio.run(put_all()) == 1
