"""File systems that refuse reads without waiting, or report no size, as containers' often do."""

import os
import subprocess
import sys

import pytest

from hedgerow.storage import mounts
from hedgerow.storage.folder import FolderObjects

MOUNTS = {
    "tmpfs": "-t tmpfs",
    "boundless tmpfs": "-t tmpfs -o size=0",
    "ramfs": "-t ramfs",
    "overlayfs": "-t overlay -o lowerdir=lower,upperdir=upper,workdir=work",
}
TAKE = """
import os, hedgerow
from hedgerow.engine.data import apart, pages
from hedgerow.storage.folder import FolderObjects

store, clips = hedgerow.connect("here/store", timeout=20), [os.urandom(40_000) for _ in range(50)]
store.create_branch("main").import_rows({"id": list(map(str, range(50))), "payload": clips})
pin = store.pin("main", "v1")
apart.get_many = pages.get_many = FolderObjects._get = None  # Each would be a miss.
assert pin.take([7, 31, 2], ["payload"])["payload"].to_pylist() == [clips[7], clips[31], clips[2]]
"""
COLD = """
import os
from hedgerow.storage.folder import read_cached

with open("here/file", "wb", buffering=0) as file:
    file.write(data := os.urandom(70_000))
    os.fsync(file.fileno())
    for start, size in (0, 70_000), (4095, 2), (69_999, 1), (5, 0):
        assert read_cached(file.name, start, size) == data[start : start + size]
    assert read_cached(file.name, 69_999, 2) is None and read_cached(file.name, 1 << 20, 1) is None
    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    print(read_cached(file.name, 4095, 2) is not None)
"""


def run_on(kind, folder, program):
    for name in "here", "lower", "upper", "work":
        (folder / name).mkdir()
    mounting = ["unshare", "--mount", "sh", "-ec", f'mount {MOUNTS[kind]} none here; exec "$@"', "sh"]
    if os.geteuid() or subprocess.call([*mounting, "true"], cwd=folder, timeout=120):
        pytest.skip(f"it needs to mount {kind}")
    return subprocess.check_output([*mounting, sys.executable, "-c", program], cwd=folder, timeout=120)


@pytest.mark.parametrize("kind", MOUNTS)
def test_a_store_takes_clips_and_reads_them_from_memory_with_no_miss(tmp_path, kind):
    run_on(kind, tmp_path, TAKE)


@pytest.mark.parametrize("kind", MOUNTS)
def test_only_what_memory_has_is_at_hand(tmp_path, kind):
    is_in_memory = kind != "overlayfs" or mounts.file_system(tmp_path) in mounts.IN_MEMORY
    assert run_on(kind, tmp_path, COLD).decode().strip() == str(is_in_memory)


@pytest.mark.parametrize(("kind", "is_bounded"), [("ramfs", True), ("fuse.bucket", False)])
def test_a_file_system_that_reports_no_size_is_not_full(tmp_path, monkeypatch, kind, is_bounded):
    monkeypatch.setattr(os, "statvfs", lambda _: os.statvfs_result((4096, 4096, *[0] * 7, 255)))
    monkeypatch.setattr(mounts, "file_system", lambda _: kind)
    memory_bytes = os.sysconf("SC_PAGESIZE") * os.sysconf("SC_PHYS_PAGES")
    assert 0 < FolderObjects(tmp_path).room() < mounts.disk_usage(tmp_path).total
    assert (mounts.disk_usage(tmp_path).total <= memory_bytes) == is_bounded
