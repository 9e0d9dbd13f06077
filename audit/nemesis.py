"""python -m audit.nemesis DIR: runs the audit on a local cluster, in a network namespace of its own, under faults."""

import argparse
import contextlib
import ctypes
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

import hedgerow

from . import load
from .__main__ import report
from .client import command

CLONE_NEWNET = 0x40000000
RECOVERY = 180  # seconds in which a cluster must be whole again, with no operator
# libfaketime shifts the deadlines of monotonic sleeps too, which breaks time.sleep. This is loaded ahead of it.
TRUE_SLEEP = """
#include <errno.h>
#include <sys/syscall.h>
long syscall(long, ...);
int clock_nanosleep(int clock, int flags, const void *until, void *left) {
    return syscall(SYS_clock_nanosleep, clock, flags, until, left) ? errno : 0;
}
"""


def shell(*line, **options):
    subprocess.run(list(map(str, line)), check=True, text=True, **options)


def replace(folder, source=None):
    shutil.rmtree(folder, ignore_errors=True)
    if source:
        shell("cp", "-a", source, folder)


class Node:
    """Each runs under a group id of its own, by which the firewall tells whose packet it sees."""

    def __init__(self, folder, number, entry):
        self.folder, self.name, self.data = folder, entry["name"], Path(entry["data"])
        self.group, port = 47000 + number, int(entry["url"].rpartition(":")[2])
        self.ports, self.inner_ports = f"{port}-{port + 7}", f"{port + 1}-{port + 7}"
        self.clock, self.old = folder / f"{self.name}.clock", folder / f"{self.name}.old"
        self.set_clock(0)

    def set_clock(self, offset):
        self.clock.with_suffix(".next").write_text(f"{offset:+d}\n")
        self.clock.with_suffix(".next").replace(self.clock)

    def start(self):
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        faked = {
            "LD_PRELOAD": f"{self.folder / 'sleep.so'}:{library}",
            "FAKETIME_TIMESTAMP_FILE": str(self.clock),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "NO_FAKE_STAT": "1",
        }
        line = [sys.executable, "-m", "hedgerow", "node", self.folder / "cluster.toml", self.name]
        with (self.folder / f"{self.name}.log").open("a") as log:
            env = os.environ | (faked if self.skewable else {})
            options = {"stdout": log, "stderr": log, "start_new_session": True, "group": self.group}
            self.process = subprocess.Popen(line, env=env, **options)

    def pids(self):
        found = []
        for path in Path("/proc").glob("[0-9]*/stat"):
            with contextlib.suppress(OSError):
                state, _, group = path.read_text().rpartition(")")[2].split()[:3]
                found += [int(path.parent.name)] * (int(group) == self.process.pid and state != "Z")
        return found

    def signal(self, number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, number)

    def kill(self):
        self.signal(signal.SIGKILL)
        while self.pids():
            time.sleep(0.02)
        self.process.wait()


class Nemesis:
    """Each fault is a generator that does the harm, yields, and then ends it."""

    def __init__(self, folder, size):
        self.folder, self.counts, self.problems, self.rules = folder, Counter(), [], []
        for place, nodes in ((folder / "foreign", 3), (folder, size)):
            command("cluster", "up", place, "--nodes", nodes, "--cores", 1, check=True)
            facts = json.loads((place / "cluster.json").read_text())
            self.store = hedgerow.connect(facts["url"], token=facts["token"], timeout=4)
            self.store.create_branch("main").import_rows({"id": [str(place)]})
            command("cluster", "down", place, check=True)
        self.url, os.environ["HEDGEROW_TOKEN"] = facts["url"], facts["token"]
        self.nodes = [Node(folder, number, entry) for number, entry in enumerate(facts["nodes"])]
        shell("cc", "-shared", "-fPIC", "-xc", "-", "-o", folder / "sleep.so", input=TRUE_SLEEP)
        self.minority = size // 2
        self.skewed = random.sample(self.nodes, self.minority)
        self.behind, self.damaged = (
            set(),
            set(),
        )  # damage can lie unread, so it counts until the disk is emptied
        self.damaged_copies, self.leader = set(), None
        for node in self.nodes:
            node.skewable = node in self.skewed
            node.start()

    def whole(self):
        with contextlib.suppress(hedgerow.Unavailable):
            nodes = self.store.status()["nodes"]
            self.leader = next(
                (n for n, s in zip(self.nodes, nodes, strict=True) if s.get("refs_leading")), None
            )
            return all(s["up"] and s["whole"] and s["refs_serving"] and not s["indexing"] for s in nodes)

    def await_whole(self):
        deadline = time.monotonic() + RECOVERY
        while not self.whole():
            if time.monotonic() > deadline:
                raise TimeoutError(f"not whole after {RECOVERY} s: {self.store.status()}")
            time.sleep(0.2)
        self.behind.clear()

    def firewall(self, rules):
        def install():
            chain = "chain out { type filter hook output priority 0;\n" + "".join(
                f"{r} drop\n" for r in self.rules
            )
            shell(
                "nft",
                "-f",
                "-",
                input=f"table ip audit\ndelete table ip audit\ntable ip audit {{ {chain} }}\n}}\n",
            )

        self.rules += rules
        install()
        yield
        for rule in rules:
            self.rules.remove(rule)
        install()

    def cut_from_all(self, node):
        return self.firewall([f"meta skgid {node.group}", f"tcp dport {node.ports}"])

    def cut_from_peers(self, node):
        return self.firewall(
            [rule for other in self.nodes if other is not node for rule in self.link(node, other)]
        )

    def link(self, one, other):
        return [f"meta skgid {a.group} tcp dport {b.ports}" for a, b in ((one, other), (other, one))]

    def cut_one_link(self, node):
        return self.firewall(self.link(node, random.choice([n for n in self.nodes if n is not node])))

    def cut_inbound(self, node):
        return self.firewall([f"meta skgid != {node.group} tcp dport {node.inner_ports}"])

    def lost_replies(self, node):
        return self.firewall([f"tcp sport {node.ports} tcp flags & psh == psh"])

    def lossy_link(self, node):
        loss = f"numgen random mod 100 < {random.choice([5, 20, 40])}"
        return self.firewall([f"meta skgid {node.group} {loss}", f"tcp dport {node.ports} {loss}"])

    def kill(self, node):
        node.kill()
        if random.random() < 0.3 and node.data.exists():
            replace(node.old, node.data)
            self.damaged_copies = self.damaged_copies - {node} | self.damaged & {node}
        yield
        node.start()

    def pause(self, node):
        node.signal(signal.SIGSTOP)
        yield
        node.signal(signal.SIGCONT)

    def one_process(self, node, harm):
        victims = [pid for pid in node.pids() if pid != node.process.pid]
        pid = victims and random.choice(victims)
        for number in (harm, signal.SIGCONT):
            if pid in node.pids():
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)
            yield

    def kill_one_process(self, node):
        return self.one_process(node, signal.SIGKILL)

    def pause_one_process(self, node):
        return self.one_process(node, signal.SIGSTOP)

    def slow(self, node):
        def stutter():
            while not ended.wait(0.03):
                node.signal(signal.SIGSTOP)
                time.sleep(random.uniform(0.05, 0.5))
                node.signal(signal.SIGCONT)

        ended, thread = threading.Event(), threading.Thread(target=stutter)
        thread.start()
        yield
        ended.set()
        thread.join()

    def wrong_clock(self, node):
        node.set_clock(
            random.choice([-1, 1]) * random.choice([5, 600, 86400])
        )  # it stays wrong until the next
        yield

    def swap(self, node, folder, source=None):
        node.kill()
        replace(folder, source)
        yield
        node.start()

    def empty_disk(self, node):
        self.damaged.discard(node)
        return self.swap(node, node.data)

    def old_disk(self, node):
        self.damaged |= self.damaged_copies & {node}
        return self.swap(node, node.data, node.old)

    def old_journal(self, node):
        return self.swap(node, node.data / "journal", node.old / "journal")

    def foreign_journal(self, node):
        return self.swap(node, node.data / "journal", self.folder / "foreign/node1/journal")

    def foreign_index(self, node):
        return self.swap(node, node.data / "index", self.folder / "foreign/node1/index")

    def foreign_disk(self, node):
        node.kill()
        aside = node.data.rename(self.folder / f"{node.name}.aside")
        replace(node.data, self.folder / "foreign/node1")
        node.start()
        yield
        node.kill()
        replace(node.data)
        aside.rename(node.data)
        node.start()

    def damage(self, node, part):
        self.damaged.add(node)
        if stopped := random.random() < 0.6:
            node.kill()
        files = [Path(top, name) for top, _, names in os.walk(node.data / part) for name in names]
        for path in random.sample(files, min(len(files), random.randint(1, 6))):
            with contextlib.suppress(OSError), path.open("r+b") as file:
                data, dice = file.read(1 << 24).rstrip(b"\0"), random.random()
                if dice < 0.2 or not data:
                    path.unlink()
                elif dice < 0.4:
                    file.truncate(random.randrange(len(data)))
                else:
                    for at in random.choices(range(len(data)), k=random.choice([1, 30])):
                        os.pwrite(file.fileno(), bytes([data[at] ^ 1 << random.randrange(8)]), at)
        yield
        if stopped:
            node.start()

    def damaged_journal(self, node):
        return self.damage(node, "journal")

    def damaged_objects(self, node):
        return self.damage(node, "objects")

    def damaged_index(self, node):
        return self.damage(node, "index")

    def damaged_notes(self, node):
        return self.damage(node, random.choice(["arbiter", "repair"]))

    def choose(self, node):
        kinds = ["kill", "pause", "cut_from_peers"] * 2 + ["kill_one_process", "pause_one_process", "slow"]
        kinds += ["cut_from_all", "cut_one_link", "cut_inbound", "lost_replies", "lossy_link"]
        kinds += ["wrong_clock"] * 5 * node.skewable
        disks = ["empty_disk"] * (6 if node in self.damaged else 2) + ["old_disk"] * 2 * node.old.exists()
        if (node.data / "journal").exists():
            disks += ["foreign_journal", "foreign_index", "foreign_disk"]
            disks += ["damaged_journal", "damaged_objects", "damaged_index", "damaged_notes"]
            disks += ["old_journal"] * (node.old / "journal").exists()
        if len(self.behind | self.damaged | {node}) <= self.minority and random.random() < 0.55:
            self.behind.add(node)
            return random.choice(disks)
        return random.choice(kinds)

    def note(self, kind, nodes):
        self.counts[kind] += 1
        with (self.folder / "faults.log").open("a") as log:
            print(
                f"{time.monotonic():.2f} {time.time():.2f} {kind}", *(node.name for node in nodes), file=log
            )

    def round(self):
        """Harms up to a minority, or at times more, though only a minority ever has bad disks."""
        dice = random.random()
        victims = random.sample(self.nodes, random.randint(1, self.minority) + (dice < 0.15))
        if self.leader and self.leader not in victims and random.random() < 0.35:
            victims[0] = self.leader
        faults = []
        if dice > 0.96:
            self.note("kill_all", self.nodes)
            for node in self.nodes:
                node.signal(signal.SIGKILL)
            faults = [self.kill(node) for node in self.nodes if node not in victims]
            for fault in faults:
                next(fault)
        for node in victims:
            kind = self.choose(node)
            if dice > 0.96 and kind not in ("empty_disk", "old_disk", "old_journal", "foreign_journal"):
                kind = "kill"
            self.note(kind, [node])
            faults.append(getattr(self, kind)(node))
            next(faults[-1])
        time.sleep(random.choice([0.1, 0.5, 1, 1.5, 2.5, 4]) if random.random() < 0.98 else 12)
        for fault in faults:
            next(fault, None)
        time.sleep(random.uniform(0, 1))
        if random.random() < 0.4:
            self.await_whole()

    def run(self, seconds):
        deadline = time.monotonic() + seconds
        try:
            while time.monotonic() < deadline:
                self.round()
            self.await_whole()
        except Exception as error:
            self.problems.append(repr(error))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--pace", type=float, default=1)
    args = parser.parse_args()
    if ctypes.CDLL(None).unshare(CLONE_NEWNET):
        sys.exit("Making a network namespace needs root.")
    shell("ip", "link", "set", "lo", "up")
    folder = args.folder.resolve()
    folder.mkdir(parents=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    nemesis = Nemesis(folder, args.nodes)
    try:
        nemesis.await_whole()
        clients = load.work(
            nemesis.url, folder, args.seconds, 2, args.pace, lambda: nemesis.run(args.seconds)
        )
        if not nemesis.problems:
            load.conclude(clients)
    finally:
        for node in nemesis.nodes:
            node.kill()
    print(*nemesis.problems)
    return bool(report(folder, faults=nemesis.counts, problems=nemesis.problems) or nemesis.problems)


if __name__ == "__main__":
    sys.exit(main())
