"""A change of host that stops half way, or finds the disk full."""

import os
import signal
from itertools import count

from test_full_disk import run_with_own_mounts
from test_hosts import bare_hosts, batons, lab, wake  # noqa: F401

# ruff: noqa: F811
ONLY_READS = "setattr(sqlite, 'may_write', lambda _: False), setattr(sqlite, 'WAIT_SECONDS', 0)"


def test_a_reader_that_may_not_write_reads_on_when_a_host_is_killed_as_it_takes_the_turn(lab):
    ash, elm, oak = bare_hosts(lab, "ash", "elm", "oak")
    ash("put('a')")
    elm("setattr(sqlite, '_save', lambda *_, like: os.kill(os.getpid(), 9)), put('never')")
    assert elm.process.wait() == -signal.SIGKILL
    oak(ONLY_READS)
    assert oak("keys()") == "['a']" and "closed" in batons(lab)[0]


def test_but_not_beside_a_copy_that_promises_nothing_as_those_of_070(lab):
    ash, oak = bare_hosts(lab, "ash", "oak")
    ash("put('a')")
    turns, (baton,) = lab.disk / "store/refs.turns", batons(lab)
    os.rename(turns / baton, turns / f"8.closed.{baton.split('.')[-1]}")
    (turns / "9-view-0123456789abcdef").mkdir()
    oak(ONLY_READS)
    assert "passing to another host" in oak("keys()")


def test_it_reads_no_late_commit_that_a_paused_host_then_leaves_out(lab):
    hosts = ash, elm, oak = bare_hosts(lab, "ash", "elm", "oak")
    oak(ONLY_READS)
    late = "lambda *a, real=sqlite_commits.commit_all: (setattr(sqlite_commits, 'commit_all', real), stop(), real(*a))"
    answers = set()
    for step in count():
        (lab.disk / f"store/{step}").mkdir()
        for host in hosts:
            host(f"use_refs_alone('{step}')")
        assert ash(f"put('a'), setattr(sqlite_commits, 'commit_all', {late}[-1]), put('late')") == "paused"
        if elm(f"pause_at({step}) or put('b')") != "paused":
            break
        assert "'a'" in oak("keys()")
        wake(ash)
        seen = oak("'late' in keys()")
        assert wake(elm) == "True"
        assert seen != "True" or oak("'late' in keys()") == "True"
        answers.add(seen.split(":")[0])
    assert answers == {"True", "False", "Passing"}


COLLECT_FROM_ANOTHER_HOST = """
import os, subprocess, sys
top = sys.argv[1]
os.mkdir(disk := f"{top}/disk")
if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "none", disk]).returncode:
    sys.exit(77)

def call(host, expression):
    program = f'''
import asyncio, os, hedgerow
from hedgerow.storage import mounts
from hedgerow.storage.folder_refs import sqlite, turns
mounts._LOCAL_TYPES, turns._boot = set(), lambda: "{host}"
store, refs = hedgerow.connect("{disk}/lab"), sqlite.SqliteRefs(mounts.Path("{disk}/lab/refs.sqlite"))
{expression}'''
    subprocess.run([sys.executable, "-c", program], check=True, env=os.environ | {"TMPDIR": top})

call("ash", "store.create_branch('job'); asyncio.run(refs.commit({}, {'bulk': bytes(12 << 20)}))")
call("ash", "store.branch('job').import_rows(dict(id=['a'], payload=[os.urandom(8 << 20)]))")
call("ash", "store.delete_branch('job', force=True)")
subprocess.run(f"cat /dev/zero > {disk}/other 2> /dev/null", shell=True)
call("elm", "print(store.gc().objects > 0)")
"""


def test_a_host_without_the_turn_collects_on_a_full_disk_however_large_the_refs(tmp_path):
    done = run_with_own_mounts(COLLECT_FROM_ANOTHER_HOST, tmp_path)
    assert done.stdout == "True\n", done.stderr
