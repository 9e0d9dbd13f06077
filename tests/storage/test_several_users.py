"""A folder that several users share, each with a umask of their own."""

import errno
import os
import re
import struct
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

import pytest

import hedgerow

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs the right to become other users")

TEAM, STAFF, ADA, BOB, ROOT = 5000, 5100, 5001, 5002, 0
USER = """
import os, sys, tempfile
import hedgerow
from hedgerow.backup import destination
folder, user, umask, team = sys.argv[1], *map(int, sys.argv[2:])

def work(folder):
    store = hedgerow.connect(folder, timeout=0)
    store.create_branch("main", exist_ok=True).import_rows({"id": [os.urandom(8).hex()], "payload": [b"x"]})
    store.gc()
    main = store.snapshot("main")
    return len(main.get(main.scan(["id"]).read_all()["id"].to_pylist())), store.check().findings

def back_up(to, least_joined=64):
    destination.LEAST_JOINED = least_joined
    return bool(hedgerow.connect(folder).backup(to))

work(warm := f"{tempfile.gettempdir()}/warm-{os.getpid()}")  # Only root may be able to read the modules.
hedgerow.connect(warm).backup(warm + "-backup"), hedgerow.restore(warm + "-backup", warm + "-restored")
os.setgroups([team]), os.setgid(user), os.setuid(user), os.umask(umask)
for line in sys.stdin:
    try:
        print(eval(line), flush=True)
    except hedgerow.HedgerowError as error:
        print(repr(error), flush=True)
"""
WORK, READ = "work(folder)", "hedgerow.connect(folder).snapshot('main').count()"


class Machine(ExitStack):
    def __init__(self):
        super().__init__()
        self.top = Path(self.enter_context(tempfile.TemporaryDirectory(dir="/tmp")))
        self.top.chmod(0o1777)
        self.store = self.top / "store"
        self.store.mkdir()

    def login(self, user, umask, team=TEAM):
        command = [sys.executable, "-c", USER, *map(str, [self.store, user, umask, team])]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        process = self.enter_context(
            subprocess.Popen(command, env={**os.environ, "TMPDIR": str(self.top)}, **pipes)
        )
        self.callback(process.kill)
        return process

    def once(self, user, umask, expression):
        return self.login(user, umask).communicate(expression)[0].strip()


def ask(process, expression):
    print(expression, file=process.stdin, flush=True)
    return process.stdout.readline().strip()


@pytest.fixture
def machine():
    with Machine() as machine:
        yield machine


def test_a_store_that_is_made_for_a_team_takes_each_members_writes(machine):
    os.chown(machine.store, ROOT, TEAM)
    machine.store.chmod(0o2775)
    for count, (user, umask) in enumerate([(ADA, 0o002), (BOB, 0o077), (ADA, 0o077), (BOB, 0o002)], 1):
        assert machine.once(user, umask, WORK) == f"({count}, [])"


@pytest.mark.parametrize("reader", [BOB, ROOT])
def test_another_user_who_reads_or_writes_does_not_shut_the_owner_out(machine, reader):
    os.chown(machine.store, ADA, ADA)
    assert machine.once(ADA, 0o022, WORK) == "(1, [])"
    subprocess.run(["rm", "-rf", machine.store / "index", machine.store / "writer"], check=True)
    if reader != ROOT:
        subprocess.run(["chgrp", "-R", str(TEAM), machine.store], check=True)
        subprocess.run(["chmod", "-R", "g+w", machine.store], check=True)
    other = machine.login(reader, 0o077)
    assert ask(other, READ) == "1"
    assert machine.once(ADA, 0o022, WORK) == "(2, [])"
    assert ask(other, WORK) == "(3, [])"
    other.kill()
    other.wait()
    assert machine.once(ADA, 0o022, WORK) == "(4, [])"


REPLACE = "hedgerow.connect(folder).create_branch('b').name"


def test_refs_that_a_stranger_moves_to_a_new_generation_stay_open_to_everyone(machine):
    os.chown(machine.store, ADA, ADA)
    machine.store.chmod(0o777)
    assert machine.once(ADA, 0, WORK) == "(1, [])"
    subprocess.run(["chmod", "-R", "a+w", machine.store], check=True)
    os.link(machine.store / "refs.sqlite", machine.top / "link")
    assert machine.once(BOB, 0, REPLACE) == "b"
    assert machine.once(ADA, 0, WORK) == "(2, [])"


def test_a_member_who_starts_a_generation_keeps_off_the_founders_working_files(machine):
    os.chown(machine.store, ADA, TEAM)
    machine.store.chmod(0o2775)
    enrich = "bool(hedgerow.connect(folder).enrich('main', '%s', ['k'], lambda t: {'id': t['id'], 'k': [1]}))"
    assert machine.once(ADA, 0o002, WORK) == "(1, [])"
    assert machine.once(ADA, 0o022, enrich % "p") == "True"
    os.link(machine.store / "refs.sqlite", machine.top / "link")
    assert machine.once(BOB, 0o022, REPLACE) == "b"
    assert machine.once(BOB, 0o022, enrich % "q") == "True"
    assert machine.once(ADA, 0o022, enrich % "r") == "True"


def test_an_owner_who_is_not_of_the_team_shares_the_store_with_it(machine):
    try:
        os.getxattr(machine.store, "system.posix_acl_access")
    except OSError as error:
        if error.errno != errno.ENODATA:
            pytest.skip("needs a file system with access control lists")
    os.chown(machine.store, ADA, ADA)
    assert machine.login(ADA, 0o022, team=ADA).communicate(WORK)[0] == "(1, [])\n"
    subprocess.run(["chgrp", "-R", str(TEAM), machine.store], check=True)
    subprocess.run(["chmod", "-R", "g+w,o=", machine.store], check=True)
    owner, member = machine.login(ADA, 0o077, team=ADA), machine.login(BOB, 0o077)
    assert ask(member, READ) == "1"
    for count, user in enumerate([owner, member, owner, member], 2):
        assert ask(user, WORK) == f"({count}, [])"
    assert not [path for path in machine.store.glob("objects/0*/*") if path.stat().st_mode & 0o007]


def test_a_member_may_repeat_the_mark_of_anothers_stamp(machine):
    os.chown(machine.store, ADA, TEAM)
    machine.store.chmod(0o2775)
    assert [machine.once(ADA, umask, WORK) for umask in (0o002, 0o022)] == ["(1, [])", "(2, [])"]
    (mark,) = os.listdir(machine.store / "objects/marks")
    put = f"hedgerow.storage.folder.FolderObjects(folder + '/objects').put_mark({mark!r})"
    assert machine.once(BOB, 0o022, f"__import__('asyncio').run({put})") == "None"


def test_a_refusal_names_the_file_that_may_not_be_written(machine):
    machine.store.chmod(0o777)
    machine.once(ADA, 0o000, WORK)
    (machine.store / "refs.sqlite").chmod(0o644)
    assert f"no right to write to {machine.store}/refs.sqlite" in machine.once(BOB, 0o000, WORK)


@pytest.mark.parametrize("runner", [BOB, ROOT])
def test_a_long_backup_by_another_user_does_not_shut_the_team_out(machine, runner):
    for folder in machine.store, (backup := machine.top / "backup"):
        make(folder, 0o2770, TEAM)
    ada = machine.login(ADA, 0o002)
    assert ask(ada, f"{WORK}, back_up('{backup}'), {WORK}") == "((1, []), True, (2, []))"
    assert machine.once(runner, 0o077, f"back_up('{backup}', least_joined=1)") == "True"
    assert ask(ada, f"hedgerow.connect('{backup}', timeout=0).check().findings") == "[]"
    assert ask(ada, f"{WORK}, back_up('{backup}')") == "((3, []), True)"


def make(folder, mode, group, listed_group=None):
    """A listed group takes the rights of the folder's own."""
    folder.mkdir(exist_ok=True)
    os.chown(folder, ROOT, group)
    folder.chmod(mode)
    if listed_group:
        give_list(folder, (1, 7, -1), (4, 0, -1), (8, 7, listed_group), (16, 7, -1), (32, 0, -1))


def give_list(folder, *entries):
    packed = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    try:
        os.setxattr(folder, "system.posix_acl_access", packed)
    except OSError:
        pytest.skip("needs a file system with access control lists")


OPEN, TEAMS, STAFFS, LISTED = (0o755, STAFF), (0o770, TEAM), (0o770, STAFF), (0o770, STAFF, TEAM)


@pytest.mark.parametrize(
    ("above_store", "store", "above_copy", "copy", "left"),
    [
        (OPEN, TEAMS, OPEN, OPEN, 0o700),
        (OPEN, TEAMS, OPEN, (0o775, TEAM), 0o770),
        ((0o700, TEAM), OPEN, OPEN, OPEN, 0o700),
        (TEAMS, OPEN, OPEN, (0o755, TEAM), 0o750),
        (TEAMS, OPEN, STAFFS, OPEN, 0o700),
        (TEAMS, OPEN, TEAMS, OPEN, 0o755),
        (OPEN, (0o755, TEAM), OPEN, OPEN, 0o755),
        (OPEN, LISTED, OPEN, STAFFS, 0o700),
        (OPEN, STAFFS, OPEN, LISTED, 0o700),
        (OPEN, LISTED, OPEN, LISTED, 0o770),
        (OPEN, (0o705, TEAM), OPEN, OPEN, 0o700),
        ((0o705, TEAM), OPEN, OPEN, OPEN, 0o700),
        (OPEN, (0o705, TEAM), OPEN, (0o705, TEAM), 0o705),
    ],
)
def test_copies_are_closed_to_just_those_who_cannot_reach_the_store(
    machine, above_store, store, above_copy, copy, left
):
    make(machine.top / "a", *above_store)
    make(machine.top / "a/store", *store)
    make(machine.top / "b", *above_copy)
    for folder in (copies := (machine.top / "b/backup", machine.top / "b/restored")):
        make(folder, *copy)
    (link := machine.top / "link").symlink_to("a/store")
    hedgerow.connect(link).create_branch("main")
    hedgerow.connect(link).backup(copies[0])
    hedgerow.restore(link, copies[1])
    assert [folder.stat().st_mode & 0o777 for folder in copies] == [left, left]


def test_closing_a_copy_to_its_group_lets_in_nobody_whom_its_list_shut_out(machine):
    store, backup = machine.top / "lab", machine.top / "nightly"
    for folder, group in (store, TEAM), (backup, ROOT):
        make(folder, 0o755, group)
        give_list(folder, (1, 7, -1), (4, 5, -1), (8, 0, STAFF), (16, 5, -1), (32, 5, -1))
    hedgerow.connect(store).create_branch("main")
    hedgerow.connect(store).backup(backup)
    assert backup.stat().st_mode & 0o777 == 0o700  # Linux heeds no list whose mask is empty.


def test_a_list_whose_mask_is_empty_keeps_nobody_from_a_copy(machine):
    store, above = machine.top / "lab", machine.top / "backups"
    for folder, mask in (store, 5), (above, 0):
        make(folder, 0o755, ROOT)
        give_list(folder, (1, 7, -1), (2, 0, ADA), (4, 5, -1), (16, mask, -1), (32, 5, -1))
    make(backup := above / "nightly", 0o755, ROOT)
    hedgerow.connect(store).create_branch("main")
    hedgerow.connect(store).backup(backup)
    ada = machine.login(ADA, 0o022)
    reach = (ask(ada, f"os.access('{folder}', os.X_OK)") for folder in (store, above, backup))
    assert list(reach) == ["False", "True", "False"]


def test_a_folder_that_may_not_be_entered_is_refused(machine):
    machine.store.chmod(0o700)
    ada, own = machine.login(ADA, 0o022), f"'{machine.top}/own'"
    for call in "connect(folder)", f"restore(folder, {own})", f"connect({own}).backup(folder + '/inside')":
        assert re.match("InvalidInput.*Permission denied", ask(ada, f"hedgerow.{call}"))


def test_a_teammate_leaves_no_file_that_the_others_cannot_copy(machine):
    os.chown(machine.store, ROOT, TEAM)
    machine.store.chmod(0o2775)
    for count, (user, umask) in enumerate([(ADA, 0o002), (BOB, 0o077)], 1):
        assert machine.once(user, umask, WORK) == f"({count}, [])"
    assert {path.stat().st_mode & 0o060 for path in machine.store.glob("objects/**/*")} == {0o060}
