import asyncio
import dataclasses
import random
import socket

import pytest
from garage_server import GARAGE, garage
from msgspec.structs import replace

from hedgerow.cluster.replicas.store import open_bucket
from hedgerow.cluster.settings.config import Cluster
from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.storage.copies import ONLY_COPY, Copies, verify_copies
from hedgerow.storage.objects import Absent, Damaged, Span, object_name
from hedgerow.util.tasks import map_limited

s3 = pytest.importorskip("hedgerow.storage.s3")
pytestmark = pytest.mark.skipif(not GARAGE.exists(), reason="run scripts/fetch-garage.sh")

NEVER_STORED = object_name(1, b"never stored")


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with garage(tmp_path_factory.mktemp("garage")) as ([table], _):
        yield table


@pytest.fixture
def table(server, tmp_path):
    return replace(server, prefix=f"lab/{tmp_path.name}")


def cluster_on(table):
    return Cluster([], "secrets", False, s3=table)


def bucket(table, **changes):
    return open_bucket(cluster_on(replace(table, **changes)))


@pytest.mark.parametrize("size", [0, 100, 1 << 20, 11 << 20])
def test_objects_read_back_whole_and_in_spans(table, monkeypatch, size):
    monkeypatch.setattr(s3, "SINGLE_PUT_BYTES", 10 << 20)
    monkeypatch.setattr(s3, "PART_BYTES", 5 << 20)
    objects, data = bucket(table), random.Random(size).randbytes(size)
    name, part = object_name(3, data), data[size // 4 : size // 2]
    asyncio.run(objects.put(name, memoryview(data)))
    assert asyncio.run(objects.get(name)) == data
    assert asyncio.run(objects.get(name, Span(size // 4, len(part), lambda read: read == part))) == part


def test_listing_and_deleting_go_past_a_thousand_keys(table):
    objects = bucket(table)
    stored = {object_name(2, data): data for data in (b"%d" % number for number in range(1100))}
    kept = object_name(17, b"kept")

    async def run():
        await map_limited(lambda item: objects.put(*item), [*stored.items(), (kept, b"kept")])
        assert await objects.epochs() == [2, 17]
        assert sorted(await objects.names(2)) == sorted(stored)
        await objects.delete([])
        await objects.delete([*stored, NEVER_STORED])
        assert await objects.epochs() == [17]
        assert await objects.names(2) == []
        assert await objects.get(kept) == b"kept"

    asyncio.run(run())


@pytest.mark.parametrize(("prefix", "count"), [("", 3), ("/many/", 1100), ("a b/ü+%41~#[1]&=?", 3)])
def test_the_listing_for_foreign_keys_finds_what_the_usual_one_does(table, prefix, count):
    objects = bucket(table, prefix=prefix)
    stored = {object_name(2, data): data for data in (b"%d" % number for number in range(count))}

    async def run():
        await map_limited(lambda item: objects.put(*item), stored.items())
        assert await objects._raw.entries("00000002") == (sorted(stored), [])
        assert "00000002" in (await objects._raw.entries())[1]
        with pytest.raises(OSError, match="403"):
            await dataclasses.replace(objects._raw, secret="wrong").entries()

    asyncio.run(run())


def test_damage_and_absence_are_told_apart(table):
    objects, good, bad = bucket(table), object_name(1, b"good"), object_name(1, b"right")
    asyncio.run(objects.put(good, b"good"))
    asyncio.run(objects.put(bad, b"wrong"))
    with pytest.raises(Damaged):
        asyncio.run(objects.get(bad, Span(0, 5, lambda read: read == b"right")))
    with pytest.raises(Absent):
        asyncio.run(objects.get(NEVER_STORED, Span(0, 5, lambda _: True)))
    assert asyncio.run(verify_copies(open_bucket(cluster_on(table)), [good, bad, NEVER_STORED])) == {
        good: Copies("covered", intact=[ONLY_COPY]),
        bad: Copies("lost", damaged=[ONLY_COPY]),
        NEVER_STORED: Copies("absent", missing=[ONLY_COPY]),
    }


def test_a_wrong_bucket_key_or_endpoint_is_never_absence(table, tmp_path):
    keys = tmp_path / "keys.toml"
    keys.write_text('access_key_id = "GK0"\nsecret_access_key = "hush"')
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        endpoint = f"http://127.0.0.1:{closed.getsockname()[1]}"
        for changes in {"bucket": "other"}, {"credentials": str(keys)}, {"endpoint": endpoint}:
            with pytest.raises(Unavailable) as caught:
                asyncio.run(bucket(table, **changes).get(NEVER_STORED))
            assert type(caught.value) is Unavailable
            assert "hush" not in str(caught.value)


def test_a_bad_key_file_is_named_and_not_quoted(table, tmp_path):
    keys = tmp_path / "keys.toml"
    with pytest.raises(InvalidInput, match="cannot read"):
        bucket(table, credentials=str(keys))
    keys.write_text('hush = "hush"')
    with pytest.raises(InvalidInput, match="must hold access_key_id") as caught:
        bucket(table, credentials=str(keys))
    assert "hush" not in str(caught.value)
