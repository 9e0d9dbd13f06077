"""A folder that several hosts use, and readers with no right to write.

Each host is a process that is told its name and boot. With `bindfs` on the PATH and the right to mount, the tests run
again through a mount for each host. Those share no locks, pages or file sizes, just as two clients of NFS may not.
"""

import asyncio
import contextlib
import mmap
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path

import pytest

import hedgerow
from hedgerow.storage.folder_refs.sqlite import SqliteRefs

HOST = """
import asyncio, errno, os, signal, sys, threading
import hedgerow
from hedgerow.storage import mounts
from hedgerow.storage.folder_refs import sqlite, sqlite_commits, turns
folder, name, boot, kind = sys.argv[1:]
turns._boot = lambda: name + boot
if kind == "pretended":
    mounts._LOCAL_TYPES = set()

def store(timeout=60):
    return hedgerow.connect(folder, timeout=timeout)

def add(*ids, timeout=60):
    return sum(store(timeout).branch("main").import_rows({"id": [each]}).added for each in ids)

def ids():
    return sorted(store().snapshot("main").scan(["id"]).read_all()["id"].to_pylist())

def stop():
    print("paused", flush=True)
    signal.pthread_kill(threading.get_ident(), signal.SIGSTOP)

steps_left = -1

def pause_at(count):
    global steps_left
    steps_left = count

def counted(real):
    def step(*arguments, **options):
        pause_at(steps_left - 1)
        if steps_left == -1:
            stop()
        return real(*arguments, **options)
    return step

def use_refs_alone(subfolder=""):
    global refs
    if "refs" not in globals():
        for each in "rename", "replace", "unlink", "rmdir", "mkdir", "listdir", "fsync", "fdatasync":
            setattr(os, each, counted(getattr(os, each)))
        sqlite.sqlite3.connect = counted(sqlite.sqlite3.connect)
        sqlite_commits.commit_all = counted(sqlite_commits.commit_all)
    turns.TURN_SECONDS = 0
    refs = sqlite.SqliteRefs(mounts.Path(folder, subfolder, "refs.sqlite"))

def put(key):
    return bool(asyncio.run(refs.commit({}, {key: b""})))

def keys():
    return [key for key, _ in asyncio.run(refs.scan("", "~", 100_000))]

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
            [*prefix, sys.executable, "-X", "faulthandler", "-c", HOST, folder, name, boot, self.kind],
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


def test_a_busy_host_does_not_starve_another(lab):
    ash, elm = lab.founder("ash"), lab.host("elm")
    ash("print(add('a'), flush=True), [add(str(i)) for i in range(10**6)]")
    assert elm("add(*'bcdef')") == "5"


def test_a_reader_on_another_host_sees_each_acknowledged_write_and_takes_no_turn(lab):
    ash, elm = lab.founder("ash"), lab.host("elm")
    before = batons(lab)
    for rows in range(1, 13):
        assert ash(f"add('row{rows}')") == "1"
        if rows % 6 == 0:  # The WAL goes.
            ash("sqlite._disconnect_all()")
        assert elm(f"len(ids()), len(store().snapshot('main').get(['row{rows}']))") == f"({rows}, 1)"
    assert batons(lab) == before


def batons(lab):
    return [path.name for path in lab.disk.glob("store/refs.turns/*.*")]


def main_file(lab, through=None):
    (baton,) = batons(lab)
    store = lab.root / f"{through}1/mount/store" if through else lab.disk / "store"
    return store / "refs.turns" / baton.split(".")[-1] / "refs.sqlite"


def test_after_a_kill_any_host_boot_or_mount_goes_on_at_once(lab):
    lab.founder("ash").crash_while_writing("a")
    heirs = [("elm", "1", None), ("ash", "1", None), ("ash", "1", "mounted again"), ("ash", "2", None)]
    for number, (name, boot, mount) in enumerate(heirs):
        heir = lab.host(name, boot, mount=mount)
        assert heir(f"add('b{number}', timeout=0)") == "1"
        heir.crash_while_writing()
    assert lab.host("oak")("ids(), store().check().missing") == "(['a', 'b0', 'b1', 'b2', 'b3'], 0)"


def test_a_host_that_writes_again_needs_no_new_copy(lab):
    lab.founder("ash").crash_while_writing("a")
    before = batons(lab)
    assert lab.host("ash")("add('b'), ids()") == "(1, ['a', 'b'])"
    assert batons(lab) == before


def wake(host):
    os.waitpid(host.process.pid, os.WUNTRACED)
    host.process.send_signal(signal.SIGCONT)
    return host.process.stdout.readline().strip()


LOST = "Unavailable: another host took the turn"


def bare_hosts(lab, *names):
    """They `put` keys, take a turn at once, and can pause at any call to the disk or to SQLite."""
    (lab.disk / "store").mkdir()
    hosts = [lab.host(name) for name in names]
    for host in hosts:
        host("use_refs_alone()")
    return hosts


@pytest.mark.parametrize("start", ["nothing", "a local disk", "its own turn", "another's turn"])
def test_a_writer_harms_nothing_wherever_it_is_paused_while_others_take_turns(lab, start):
    hosts = ash, elm, oak = bare_hosts(lab, "ash", "elm", "oak")
    for step in count():
        (folder := lab.disk / f"store/{step}").mkdir()
        for host in hosts:
            host(f"use_refs_alone('{step}')")
        acknowledged = set() if start == "nothing" else {"first"}
        if start == "a local disk":
            asyncio.run((local := SqliteRefs(folder / "refs.sqlite")).commit({}, {"first": b""}))
            local.disconnect()
        elif acknowledged:
            assert (ash if start == "its own turn" else elm)("put('first')") == "True"
        if ash(f"(pause_at({step}), put('late'), refs.disconnect())[1]") != "paused":
            break
        assert [elm("put('b')"), oak("put('c')"), elm("put('d')")] == ["True"] * 3
        seen, answer = eval(oak("keys()")), wake(ash)
        assert {*acknowledged, *"bcd"} <= set(seen)
        assert answer == "True" or answer.startswith(LOST)
        ash("refs.disconnect()")
        expected = sorted({*seen, "late"} if answer == "True" else seen)
        assert [host("keys()") for host in hosts] == [str(expected)] * 3
    assert step > 3


@pytest.mark.parametrize("seed", range(2))
def test_nothing_that_was_acknowledged_or_read_is_lost_under_random_pauses(lab, seed):
    chance, hosts = random.Random(seed), bare_hosts(lab, "ash", "elm", "oak", "fir")
    for host in hosts:
        host("setattr(sqlite, 'WAIT_SECONDS', 600)")
    paused, known = {}, set()
    for step in range(200):
        if (host := chance.choice(hosts)) in paused:
            (key, before), answer = paused.pop(host), wake(host)
        else:
            key, before = f"{step:03}" if chance.random() < 0.7 else None, set(known)
            call = f"put('{key}')" if key else "keys()"
            answer = host(f"(pause_at({chance.randrange(40)}), {call})[1]")
        if answer == "paused":
            paused[host] = key, before
        elif not key:
            assert before <= set(eval(answer))
            known.update(eval(answer))
        elif answer == "True":
            known.add(key)
        else:
            assert answer.startswith(LOST)
    for host in paused:
        wake(host)
    assert len(known) > 20
    assert known <= set(eval(lab.host("yew")("use_refs_alone() or keys()")))


@pytest.mark.parametrize("step", ["sqlite_commits.commit_all", "sqlite.Database._publish"])
def test_an_import_that_lost_its_turn_in_a_commit_lands_once(lab, step):
    ash, elm = lab.founder("ash"), lab.host("elm")
    owner, name = step.rsplit(".", 1)
    pausing = f"lambda *a, real={step}: (setattr({owner}, '{name}', real), stop(), real(*a))[-1]"
    assert ash(f"setattr({owner}, '{name}', {pausing}), add('late')") == "paused"
    assert elm("add('b', 'c')") == "2"
    assert wake(ash) == "(None, 1)"
    assert elm("ids(), store().check().missing") == "(['b', 'c', 'late'], 0)"


def test_a_host_with_no_room_for_its_copy_leaves_the_turn_where_it_was(lab):
    ash, elm = lab.founder("ash"), lab.host("elm")
    before = main_file(lab)
    elm("setattr(sqlite, '_save', lambda *_, like: (_ for _ in ()).throw(OSError(errno.ENOSPC, 'no room')))")
    assert "no room" in elm("add('never', timeout=0)")
    assert (ash("add('a')"), elm("ids()"), main_file(lab)) == ("1", "['a']", before)


def test_a_reader_finishes_a_change_of_host_that_a_kill_cut_short(lab):
    lab.founder("ash").crash_while_writing("a")
    elm = lab.host("elm")
    elm("setattr(sqlite, '_save', lambda *_, like: os.kill(os.getpid(), 9)), add('never')")
    assert elm.process.wait() == -signal.SIGKILL
    assert lab.host("oak")("ids()") == "['a']"


def test_old_generations_do_not_pile_up(lab):
    hosts = bare_hosts(lab, "ash", "elm")
    for number in range(20):
        assert hosts[number % 2](f"put('{number}')") == "True"
    assert len(list(lab.disk.glob("store/refs.turns/*"))) <= 4
    assert list(lab.disk.glob("store/refs.turns/*/refs.sqlite")) == [main_file(lab)]


def test_a_folder_without_its_generations_is_refused(lab):
    lab.founder("ash").exit()
    shutil.rmtree(lab.disk / "store/refs.turns")
    assert "refs.turns is missing" in lab.host("elm")("ids()")
    with pytest.raises(hedgerow.WrongStore, match="turns is missing"):
        hedgerow.connect(lab.disk / "store").create_branch("b")


def test_a_mirror_that_deletes_nothing_opens_at_its_newest_turn(lab):
    for name in "ash", "elm", "oak":
        (host := lab.host(name))(f"store().create_branch('main', exist_ok=True), add('{name}')")
        host.exit()
        shutil.copytree(lab.disk / "store", lab.disk / "mirror", dirs_exist_ok=True)
    assert lab.host("fir", store="mirror")("add('fir'), ids()") == "(1, ['ash', 'elm', 'fir', 'oak'])"


@pytest.mark.parametrize("kind", ["local", "pretended"])
def test_the_turn_and_the_wal_that_060_left_are_taken_over_and_it_is_shut_out(tmp_path, kind):
    with Lab(tmp_path, "local") as lab:
        lab.founder("ash").crash_while_writing("a")
        assert (lab.disk / "store/refs.sqlite-wal").stat().st_size
        (holder := lab.disk / "store/writer/lock/its-view/its-holder").parent.mkdir(parents=True)
        holder.touch()
        lab.kind = kind
        assert lab.host("elm")("add('b', timeout=0), ids()") == "(1, ['a', 'b'])"
        assert holder.parent.parent.is_file()
        assert b"0.7.0" in (lab.disk / "store/refs.sqlite").read_bytes()


def test_the_host_that_has_the_disk_takes_turns_with_its_clients(tmp_path):
    with Lab(tmp_path, "local") as lab:
        server = lab.founder("ash")
        lab.kind = "pretended"
        client = lab.host("elm")
        for host, row in zip([server, client] * 2, "abcd", strict=True):
            assert host(f"add('{row}')") == "1"
        assert server("ids()") == client("ids()") == str([*"abcd"])


@pytest.mark.parametrize("is_open", [False, True])
@pytest.mark.parametrize("first", ["store", "copy"])
@pytest.mark.parametrize("kind", ["local", "pretended"])
def test_a_copy_by_hard_links_and_its_original_go_their_own_ways(tmp_path, kind, first, is_open):
    with Lab(tmp_path, kind) as lab:
        (original := lab.founder("ash"))("add('a')")
        if not is_open:
            original.exit()
            original = lab.host("ash")
        shutil.copytree(lab.disk / "store", lab.disk / "copy", copy_function=os.link)
        hosts = {"store": original, "copy": lab.host("ash", store="copy")}
        for name in sorted(hosts, key=first.__ne__) * 2:
            assert hosts[name](f"add('{name}' + str(len(ids())))") == "1"
        for name, host in hosts.items():
            host.exit()
            again = lab.host("ash", store=name)
            assert again("ids(), store().check().missing") == f"(['a', '{name}1', '{name}2'], 0)"


@pytest.mark.parametrize("kind", ["local", "pretended"])
def test_a_kill_as_the_refs_open_leaves_no_file_that_the_group_cannot_write(tmp_path, kind):
    with Lab(tmp_path, kind) as lab:
        ash = lab.founder("ash")
        ash("sqlite._disconnect_all()")
        (main := main_file(lab) if batons(lab) else lab.disk / "store/refs.sqlite").chmod(0o664)
        die = "lambda *_, **__: os.kill(os.getpid(), 9)"
        ash(f"os.umask(0o022), setattr(sqlite.sqlite3, 'connect', {die}), use_refs_alone(), put('b')")
        assert ash.process.wait() == -signal.SIGKILL
        assert [file.stat().st_mode & 0o777 for file in main.parent.glob("refs.sqlite-*")] == [0o664] * 2


@pytest.fixture
def mounted(tmp_path):
    if not CAN_MOUNT:
        pytest.skip("needs bindfs, and the right to mount")
    with Lab(tmp_path, "mounted") as lab:
        yield lab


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


def test_a_forked_workers_write_reaches_the_next_host(lab):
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
    ash.crash_while_writing("a")
    elm = mounted.host("elm")
    assert elm("add('b')") == "1"
    elm.exit()
    assert mounted.host("ash")("add('c', timeout=3), ids()") == "(1, ['a', 'b', 'c'])"


@contextlib.contextmanager
def cached(path):
    yield path.read_bytes()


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
    """Leaves ash with a copy of elm's refs, and pages of them, from before elm's last write."""
    lab.mount_options += ",kernel_cache"
    elm, ash = lab.founder("elm"), lab.host("ash")
    ash(first)
    assert (elm("add('a'), sqlite._disconnect_all()"), ash("ids()")) == ("(1, None)", "['a']")
    old = lab.enter_context(hold(refs := main_file(lab, through="ash")))
    assert elm("add('b'), sqlite._disconnect_all()") == "(1, None)"
    if refs.read_bytes() != old:
        pytest.skip("the kernel has dropped the pages by itself")
    return ash


@pytest.mark.parametrize("hold", [cached, mapped, sent])
@pytest.mark.parametrize("then", ["reads", "writes"])
def test_a_host_that_has_cached_the_refs_misses_no_write_of_another(mounted, hold, then):
    ash = hold_old_pages(mounted, hold)
    if then == "reads":
        assert ash("ids()") == "['a', 'b']"
    else:
        assert (ash("add('c')"), mounted.host("oak")("ids()")) == ("1", "['a', 'b', 'c']")


def test_nor_does_one_whose_file_times_show_no_change(mounted):
    ash = hold_old_pages(
        mounted, mapped, "setattr(hedgerow.storage.folder_refs.sqlite_copy, '_stamp', lambda path: ())"
    )
    assert ash("ids()") == "['a', 'b']"


def test_a_reader_with_no_room_for_a_copy_does_not_answer_from_old_pages(mounted):
    ash = hold_old_pages(mounted, mapped)
    ash(
        "setattr(hedgerow.storage.folder_refs.sqlite_copy.tempfile, 'TemporaryDirectory', lambda prefix: os.stat(''))"
    )
    assert "has old pages" in ash("store(0).snapshot('main')")


def read_through(old):
    for file in old:
        with contextlib.suppress(FileNotFoundError):
            Path(file.name).open("rb").close()  # On most mounts this drops even the mapped pages.
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        with contextlib.suppress(OSError):
            while os.read(file.fileno(), 4096):
                pass


@pytest.mark.parametrize("option", ["", ",kernel_cache"])
@pytest.mark.parametrize("is_killed", [False, True])
def test_a_slow_copy_of_the_folder_harms_no_later_turn(mounted, is_killed, option):
    mounted.mount_options += option
    elm, ash = mounted.founder("elm"), mounted.host("ash")
    elm("sqlite._disconnect_all(), add(*'abcdefgh')")
    generation = main_file(mounted, through="ash").parent
    old = [mounted.enter_context(file.open("rb")) for file in generation.iterdir()]
    assert len(old) == 3
    elm.crash_while_writing("i") if is_killed else elm("add('i'), sqlite._disconnect_all()")
    assert ash("add('j', 'k')") == "2"
    read_through(old)
    ash("add('last'), sqlite._disconnect_all()")
    assert mounted.host("oak")("ids()") == str([*"abcdefghijk", "last"])


@pytest.mark.parametrize("option", ["", ",ro"])
def test_a_host_that_remembers_an_absent_wal_reads_beside_a_writer(mounted, option):
    elm = mounted.founder("elm")
    elm("add('a'), sqlite._disconnect_all()")
    mounted.mount_options += ",negative_timeout=600" + option
    ash = mounted.host("ash")
    assert ash("ids()") == "['a']"
    assert elm("add('b')") == "1"
    assert ash("store(0).snapshot('main').scan(['id']).read_all().num_rows") == "2"
