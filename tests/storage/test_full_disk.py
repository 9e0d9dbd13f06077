"""Reading a folder needs no room on its disk, and nor does collecting it."""

import asyncio
import errno
import os
import re
import shutil
import subprocess
import sys
import tempfile

import pytest

import hedgerow
from hedgerow.folder.ballast import MOST_BYTES, BallastedObjects
from hedgerow.storage.objects import object_name

FILL = """
import sys, hedgerow
store = hedgerow.connect(sys.argv[1])
store.create_branch("main").import_rows({"id": ["a"], "payload": [b"x"]})
store.pin("main", "v1")
"""
READ = """
import resource, sys, tempfile, hedgerow
tempfile.gettempdir()
resource.setrlimit(resource.RLIMIT_FSIZE, (int(sys.argv[2]),) * 2)
store = hedgerow.connect(sys.argv[1], timeout=0)
print(store.snapshot("v1").get(["a"]).num_rows, store.check().findings)
"""
COLLECT = """
import os, subprocess, sys, hedgerow
disk, delete_first = sys.argv[1], sys.argv[2] == "True"
if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=80m", "none", disk]).returncode:
    sys.exit(77)

def call(expression):
    program = f"import os, hedgerow; store = hedgerow.connect('{disk}/lab', timeout=2); {expression}"
    subprocess.run([sys.executable, "-c", program], check=True)

for mebibytes in 8, 1:  # The second job is too small to earn enough room by itself.
    call(f"store.create_branch('job').import_rows(dict(id=['a'], payload=[os.urandom({mebibytes} << 20)]))")
    held = os.path.getsize(ballast) if os.path.exists(ballast := f"{disk}/lab/writer/ballast") else 0
    delete = "store.delete_branch('job', force=True); "
    if delete_first:
        call(delete)
    subprocess.run(f"cat /dev/zero > {disk}/other 2> /dev/null", shell=True)
    call(delete * (not delete_first) + f"print(store.gc().objects > 0, store.check().orphaned, {held >> 20})")
    os.unlink(f"{disk}/other")
"""
COLLECT_ON_EXT4 = """
import subprocess, sys
folder, filler = sys.argv[1:]

def shell(command):
    return subprocess.run(command, shell=True, cwd=folder).returncode

def call(expression):
    program = f"import os, hedgerow; store = hedgerow.connect('{folder}/disk/lab', timeout=2); {expression}"
    subprocess.run(["setpriv", "--bounding-set=-sys_resource", sys.executable, "-c", program], check=True)

# The user 4400 takes root's place as the owner of the reserved blocks.
make = "mkdir disk && truncate -s 80m image && mkfs.ext4 -q -m 20 image"
if shell(f"{make} && mount -o loop,resuid=4400,resgid=4400 image disk"):
    sys.exit(77)
call("store.create_branch('job').import_rows(dict(id=['a'], payload=[os.urandom(8 << 20)]))")
call("store.delete_branch('job', force=True)")
fill = f"setpriv --reuid={filler} dd if=/dev/zero"
shell(f"({fill} bs=1M; sync -f disk; {fill} bs=1k) > disk/other 2> /dev/null")
call("print(store.gc().objects > 0)")
"""
COLLECT_BESIDE_A_FILLER = """
import os, subprocess, sys, hedgerow
from hedgerow.folder import ballast
from hedgerow.storage.folder_refs import sqlite
disk, is_open = sys.argv[1], sys.argv[2] == "True"
if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=80m", "none", disk]).returncode:
    sys.exit(77)

def then_fill(step):
    def both(*arguments, **named):
        step(*arguments, **named)
        subprocess.run(f"cat /dev/zero >> {disk}/other 2> /dev/null", shell=True)
    return both

store = hedgerow.connect(f"{disk}/lab")
main = store.create_branch("main")
for number in range(100):
    main.import_rows(dict(id=[str(number)]))
store.create_branch("job").import_rows(dict(id=["a"], payload=[os.urandom(16 << 20)]))
with sqlite._in_use:
    sqlite._disconnect_all()
if is_open:
    store.refs()
ballast.give_up_if_full = then_fill(ballast.give_up_if_full)
sqlite.SqliteRefs.disconnect = then_fill(sqlite.SqliteRefs.disconnect)
then_fill(int)()
store.delete_branch("job", force=True)
names = [ref.name for ref in store.refs()]
print(store.gc().objects > 0, names, store.snapshot("main").count(), store.check().findings)
"""


def run(program, *arguments):
    command = [sys.executable, "-c", program, *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def run_with_own_mounts(program, *arguments):
    if not shutil.which("unshare") or subprocess.run(["unshare", "-m", "true"]).returncode:
        pytest.skip("needs the right to mount")
    command = ["unshare", "-m", sys.executable, "-c", program, *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode == 77:
        pytest.skip("needs the right to mount")
    return done


@pytest.mark.parametrize("most_bytes", [30_000, 0], ids=["room for a copy", "no room anywhere"])
def test_a_pin_is_read_when_no_file_can_grow(tmp_path, most_bytes):
    run(FILL, tmp_path)
    assert run(READ, tmp_path, most_bytes) == "1 []\n"


@pytest.mark.parametrize("is_tmpdir_full", [False, True], ids=["TMPDIR has room", "TMPDIR is full too"])
def test_a_store_is_restored_from_a_disk_that_takes_no_new_folder(tmp_path, monkeypatch, is_tmpdir_full):
    run(FILL, full := tmp_path / "full")
    shutil.rmtree(full / "index")
    mkdir = os.mkdir
    if is_tmpdir_full:
        (temporary := full / "tmp").mkdir()
        monkeypatch.setattr(tempfile, "tempdir", str(temporary))

    def unless_full(path, *arguments):
        if str(path).startswith(f"{full}/") and not os.path.exists(path):
            raise OSError(errno.ENOSPC, "No space left on device")
        mkdir(path, *arguments)

    monkeypatch.setattr(os, "mkdir", unless_full)
    assert hedgerow.connect(full, timeout=0).snapshot("v1").get(["a"]).num_rows == 1
    hedgerow.restore(full, tmp_path / "new", timeout=0)
    assert hedgerow.connect(tmp_path / "new").snapshot("v1").count() == 1


@pytest.mark.parametrize("delete_first", [True, False])
def test_garbage_is_freed_each_time_that_another_program_has_filled_the_disk(tmp_path, delete_first):
    done = run_with_own_mounts(COLLECT, tmp_path, delete_first)
    assert done.stdout == "True 0 2\nTrue 0 8\n", done.stderr


@pytest.mark.parametrize("filler", [4401, 4400], ids=["a user", "root"])
def test_garbage_is_freed_whoever_has_filled_an_ext4(tmp_path, filler):
    done = run_with_own_mounts(COLLECT_ON_EXT4, tmp_path, filler)
    if done.returncode and not re.search("Unavailable: .*(full|No space)", done.stderr):
        pytest.fail(done.stderr)
    assert done.stdout == "True\n", done.stderr


@pytest.mark.parametrize("is_open", [False, True])
def test_so_it_is_while_another_program_takes_all_room_that_is_freed(tmp_path, is_open):
    done = run_with_own_mounts(COLLECT_BESIDE_A_FILLER, tmp_path, is_open)
    assert done.stdout == "True ['main'] 100 []\n", done.stderr


def test_a_small_store_holds_no_room_and_a_disk_that_has_room_keeps_it(tmp_path):
    store = hedgerow.connect(tmp_path)
    store.create_branch("main").import_rows({"id": ["a"], "payload": [b"x"]})
    assert not (ballast := tmp_path / "writer/ballast").exists()
    store.branch("main").import_rows({"id": ["b"], "payload": [os.urandom(1 << 20)]})
    store.gc()
    assert ballast.stat().st_size >> 10 == 256


def test_a_collection_takes_back_the_room_that_was_given_up_once_the_disk_has_it(tmp_path, monkeypatch):
    store = hedgerow.connect(tmp_path)
    store.create_branch("main").import_rows({"id": ["a"], "payload": [os.urandom(1 << 20)]})
    ballast, sizes = tmp_path / "writer/ballast", []
    for free_bytes in 0, MOST_BYTES, 1 << 30:
        usage = shutil.disk_usage(tmp_path)._replace(total=2 << 30, free=free_bytes)
        monkeypatch.setattr(shutil, "disk_usage", lambda _, usage=usage: usage)
        store.gc()
        sizes.append(ballast.stat().st_size)
    assert sizes == [1, 1, MOST_BYTES]


def test_the_room_is_given_up_under_a_quota(tmp_path, monkeypatch):
    def refuse(*_):
        raise OSError(errno.EDQUOT, "Disk quota exceeded")

    store = hedgerow.connect(tmp_path)
    store.create_branch("main").import_rows({"id": ["a"], "payload": [os.urandom(1 << 20)]})
    monkeypatch.setattr(os, "posix_fallocate", refuse)
    store.gc()
    assert (tmp_path / "writer/ballast").stat().st_size == 1


def test_many_programs_that_each_store_little_come_to_hold_room(tmp_path):
    for number in range(100):
        asyncio.run(BallastedObjects(tmp_path).put(object_name(1, data := b"%d" % number), data))
    assert (tmp_path / "writer/ballast").stat().st_size >> 10 == 512


SPEND_THE_ROOM = """
call('''import contextlib, itertools
with contextlib.suppress(hedgerow.Unavailable):
    for number in itertools.count():
        store.create_branch(f"b{number}", "job")
for number in range(20):
    store.delete_branch(f"b{number}", force=True)''')
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any commit may use the room that is lent")
def test_new_branches_leave_the_room_that_deletes_need(tmp_path):
    until_full = COLLECT_ON_EXT4.rpartition("call(")[0].replace("delete_branch('job', force=True)", "refs()")
    done = run_with_own_mounts(until_full + SPEND_THE_ROOM, tmp_path, 4400)
    if done.returncode and not re.search("Unavailable: .*(full|No space)", done.stderr):
        pytest.fail(done.stderr)
    assert not done.returncode, done.stderr
