"""A collection can free a disk that another program has filled only if the journal on it still takes writes."""

import asyncio
import errno
import os
import subprocess
import sys

import pytest

from hedgerow.cluster.journal import disk as disks
from hedgerow.cluster.journal.consensus import files
from hedgerow.cluster.journal.consensus.member import Member
from hedgerow.storage.refs import Entry

WRITE = """
import subprocess, sys
from pathlib import Path
from hedgerow.cluster.journal.consensus.files import Files, NoRoom, found
from hedgerow.cluster.journal.consensus.member import Member
from hedgerow.cluster.journal.consensus.messages import Write
from hedgerow.storage.refs import Entry

disk = Path(sys.argv[1])
if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "none", disk]).returncode:
    sys.exit(77)
found(disk / "journal", [("key", Entry(b"value", 1))])
member = Member("a", "a", 1, (files := Files(disk / "journal")).load())
subprocess.run(["cp", "/dev/zero", disk / "other"], capture_output=True)
try:
    for _ in range(2):
        for _ in range(5000):
            files.write([Write(None, member.replica.standing, [], member.applied, [])])
        try:
            files.begin_checkpoint(member.replica.standing, member.applied, [])
            sys.exit("a generation began with no reserve")
        except NoRoom:
            assert files.are_in_place()
        files.close()
        (files := Files(disk / "journal")).load()
        assert not files.damage
        subprocess.run(["cp", "/dev/zero", disk / "more"], capture_output=True)
except OSError as error:
    sys.exit(error.errno)
"""


def test_a_journal_takes_writes_on_a_disk_with_no_block_free(tmp_path):
    if os.geteuid() or subprocess.call(["unshare", "--mount", "true"], timeout=120):
        pytest.skip("needs the right to mount")
    done = subprocess.run(["unshare", "--mount", sys.executable, "-c", WRITE, tmp_path], timeout=120)
    if done.returncode == 77:
        pytest.skip("needs the right to mount")
    assert done.returncode != errno.ENOSPC
    done.check_returncode()


@pytest.mark.parametrize("fitting", [0, 1], ids=["no room at all", "room for small files"])
@pytest.mark.parametrize("is_damaged", [True, False])
def test_only_a_member_that_counts_for_nothing_waits_for_room(tmp_path, monkeypatch, is_damaged, fitting):
    def publish(path, *rest, real=files._publish):
        if len(refused) < 3 and (path.name.startswith("checkpoint") or not fitting):
            refused.append(path)
            raise files.NoRoom
        return real(path, *rest)

    def end():
        raise EOFError

    async def main():
        member = Member("a", ("a", "b", "c"), 1, (own := files.Files(folder)).load(), None)
        disk = disks.Disk(own, member, lambda _: None, lambda: None)
        disk._needs_repair = True
        disk.write(disk._empty_write())
        disk._jobs.put(end)
        await disk.failure

    files.found(folder := tmp_path / "journal", [("key", Entry(b"value", 1))])
    if is_damaged:
        next(folder.glob("batches-*")).write_bytes(b"damaged")
    refused = []
    monkeypatch.setattr(files, "_publish", publish)
    monkeypatch.setattr(disks, "_RETRY_SECONDS", 0)
    with pytest.raises(EOFError if is_damaged else files.NoRoom):
        asyncio.run(main())
    again = files.Files(folder)
    assert again.load().rows == {"key": (b"value", 1)} and not again.damage
    again.close()
