"""The leader numbers segments, any member gives their entries, and merges land whichever home is there."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from types import SimpleNamespace

import psutil
import pyarrow as pa
import pytest
from msgspec.structs import replace
from refs_rig import eventually, with_rig

import hedgerow
from hedgerow.cluster import local
from hedgerow.cluster.journal import JournalRefs
from hedgerow.cluster.journal.homes import ENTRIES, ClusterCommitter, log_entries
from hedgerow.cluster.journal.protocol import NOT_LEADING
from hedgerow.engine.data.segment_log import BLOCK, Fence, Log
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.format.records import LogPart, Store, decode, encode
from hedgerow.format.segment import Segment
from hedgerow.storage.refs import scan_prefix

SEGMENT = Segment("", 1, None, ("id",), 0, b"", 0, 0, 0, b"", b"")


async def open_epoch(rig):
    await rig.serve()
    await rig.write()
    changes = {records.STORE: encode(Store(3, "ours", b"")), records.open_key(1): b""}
    return Fence(1, await rig.refs.commit({}, changes))


def homes_of(refs, incarnation="ours"):
    return ClusterCommitter(refs, SimpleNamespace(incarnation=incarnation))


async def flood_of_appends(rig):
    fence, homes = await open_epoch(rig), homes_of(rig.refs)
    segments = [replace(SEGMENT, object=str(number)) for number in range(3 * BLOCK)]
    fences = [Fence(0, 1) if number % 7 == 3 else fence for number in range(len(segments))]

    numbers = await asyncio.gather(*map(homes.append, segments, fences))

    assert [number is None for number in numbers] == [each != fence for each in fences]
    expected = {number: segment for number, segment in zip(numbers, segments, strict=True) if number}
    assert sorted(expected) == list(range(1, len(expected) + 1))
    parts = [decode(entry.value, type=LogPart) for _, entry in await scan_prefix(rig.refs, records.LOG)]
    assert len(parts) < 100 and max(len(part.entries) for part in parts) <= BLOCK
    assert await Log(rig.refs, None, 0).get(expected) == expected
    assert await Log(rig.refs, None, 0, lambda *args: log_entries(rig.refs, *args)).get(expected) == expected
    rewritten = {records.log_key(part.first + len(part.entries) - 1): encode(part) for part in parts}
    await rig.refs.commit(
        {}, rewritten | {records.log_key(2 * BLOCK - 1): encode(LogPart(BLOCK, "an object"))}
    )
    assert (await log_entries(rig.refs, 1, 1))[0] == expected[1]
    assert await log_entries(rig.refs, 2 * BLOCK - 1, 2 * BLOCK) == []
    with pytest.raises(Unavailable, match="restored or replaced"):
        await homes_of(rig.refs, "theirs").append(SEGMENT, fence)


@with_rig("abc", is_steady=True)
async def test_a_flood_of_appends_is_numbered_without_gaps_and_a_closed_epoch_gets_none(rig):
    await flood_of_appends(rig)


@with_rig("a")
async def test_so_is_one_to_an_unpatched_member_that_has_nobody_to_resign_for(rig):
    await flood_of_appends(rig)


@with_rig("abc")
async def test_numbers_that_were_given_outlast_their_leader(rig):
    fence, homes, given = await open_epoch(rig), homes_of(rig.refs), []

    async def append(worker):
        while len(given) < 600:
            with suppress(Unavailable):
                segment = replace(SEGMENT, object=f"{worker}-{len(given)}")
                given.append((await homes.append(segment, fence), segment))
            await asyncio.sleep(0.01)

    leader = await rig.leader()
    appending = asyncio.gather(*map(append, range(8)))
    while len(given) < 100:
        await asyncio.sleep(0.001)
    rig.kill(leader)
    await appending

    assert len(dict(given)) == len(given)
    assert await Log(rig.refs, None, 0).get(dict(given)) == dict(given)


@with_rig("abc", is_steady=True)
async def test_a_large_cluster_reads_entries_from_a_follower_unless_it_is_behind(rig, monkeypatch):
    await homes_of(rig.refs).append(SEGMENT, await open_epoch(rig))
    leader, answered = await rig.leader(), []
    rig.edit("cores = 1", "cores = 16")
    refs = JournalRefs(rig.cluster, rig.peers, rig.cluster.node(leader))
    await refs.get("leader")

    async def noting(node, role, method, body, call=rig.peers.call):
        answer = await call(node, role, method, body)
        if method == ENTRIES.name and answer != NOT_LEADING:
            answered.append(node.name)
        return answer

    async def is_from_a_follower():
        assert await log_entries(refs, 1, 1) == [SEGMENT]
        return answered[-1] != leader

    monkeypatch.setattr(rig.peers, "call", noting)
    await eventually(is_from_a_follower)
    assert (await log_entries(refs, 2, 2), answered[-1]) == ([], leader)
    follower = next(node for node in rig.cluster.nodes if node.name != leader)
    assert await rig.peers.call(follower, "journal", ENTRIES.name, encode((1, "another"))) == NOT_LEADING


def test_merges_land_while_the_home_beside_the_leader_is_paused(tmp_path):
    def cycle(number):
        rows = pa.table({"id": [f"own{number}", f"shared{number // 4}"]})
        store.create_branch(f"b{number}", source="main").import_rows(rows)
        if number == 20:
            home.suspend()
        return store.merge(f"b{number}", into="main").added

    async def leaders():
        return [node["name"] for node in store.status()["nodes"] if node["refs_leading"]][:1]

    try:
        described = local.up(tmp_path, 3, cores=1)
        store = hedgerow.connect(described["url"], described["token"])
        store.create_branch("main")
        [leader] = asyncio.run(eventually(leaders))
        children = psutil.Process(local.Local(tmp_path).pids()[leader]).children()
        [home] = [child for child in children if child.cmdline()[-1:] == ["home"]]
        with ThreadPoolExecutor(4) as pool:
            try:
                added = sum(pool.map(cycle, range(60)))
            finally:
                home.resume()
            added += sum(pool.map(cycle, range(60, 100)))
        assert added == store.snapshot("main").count() == 125
    finally:
        local.down(tmp_path)
