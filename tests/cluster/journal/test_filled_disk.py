"""A collection can free a disk that another program has filled only if the journal on it still takes writes."""

import errno
import os
import subprocess
import sys

import pytest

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
