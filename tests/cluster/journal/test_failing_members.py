"""What a member's process does with an error of its own, and with a large snapshot."""

import asyncio
import os
from types import SimpleNamespace

import pytest

from hedgerow.cluster.journal.consensus.chain import BLANK, Position
from hedgerow.cluster.journal.consensus.files import Files
from hedgerow.cluster.journal.consensus.key_map import KeyMap
from hedgerow.cluster.journal.consensus.member import Member
from hedgerow.cluster.journal.consensus.messages import Poll, Snapshot
from hedgerow.cluster.journal.disk import Disk
from hedgerow.cluster.journal.messaging import Transfers
from hedgerow.cluster.journal.runner import Runner


@pytest.mark.parametrize(
    "step, arguments", [("_receive", ("b", Poll())), ("_turn", ()), ("_on_synced", ([("a", Poll())],))]
)
def test_a_member_that_raises_ends_its_process(step, arguments, monkeypatch):
    def fail(*_):
        raise MemoryError

    ended = []
    monkeypatch.setattr(os, "_exit", ended.append)
    runner = SimpleNamespace(member=SimpleNamespace(receive=fail, turn=fail), _me=SimpleNamespace(id="a"))
    getattr(Runner, step)(runner, *arguments)
    assert ended == [1]


def test_no_step_of_the_loop_goes_through_all_the_rows_of_a_snapshot(tmp_path, monkeypatch):
    pages = [{f"{row:03}/{page}": (b"x", 1) for row in range(400)} for page in range(20)]
    rows = {key: row for page in pages for key, row in page.items()}

    async def main():
        files, synced, sizes = Files(tmp_path), asyncio.Event(), []
        member = Member("b", "abc", 7, files.load())
        disk, transfers = (
            Disk(files, member, lambda _: synced.set(), lambda: None),
            Transfers("b", None, member.receive),
        )
        for page in pages:
            await transfers._on_page((b"name", page))
        with monkeypatch.context() as patch:
            fill, copy = KeyMap.__init__, KeyMap.rows
            patch.setattr(
                KeyMap, "__init__", lambda table, given: sizes.append(len(given)) or fill(table, given)
            )
            patch.setattr(KeyMap, "rows", lambda table: sizes.append(len(table)) or copy(table))
            await transfers._on_snapshot(
                (b"name", len(rows), "a", Snapshot(1, 7, BLANK, Position(1, 1, b""), {}))
            )
            disk.write(member.turn()[1])
        await synced.wait()
        files.close()
        assert not any(sizes) and member.table.scan("", "~", 10**6) == sorted(rows.items())

    asyncio.run(main())
    files = Files(tmp_path)
    assert files.load().rows == rows
    files.close()
