"""A folder that several hosts use, and readers with no right to write.

Each host is a process that is told its name and boot. With `bindfs` on the PATH and the right to mount, the tests run
again through a mount for each host. Those share no locks, pages or file sizes, just as two clients of NFS may not.
"""

import contextlib
import mmap
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import hedgerow

HOST = """
import errno, os, socket, sys, time
import hedgerow
from hedgerow.storage import host_lock, mounts, sqlite, sqlite_commits
folder, name, boot, kind = sys.argv[1:]
socket.gethostname = lambda: name
host_lock._digest = lambda path: name + boot if "boot" in path else name
host_lock.QUIET_SECONDS = 1.5
host_lock.psutil.boot_time = lambda started=time.time(): started
if kind == "pretended":
    mounts._LOCAL_TYPES = set()

def store(timeout=60):
    return hedgerow.connect(folder, timeout=timeout)

def add(*ids, timeout=60):
    return sum(store(timeout).branch("main").import_rows({"id": [each]}).added for each in ids)

def ids():
    return sorted(store().snapshot("main").scan(["id"]).read_all()["id"].to_pylist())

def leave_no_room(real=os.pwrite):
    def write(descriptor, content, start):
        if not os.readlink(f"/proc/self/fd/{descriptor}").endswith("refs.sqlite"):
            return real(descriptor, content, start)
        real(descriptor, content[:-5000], start)
        raise OSError(errno.ENOSPC, "no room")
    os.pwrite = write

for line in sys.stdin:
    try:
        print(eval(line), flush=True)
    except hedgerow.HedgerowError as error:
        print(f"{type(error).__name__}: {error}", flush=True)
"""
CAN_MOUNT = bool(shutil.which("bindfs")) and os.geteuid() == 0 and os.path.exists("/dev/fuse")
NO_RIGHTS = ["setpriv", "--bounding-set=-dac_override", "--inh-caps=-all"] if os.geteuid() == 0 else []


class Host:
    def __init__(self, process):
        self.process = process

    def __call__(self, expression):
        print(expression, file=self.process.stdin, flush=True)
        return self.process.stdout.readline().strip()

    def exit(self):
        self.process.stdin.close()
        assert self.process.wait() == 0

    def crash_while_writing(self, *ids):
        self(f"add(*{ids}), os.kill(os.getpid(), 9)")
        assert self.process.wait() == -signal.SIGKILL


class Lab(contextlib.ExitStack):
    def __init__(self, root, kind):
        super().__init__()
        self.root, self.kind, self.disk = root, kind, root / "disk"
        self.disk.mkdir()
        self.mount_options = "attr_timeout=60"

    def host(self, name, boot="1", store="store", mount=None, prefix=()):
        own = self.root / (mount or name + boot)
        if not own.exists():
            (own / "mount").mkdir(parents=True)
            if self.kind == "mounted":
                subprocess.run(["bindfs", "-o", self.mount_options, self.disk, own / "mount"], check=True)
                # Whoever reads a killed host's /proc/PID/cmdline keeps its mapped files open for a moment longer.
                self.callback(subprocess.run, ["umount", "--lazy", own / "mount"], check=True)
        folder = (own / "mount" if self.kind == "mounted" else self.disk) / store
        process = subprocess.Popen(
            [*prefix, sys.executable, "-c", HOST, folder, name, boot, self.kind],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env={**os.environ, "TMPDIR": str(own)},
        )
        self.enter_context(process)
        self.callback(process.kill)
        return Host(process)

    def founder(self, name):
        host = self.host(name)
        assert host("store().create_branch('main').name") == "main"
        return host

    def go_down(self, host, *ids):
        """As at a power cut, which leaves the files that a process had open and deleted."""
        host("setattr(sqlite, 'IDLE_SECONDS', 600)")
        host(f"add(*{ids})")
        for witness in self.disk.glob("store/writer/witnesses/*/.fuse_hidden*"):
            witness.with_name(".fuse_hidden").touch()
        host.crash_while_writing()


@pytest.fixture(params=["pretended", "mounted"])
def lab(request, tmp_path):
    if request.param == "mounted" and not CAN_MOUNT:
        pytest.skip("needs bindfs, and the right to mount")
    with Lab(tmp_path, request.param) as lab:
        yield lab


def test_two_hosts_that_write_at_once_lose_nothing(lab):
    hosts = [lab.founder("ash"), lab.host("elm"), lab.host("elm")]

    def write(number):
        return [hosts[number](f"add(*[f'{number}-{turn}-{{i}}' for i in range(10)])") for turn in range(2)]

    with ThreadPoolExecutor() as pool:
        assert list(pool.map(write, range(3))) == [["10", "10"]] * 3
    assert [host("len(ids()), add('0-0-0', '1-1-9'), store().check().missing") for host in hosts] == [
        "(60, 0, 0)"
    ] * 3


def test_a_paused_writer_keeps_the_lock_and_is_named(lab):
    ash, elm = lab.founder("ash"), lab.host("elm")
    assert ash("print(add('a'), flush=True), os.kill(os.getpid(), 19), add('c')") == "1"
    refusal = elm("add('b', timeout=2)")
    assert refusal.startswith("Unavailable")
    assert f"from the host ash, by process {ash.process.pid}" in refusal
    assert elm("ids()") == "['a']"
    ash.process.send_signal(signal.SIGCONT)
    assert ash.process.stdout.readline() == "(None, None, 1)\n"
    assert elm("ids()") == "['a', 'c']"


def test_a_reader_on_another_host_sees_each_acknowledged_write(lab):
    ash, elm = lab.founder("ash"), lab.host("elm")
    for count in range(1, 13):
        assert ash(f"add('row{count}')") == "1"
        if count % 6 == 0:  # The writer closes its connection, and the WAL goes.
            while (lab.disk / "store/refs.sqlite-wal").exists():
                time.sleep(0.05)
        assert elm(f"len(ids()), len(store().snapshot('main').get(['row{count}']))") == f"({count}, 1)"
    elm.process.kill()
    assert ash("add('last', timeout=0)") == "1"


def test_after_a_crash_its_host_goes_on_and_others_are_told_what_to_do(lab):
    lab.go_down(lab.founder("ash"), "a")
    elm = lab.host("elm")
    assert "from the host ash" in elm("add('b', timeout=2)")
    again = lab.host("ash", mount="mounted again")
    assert again("add('c', timeout=1)") == "1"
    lab.go_down(again, "d")
    lab.go_down(lab.host("ash", boot="2"), "e")
    shutil.rmtree(Path(elm("add('b', timeout=0)").rpartition("delete ")[2]))
    assert elm("add('b'), ids()") == "(1, ['a', 'b', 'c', 'd', 'e'])"


def test_after_a_plain_kill_its_host_goes_on_through_a_new_mount(lab):
    lab.founder("ash").crash_while_writing("a")
    again = lab.host("ash", mount="mounted again")
    assert again("add('b', timeout=1)") == "1"
    again.crash_while_writing("c")
    assert lab.host("ash", mount="a third time")("add('d', timeout=1), ids()") == "(1, ['a', 'b', 'c', 'd'])"


def test_a_live_host_is_not_mistaken_for_an_earlier_boot_of_its_clone(lab):
    ash, clone = lab.founder("ash"), lab.host("ash", boot="2")
    assert clone("ids()") == "[]"
    ash("print(add('a'), flush=True), [(add(str(i)), time.sleep(0.05)) for i in range(10**6)]")
    assert "from the host ash" in clone("add('b', timeout=2.5)")


PAUSE = "setattr(sqlite, 'IDLE_SECONDS', 600), print(add('a'), flush=True), os.kill(os.getpid(), 19)"


def test_a_paused_host_is_not_mistaken_for_an_earlier_boot_of_its_clone(lab):
    ash, clone = lab.founder("ash"), lab.host("ash", boot="2")
    assert clone("setattr(host_lock, 'QUIET_SECONDS', 0), ids()") == "(None, [])"
    assert ash(PAUSE) == "1"
    assert "from the host ash" in clone("add('b', timeout=0)")


def test_a_host_that_was_paused_before_its_clone_booted_keeps_its_turn(tmp_path):
    with Lab(tmp_path, "pretended") as lab:
        ash = lab.founder("ash")
        ash(PAUSE)
        os.waitpid(ash.process.pid, os.WUNTRACED)
        clone = lab.host("ash", boot="2")
        assert "from the host ash" in clone("setattr(host_lock, 'QUIET_SECONDS', 0), add('b', timeout=0)")


SEES_NO_LOCKS = "setattr(host_lock, 'QUIET_SECONDS', 0), setattr(host_lock, '_is_locked', lambda _: False)"


def pause_before(lab, step, then):
    """Has `ash` write 'a', and stops it at a step of what it does `then`. Returns it and a clone that boots later."""
    ash = lab.founder("ash")
    ash("setattr(sqlite, 'IDLE_SECONDS', 600), add('a')")
    owner, name = step.rsplit(".", 1)
    stop = f"setattr({owner}, '{name}', real), print(flush=True), os.kill(os.getpid(), 19)"
    ash(f"setattr({owner}, '{name}', lambda *a, real={step}, **k: ({stop}, real(*a, **k))[-1]), {then}")
    os.waitpid(ash.process.pid, os.WUNTRACED)
    clone = lab.host("ash", boot="2")
    clone(f"{SEES_NO_LOCKS}, setattr(sqlite, 'IDLE_SECONDS', 600)")
    return ash, clone


def wake(host):
    host.process.send_signal(signal.SIGCONT)
    return host.process.stdout.readline().strip()


@pytest.mark.parametrize(
    "step",
    ["sqlite.Database.write", "sqlite_commits.commit_all", "sqlite.Database._publish"],
)
def test_a_writer_that_was_taken_for_an_earlier_boot_harms_nothing_when_it_wakes(lab, step):
    ash, clone = pause_before(lab, step, "add('late', timeout=2)")
    assert clone("add('b', 'c', timeout=2)") == "2"
    assert wake(ash).startswith("Unavailable")
    assert ash("{'b', 'c'} <= set(ids())") == "True"
    ash.exit()
    clone.crash_while_writing("d")
    reader = lab.host("elm")
    assert reader("[each for each in ids() if each != 'late'], store().check().missing") == (
        "(['a', 'b', 'c', 'd'], 0)"
    )


@pytest.mark.parametrize(
    ("step", "then"),
    [
        ("sqlite.Database.close", "sqlite._disconnect_all()"),
        ("sqlite.Database._join", "sqlite._disconnect_all(), add('late')"),
    ],
)
def test_a_writer_that_may_yet_touch_the_files_by_their_paths_keeps_its_turn(lab, step, then):
    _, clone = pause_before(lab, step, then)
    assert "from the host ash" in clone("add('b', timeout=0)")


@pytest.mark.parametrize("syncs", range(3))
def test_a_host_may_crash_again_while_it_replaces_the_files_of_its_earlier_boot(lab, syncs):
    lab.go_down(lab.founder("ash"), "a")
    again = lab.host("ash", boot="2")
    crash = f"lambda _, left=[0] * {syncs}: left.pop() if left else os.kill(os.getpid(), 9)"
    again(f"{SEES_NO_LOCKS}, setattr(hedgerow.storage.sqlite_copy, 'sync_folder', {crash}), add('never')")
    assert again.process.wait() == -signal.SIGKILL
    assert lab.host("elm")("ids()") == "['a']"
    assert lab.host("ash", boot="2")("add('b'), ids()") == "(1, ['a', 'b'])"


def test_a_paused_writer_whose_process_is_hidden_keeps_its_hosts_turn(tmp_path):
    with Lab(tmp_path, "pretended") as lab:
        lab.founder("ash")(PAUSE)
        stranger = lab.host("ash")
        stranger("setattr(host_lock.psutil, 'pid_exists', lambda _: False)")  # As with `hidepid`.
        stranger("setattr(os, 'kill', lambda *_: (_ for _ in ()).throw(PermissionError))")
        assert stranger("add('b')") == "1"
        stranger.exit()
        assert "from the host ash" in lab.host("elm")("add('c', timeout=0)")


def test_a_writer_that_has_lost_its_turn_leaves_the_files_alone(tmp_path):
    with Lab(tmp_path, "pretended") as lab:
        ash = lab.founder("ash")
        ash("setattr(sqlite, 'IDLE_SECONDS', 600), add('a')")
        shutil.rmtree(lab.disk / "store/writer/lock")
        before = {file: file.read_bytes() for file in lab.disk.glob("store/refs.sqlite*")}
        ash.exit()
        assert {file: file.read_bytes() for file in lab.disk.glob("store/refs.sqlite*")} == before


def in_another_container(lab):
    (file,) = lab.disk.glob("store/writer/lock/*/*")
    fields = file.name.split(",")
    file.rename(file.with_name(",".join([*fields[:3], "1", *fields[4:]])))


def test_a_writer_that_was_killed_in_another_container_is_known_to_be_gone(lab):
    lab.founder("ash").crash_while_writing("a")
    in_another_container(lab)
    again = lab.host("ash")
    assert again("add('b')") == "1"
    again.exit()
    assert lab.host("elm")("add('c', timeout=0), ids()") == "(1, ['a', 'b', 'c'])"


def test_a_writer_that_is_paused_in_another_container_keeps_its_hosts_turn(tmp_path):
    with Lab(tmp_path, "pretended") as lab:
        lab.founder("ash")(PAUSE)
        in_another_container(lab)
        again = lab.host("ash")
        assert again("add('b')") == "1"
        again.exit()
        assert "from the host ash" in lab.host("elm")("add('d', timeout=0)")


@pytest.fixture
def mounted(tmp_path):
    if not CAN_MOUNT:
        pytest.skip("needs bindfs, and the right to mount")
    with Lab(tmp_path, "mounted") as lab:
        yield lab


@pytest.mark.parametrize(
    ("step", "then"),
    [
        ("sqlite_commits.commit_all", "add('late')"),
        ("sqlite.Database._publish", "add('late')"),
        ("sqlite.Database.close", "sqlite._disconnect_all()"),
        ("sqlite.Database._join", "sqlite._disconnect_all(), add('late')"),
    ],
)
def test_a_writer_keeps_its_turn_while_it_is_paused_and_loses_it_once_it_is_killed(mounted, step, then):
    ash, _ = pause_before(mounted, step, then)
    elm = mounted.host("elm")
    assert "from the host ash" in elm("add('b', timeout=0)")
    ash.process.kill()
    assert elm("add('b', timeout=20)") == "1"
    elm.exit()
    again = mounted.host("ash")
    assert again("add('c'), [each for each in ids() if each != 'late'], store().check().missing") == (
        "(1, ['a', 'b', 'c'], 0)"
    )


def test_a_killed_writer_does_not_cost_a_paused_one_of_its_host_the_turn(mounted):
    ash = mounted.founder("ash")
    ash(PAUSE)
    os.waitpid(ash.process.pid, os.WUNTRACED)
    mounted.host("ash").crash_while_writing("b")
    elm = mounted.host("elm")
    assert f"by process {ash.process.pid}" in elm("add('never', timeout=1)")
    wake(ash)
    assert ash("add('c')") == "1"
    ash.exit()
    assert elm("add('d'), ids()") == "(1, ['a', 'b', 'c', 'd'])"


def test_a_killed_writers_turn_passes_on_with_no_new_refs_that_would_need_rights_or_room(mounted):
    mounted.founder("ash").crash_while_writing("a")
    with (mounted.disk / "store/refs.sqlite").open("rb") as before:
        for name in "elm", "oak", "ash":
            mounted.host(name).crash_while_writing(name)
        assert os.path.samestat(os.fstat(before.fileno()), os.stat(before.name))
    assert mounted.host("elm")("add('b'), ids()") == "(1, ['a', 'ash', 'b', 'elm', 'oak'])"


def test_a_writers_death_still_shows_after_the_first_to_see_it_was_killed(mounted):
    mounted.founder("ash").crash_while_writing("a")
    elm = mounted.host("elm")
    die = "lambda *a, real=host_lock.Witnesses.has_ended: real(*a) and os.kill(os.getpid(), 9)"
    elm(f"setattr(host_lock.Witnesses, 'has_ended', {die}), add('never')")
    assert elm.process.wait() == -signal.SIGKILL
    assert mounted.host("oak")("add('b', timeout=2), ids()") == "(1, ['a', 'b'])"


def test_a_host_that_cannot_replace_the_files_of_its_earlier_boot_names_the_cure(lab):
    lab.go_down(lab.founder("ash"), "a")
    again = lab.host("ash", boot="2")
    refuse = "lambda *_: (_ for _ in ()).throw(PermissionError('sticky'))"
    again(f"{SEES_NO_LOCKS}, setattr(host_lock.Path, 'replace', {refuse})")
    refusal = again("add('never', timeout=0)")
    assert refusal.endswith("writer/displaced")
    assert not (lab.disk / "store/refs.sqlite.new").exists()
    shutil.rmtree(refusal.rpartition("delete ")[2])
    assert lab.host("ash", boot="2")("add('b', timeout=0), ids()") == "(1, ['a', 'b'])"


def test_witnesses_do_not_pile_up(lab):
    ash = lab.founder("ash")
    ash("[(add(str(n)), sqlite._disconnect_all()) for n in range(20)]")
    assert len(list(lab.disk.glob("store/writer/witnesses/*"))) < 10


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="from another host, killed looks like paused")
def test_a_killed_writer_keeps_no_host_waiting_on_a_file_system_that_hides_no_open_files(tmp_path):
    with Lab(tmp_path, "pretended") as lab:
        lab.founder("ash").crash_while_writing("a")
        assert lab.host("elm")("add('b', timeout=4)") == "1"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="SQLite has one writer, which cannot be preempted"
)
def test_a_writer_that_is_paused_in_a_commit_does_not_keep_others_waiting(tmp_path):
    with Lab(tmp_path, "local") as lab:
        ash = lab.founder("ash")
        pause = "lambda *_: (print(flush=True), os.kill(os.getpid(), 19), time.sleep(600))"
        ash(f"setattr(sqlite_commits, 'commit_all', {pause}), add('a')")
        assert lab.host("ash")("add('b', timeout=0)") == "1"


def test_a_folder_that_was_closed_moved_or_copied_opens_elsewhere(lab):
    ash = lab.founder("ash")
    ash("add('a')")
    ash.exit()
    (lab.disk / "store").rename(lab.disk / "moved")
    elm = lab.host("elm", store="moved")
    assert elm("add('b', timeout=0)") == "1"
    elm.crash_while_writing("c")
    shutil.copytree(lab.disk / "moved", lab.disk / "copy")
    assert lab.host("oak", store="copy")("add('d'), ids()") == "(1, ['a', 'b', 'c', 'd'])"


def test_a_forked_worker_gives_up_the_lock_as_it_ends(lab):
    ash = lab.founder("ash")
    worker = "__import__('multiprocessing').get_context('fork').Process(target=add, args=['a'])"
    assert ash(f"[(each.start(), each.join(), each.exitcode)[2] for each in [{worker}]]") == "[0]"
    assert lab.host("elm")("add('b', timeout=0), ids()") == "(1, ['a', 'b'])"


def test_a_disk_that_is_moved_to_another_host_after_a_crash_opens_at_once(tmp_path):
    with Lab(tmp_path, "local") as lab:
        lab.founder("ash").crash_while_writing("a")
        assert lab.host("elm")("add('b', timeout=0), ids()") == "(1, ['a', 'b'])"


@pytest.mark.parametrize("kind", ["local", "pretended"])
@pytest.mark.parametrize("ending", ["running", "closed", "crashed"])
def test_a_reader_needs_no_right_to_write(tmp_path, kind, ending):
    with Lab(tmp_path, kind) as lab:
        writer = lab.founder("ash")
        writer(
            "add('a'), store().branch('main').attach('p', {'id': ['a'], 'k': [7]}), store().pin('main', 'run')"
        )
        if ending == "closed":
            writer.exit()
        elif ending == "crashed":
            writer.crash_while_writing("a")
        lab.callback(subprocess.run, ["chmod", "-R", "u+w", lab.disk], check=True)
        subprocess.run(["chmod", "-R", "a-w", lab.disk], check=False)
        reader = lab.host("ash", prefix=NO_RIGHTS)
        assert reader("os.access(folder, os.W_OK)") == "False"
        assert reader("store().snapshot('run').get(['a'])['p/k'].to_pylist(), ids()") == "([7], ['a'])"
        assert reader("store().check().missing") == "0"
        assert reader("add('b')").startswith("Unauthorized: this process has no right to write")
        assert reader("store().gc()").startswith("Unauthorized")


def test_the_index_of_a_local_folder_stays_in_it(tmp_path):
    hedgerow.connect(tmp_path).create_branch("main")
    assert hedgerow.storage.mounts.working_folder(tmp_path) == tmp_path


@pytest.mark.parametrize("name_seconds", [0, 600])
def test_a_killed_writers_host_writes_again_after_another_host_has_closed_the_refs(mounted, name_seconds):
    mounted.mount_options += f",entry_timeout={name_seconds}"
    ash = mounted.founder("ash")
    ash("setattr(sqlite, 'IDLE_SECONDS', 600)")
    ash.crash_while_writing("a")
    elm = mounted.host("elm")
    assert elm("add('b')") == "1"
    elm.exit()
    assert mounted.host("ash")("add('c', timeout=3), ids()") == "(1, ['a', 'b', 'c'])"


@pytest.mark.parametrize("option", ["", ",kernel_cache"])
@pytest.mark.parametrize("then", ["reads", "writes"])
def test_a_host_that_has_cached_the_refs_misses_no_write_of_another(mounted, option, then):
    mounted.mount_options += option
    ash, elm = mounted.founder("ash"), mounted.host("elm")
    ash("add('a'), sqlite._disconnect_all()")
    refs = mounted.root / "ash1/mount/store/refs.sqlite"
    cached = refs.read_bytes()
    if elm("add('b'), sqlite._disconnect_all()") != "(1, None)":
        pytest.fail("the other host's write was not acknowledged")
    if option and refs.read_bytes() != cached:
        pytest.skip("the kernel has dropped the pages by itself")
    if then == "reads":
        assert ash("ids()") == "['a', 'b']"
    else:
        added = ash("add('c')")
        ash.exit()
        assert (added, mounted.host("oak")("ids()")) == ("1", "['a', 'b', 'c']")


@contextlib.contextmanager
def mapped(path):
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as pages:
        yield pages[:]


@contextlib.contextmanager
def sent(path):
    """To a receiver that has yet to read it."""
    sender, receiver = socket.socketpair()
    with sender, receiver:
        with path.open("rb") as file:
            sender.sendfile(file, count=min(path.stat().st_size, 1 << 16))
        yield path.read_bytes()


def hold_old_pages(lab, hold, first="None"):
    """Leaves ash with a copy of the refs, and pages of them, from before another host's write."""
    lab.mount_options += ",kernel_cache"
    ash, elm = lab.founder("ash"), lab.host("elm")
    ash(first)
    assert ash("add('a'), sqlite._disconnect_all(), ids()") == "(1, None, ['a'])"
    refs = lab.root / "ash1/mount/store/refs.sqlite"
    lab.holding = lab.enter_context(contextlib.ExitStack())
    cached = lab.holding.enter_context(hold(refs))
    assert elm("add('b'), sqlite._disconnect_all()") == "(1, None)"
    if refs.read_bytes() != cached:
        pytest.skip("the kernel has dropped the pages by itself")
    return ash


@pytest.mark.parametrize("hold", [mapped, sent])
@pytest.mark.parametrize("then", ["reads", "writes"])
def test_nor_does_one_where_another_program_holds_those_pages(mounted, hold, then):
    ash = hold_old_pages(mounted, hold)
    if then == "reads":
        assert ash("ids()") == "['a', 'b']"
    else:
        refs = mounted.disk / "store/refs.sqlite"
        before = refs.stat().st_mtime_ns, refs.read_bytes()
        assert "has old pages" in ash("add('c', timeout=0)")
        assert (refs.stat().st_mtime_ns, refs.read_bytes()) == before
        mounted.holding.close()
        added = ash("add('c')")
        ash.exit()
        assert (added, mounted.host("oak")("ids()")) == ("1", "['a', 'b', 'c']")


def test_nor_does_one_whose_file_times_show_no_change(mounted):
    ash = hold_old_pages(mounted, mapped, "setattr(hedgerow.storage.sqlite_copy, '_stamp', lambda path: ())")
    assert ash("ids()") == "['a', 'b']"


def test_a_reader_with_no_room_for_a_copy_does_not_answer_from_old_pages(mounted):
    ash = hold_old_pages(mounted, mapped)
    ash("setattr(hedgerow.storage.sqlite_copy.tempfile, 'TemporaryDirectory', lambda prefix: os.stat(''))")
    assert "has old pages" in ash("store(0).snapshot('main')")


def read_through(old):
    for file in old:
        Path(file.name).open("rb").close()  # On most mounts this drops even the mapped pages.
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        with contextlib.suppress(OSError):
            while os.read(file.fileno(), 4096):
                pass


def read_late(lab, ash, old, *rows):
    """Ash writes, and in the middle of its turn a program there reads files that it opened long before."""
    ash("setattr(sqlite, 'IDLE_SECONDS', 600)")
    if (added := ash(f"add(*{rows})")) != str(len(rows)):
        pytest.fail(added)
    read_through(old)
    ash("add('last'), sqlite._disconnect_all()")
    return lab.host("oak")("ids()")


def open_in_elms_turn(lab, *names):
    elm, ash = lab.founder("elm"), lab.host("ash")
    elm("sqlite._disconnect_all(), setattr(sqlite, 'IDLE_SECONDS', 600), add(*'abcdefgh')")
    old = [lab.enter_context((lab.root / "ash1/mount/store" / name).open("rb")) for name in names]
    elm("sqlite._disconnect_all()")
    return elm, ash, old


@pytest.mark.parametrize("option", ["", ",kernel_cache"])
@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize("name", ["refs.sqlite-wal", "refs.sqlite-shm"])
def test_a_late_read_of_a_file_that_another_host_deleted_harms_no_new_one(mounted, name, is_killed, option):
    mounted.mount_options += option
    elm, ash, old = open_in_elms_turn(mounted, name)
    elm.crash_while_writing("i") if is_killed else elm("add('i'), sqlite._disconnect_all()")
    assert read_late(mounted, ash, old, "j", "k") == str([*"abcdefghijk", "last"])


def test_a_killed_writers_wal_is_recovered_with_no_room_to_empty_it(mounted):
    elm, ash, _ = open_in_elms_turn(mounted)
    elm.crash_while_writing("i")
    assert ash("leave_no_room()") == "None"
    assert read_late(mounted, ash, [], "j") == str([*"abcdefghij", "last"])


def test_so_it_is_with_room_for_a_copy_but_not_for_its_growth(mounted):
    elm, ash, _ = open_in_elms_turn(mounted)
    elm.crash_while_writing("i")
    full = "(db := __import__('sqlite3').connect(':memory:'), db.execute('PRAGMA max_page_count = 1'))[0]"
    fill = f"lambda *_: {full}.execute('CREATE TABLE t (c)')"
    assert ash(f"setattr(hedgerow.storage.sqlite_turns, 'closing', {fill})") == "None"
    assert read_late(mounted, ash, [], "j") == str([*"abcdefghij", "last"])


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a turn starts by deleting files by their paths"
)
def test_a_writer_that_is_paused_as_its_turn_starts_harms_nothing_if_the_turn_is_deleted(mounted):
    close = "lambda db, real=sqlite.Database.close, **_: real(db, may_checkpoint=False)"
    leaves_a_wal = f"setattr(sqlite.Database, 'close', {close}), sqlite._disconnect_all()"
    ash, _ = pause_before(
        mounted, "hedgerow.storage.sqlite_turns._write", f"{leaves_a_wal}, add('late', timeout=2)"
    )
    shutil.rmtree(mounted.disk / "store/writer/lock")
    if (added := (elm := mounted.host("elm"))("add('b', 'c', timeout=20)")) != "2":
        pytest.fail(added)
    elm.exit()
    wake(ash)
    ash.exit()
    assert mounted.host("oak")("{'b', 'c'} <= set(ids())") == "True"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a file is made before it is given its rights")
def test_a_kill_as_a_turn_starts_leaves_no_file_that_the_group_cannot_write(tmp_path):
    with Lab(tmp_path, "pretended") as lab:
        ash = lab.founder("ash")
        ash("add('a'), sqlite._disconnect_all(), os.umask(0o022), os.chmod(folder + '/refs.sqlite', 0o664)")
        die = "lambda *_: os.kill(os.getpid(), 9)"
        ash(f"setattr(hedgerow.storage.sqlite_turns, 'rights', type('', (), {{'match': {die}}})), add('b')")
        if ash.process.wait() != -signal.SIGKILL:
            pytest.fail("it was not killed")
        assert all(file.stat().st_mode & 0o020 for file in lab.disk.glob("store/refs.sqlite*"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the new WAL shares the old one's cache")
def test_nor_does_a_late_read_harm_a_wal_that_there_was_no_room_to_empty(mounted):
    elm, ash, old = open_in_elms_turn(mounted, "refs.sqlite-wal")
    elm.crash_while_writing("i")
    ash("leave_no_room()")
    assert read_late(mounted, ash, old, "j", "k") == str([*"abcdefghijk", "last"])


@pytest.mark.parametrize("option", ["", ",ro"])
def test_a_host_that_remembers_an_absent_wal_reads_beside_a_writer(mounted, option):
    elm = mounted.founder("elm")
    elm("add('a'), sqlite._disconnect_all(), setattr(sqlite, 'IDLE_SECONDS', 600)")
    mounted.mount_options += ",negative_timeout=600" + option
    ash = mounted.host("ash")
    assert ash("ids()") == "['a']"
    assert elm("add('b')") == "1"
    assert ash("store(0).snapshot('main').scan(['id']).read_all().num_rows") == "2"
