"""A member that started with no journal must not go on as an empty one, once its disk is mounted."""

import asyncio

import pytest

from hedgerow.cluster.journal.consensus import files
from hedgerow.cluster.journal.consensus.member import Member
from hedgerow.cluster.journal.disk import _INSPECT_TICKS, Disk
from hedgerow.errors import Unavailable
from hedgerow.storage.refs import Entry


def end():
    raise EOFError


@pytest.mark.parametrize("votes", [False, True])
def test_it_starts_again_and_leaves_that_journal_in_place(tmp_path, votes):
    folder = tmp_path / "journal"

    async def main():
        member = Member("a", ("a", "b", "c"), 1, (own := files.Files(folder)).load(), None)
        disk = Disk(own, member, lambda _: None, lambda: None)
        files.found(folder, [("key", Entry(b"value", 1))])
        if votes:
            disk.write(disk._empty_write())
        for _ in range(0 if votes else _INSPECT_TICKS):
            disk.tick()
        disk._jobs.put(end)
        await asyncio.wait_for(disk.failure, 120)

    with pytest.raises(Unavailable, match="has appeared"):
        asyncio.run(main())
    again = files.Files(folder)
    assert again.load().rows == {"key": (b"value", 1)}
    again.close()
