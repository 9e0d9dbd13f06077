"""`Refs` as the journal's processes serve it."""

import asyncio
import os
import signal

import pytest
from refs_rig import eventually, outrun_the_batches, with_rig

from hedgerow.cluster.journal import JournalRefs
from hedgerow.cluster.journal.protocol import NOT_LEADING
from hedgerow.cluster.settings import setup
from hedgerow.errors import Unavailable
from hedgerow.storage.folder_refs.sqlite import SqliteRefs
from hedgerow.storage.refs import BULK_KEYS, Entry, scan_prefix


@with_rig("a")
async def test_guards_changes_and_scans(rig):
    await rig.serve()
    refs = rig.refs
    first = await refs.commit({"x": 0}, {"x": b"1", "é/2": b"", "é/1": b"\0\xff"})
    assert await refs.get() == []
    assert await refs.get("x") == [Entry(b"1", first)]
    assert await refs.get("none", "é/2", "x") == [None, Entry(b"", first), Entry(b"1", first)]
    assert await refs.commit({"x": 0}, {"x": b"2"}) is None
    assert await refs.commit({"x": first, "none": first}, {"x": b"2"}) is None
    assert await refs.commit({"x": first}, {}) is not None
    assert await refs.commit({"x": first, "none": 0}, {"x": None, "none": None}) > first
    assert await refs.get("x") == [None]
    assert await refs.scan("é/", "é0", 1) == [("é/1", Entry(b"\0\xff", first))]
    assert [key for key, _ in await scan_prefix(refs, "é/", page=1)] == ["é/1", "é/2"]
    assert [key for key, _ in await refs.scan("", "\U0010ffff", 10)] == ["é/1", "é/2"]
    assert await refs.scan("é/", "é0", 0) == await refs.scan("z", "", 5) == []


@with_rig("a")
async def test_guards_by_value(rig):
    await rig.serve()
    await check_guards_by_value(rig.refs)


def test_sqlite_guards_by_value_alike(tmp_path):
    asyncio.run(check_guards_by_value(SqliteRefs(tmp_path / "refs.db")))


async def check_guards_by_value(refs):
    assert await refs.commit({}, {"x": b"1", "empty": b""})
    for guards in (
        {"x": b"2"},
        {"x": b""},
        {"x": b"11"},
        {"none": b""},
        {"none": b"1"},
        {"x": b"1", "empty": 0},
    ):
        assert await refs.commit(guards, {"x": b"lost"}) is None
    revision = await refs.commit({"x": b"1", "empty": b"", "none": 0}, {"x": b"2"})
    assert await refs.get("x") == [Entry(b"2", revision)]
    assert await refs.commit({}, {"x": None})
    assert await refs.commit({"x": b"2"}, {"x": b"lost"}) is None


@with_rig("a")
async def test_large_values_and_transactions(rig):
    await rig.serve()
    values = {f"big/{number}": os.urandom(1_200_000) for number in range(5)}
    assert await rig.refs.commit({}, values)
    assert {key: entry.value for key, entry in await scan_prefix(rig.refs, "big/")} == values
    assert [entry.value for entry in await rig.refs.get(*values)] == list(values.values())
    keys = [f"many/{number}" for number in range(BULK_KEYS)]
    revision = await rig.refs.commit(dict.fromkeys(keys, 0), dict.fromkeys(keys, b"v"))
    assert await rig.refs.get(*keys) == [Entry(b"v", revision)] * len(keys)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("victim", ["leader", "follower"])
@with_rig("abc", is_steady=True)
async def test_reads_go_on_when_a_member_fails(rig, victim, fault):
    await rig.serve()
    leader = await rig.leader()
    name = leader if victim == "leader" else rig.names.replace(leader, "")[0]
    refs = rig.connect(name)
    revision = await refs.commit({}, {"x": b"1"})
    rig.signal(name, fault)
    assert await asyncio.gather(*(refs.get("x") for _ in range(20))) == [[Entry(b"1", revision)]] * 20
    assert await refs.commit({"x": revision}, {"x": b"2"})


@with_rig("abc")
async def test_without_a_quorum_nothing_is_answered_and_a_commit_is_not_called_failed(rig):
    await rig.serve()
    await rig.write()
    followers = rig.names.replace(await rig.leader(), "")
    rig.signal(followers, signal.SIGSTOP)
    calls = rig.refs.get(min(rig.acknowledged)), rig.refs.commit({"x": 0}, {"x": b""})
    assert [type(each) for each in await asyncio.gather(*calls, return_exceptions=True)] == [Unavailable] * 2
    rig.signal(followers, signal.SIGCONT)
    await rig.write()
    await rig.check()


@with_rig("a")
async def test_a_commit_whose_reply_is_lost_is_not_sent_again(rig, monkeypatch):
    await rig.serve()
    peers, sent = rig.peers, []

    async def lose_the_first_reply(node, role, method, body, call=peers.call):
        answer = await call(node, role, method, body)
        if method in ("commit", "get") and answer != NOT_LEADING:
            sent.append(method)
            if sent.count(method) == 1:
                raise Unavailable("the connection was lost")
        return answer

    await rig.write()
    monkeypatch.setattr(peers, "call", lose_the_first_reply)
    refs = JournalRefs(rig.cluster, peers)
    with pytest.raises(Unavailable, match="connection was lost"):
        await refs.commit({"x": 0}, {"x": b"1"})
    assert (await refs.get("x"))[0].value == b"1"
    assert sent == ["commit", "get", "get"]


@with_rig("abc", is_steady=True)
async def test_a_caller_with_the_old_cluster_file_finds_a_leader_at_a_new_address(rig):
    await rig.serve()
    await rig.write()
    rig.kill("c")
    rig.wipe("c")
    rig.edit(f"port = {rig.cluster.node('c').ports['front']}", f"port = {setup.reserve(rig.folder, 1)[0]}")
    await rig.serve()

    if (leader := await rig.leader()) != "c":  # Leave it the best journal of the two that can elect.
        leading, lagging = (rig.pid(name, "journal") for name in (leader, "ab".replace(leader, "")))
        os.kill(lagging, signal.SIGSTOP)
        await outrun_the_batches(rig)
        os.kill(leading, signal.SIGSTOP)
        os.kill(lagging, signal.SIGCONT)

        async def leads():
            return (await rig.member("c")).state == "leading"

        await eventually(leads)
        os.kill(leading, signal.SIGCONT)
    await rig.write(5)
    await rig.check()
