"""The pause when all machines lose power, and a minority, with all holders of a share of the index, come back empty.

    python benchmarks/index_recovery.py local DIR [--nodes 13] [--rows 20000000 --rows 200000000]
    python benchmarks/index_recovery.py watch URL PIN

`local` runs a cluster on this machine, which must be Linux, and grows one store through the sizes.
The cluster stays in DIR, with its logs, and another run uses it again.
`watch` is for separate machines. Start it with a pin that `hedgerow bench --load-only` has printed and with
HEDGEROW_TOKEN, and cut the power once it says that it waits. It prints the Unix time at which each kind of call
first worked again.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

import click
import psutil
import pyarrow as pa

import hedgerow
from hedgerow.cluster import local

ROWS = 10_000
PATIENCE_SECONDS = 200
LOADED_SECONDS = 10
"""The cycles run so long before the fault, which leaves nearly the longest tail."""


class Calls:
    """Each checks its answer. The write's rows are half new, and half old ones from all over the store."""

    def __init__(self, url, token, pin):
        self.url, self.token, self.pin, self.run = url, token, pin, os.urandom(4).hex()
        snapshot, shards = (store := self.connect()).snapshot(pin), 50
        with ThreadPoolExecutor(10) as pool:
            firsts = list(pool.map(lambda at: next(iter(snapshot.scan(shard=(at, shards)))), range(shards)))
        self.old = pa.concat_tables([pa.table(it).slice(0, ROWS // 2 // shards) for it in firsts])
        self.ids, self.count = self.old["id"].to_pylist(), snapshot.count()
        store.create_branch(f"{self.run}/trunk", source=pin)
        self.first = first_write(store)

    def connect(self):
        return hedgerow.connect(self.url, token=self.token)

    def branch(self, store):
        store.create_branch(name := f"{self.run}/{os.urandom(4).hex()}", source=self.pin)
        store.delete_branch(name)

    def resubmit(self, store):
        assert first_write(store) == self.first

    def scan(self, store):
        assert next(iter(store.snapshot(self.pin).scan(["id"])))["id"][0].as_py() == self.ids[0]

    def look_up(self, store):
        assert store.snapshot(self.pin).get(self.ids[::10], ["id"])["id"].to_pylist() == self.ids[::10]

    def cycle(self, store):
        branch = store.create_branch(name := f"{self.run}/{os.urandom(4).hex()}", source=f"{self.run}/trunk")
        new = pa.array([f"{name}-{it}" for it in range(len(self.old))], self.old["id"].type)
        rows = pa.concat_tables([self.old, self.old.set_column(self.old.column_names.index("id"), "id", new)])
        assert branch.import_rows(rows).added == len(new)
        assert store.merge(name, into=f"{self.run}/trunk").added == len(new)

    def wait_until_whole(self, nodes):
        store = self.connect()
        while store.status()["spare_failures"] < (nodes - 1) // 2:
            time.sleep(0.5)

    def resumed(self, say=lambda _: None):
        """When each kind first succeeds. `say` is told of each at once."""

        def wait_for(call):
            deadline = time.time() + PATIENCE_SECONDS
            while time.time() < deadline:
                with suppress(hedgerow.Unavailable):
                    call(self.connect())
                    say(f"{call.__name__} works again at {(now := time.time()):.2f}")
                    return call.__name__, now
                time.sleep(0.1)
            raise TimeoutError(call.__name__)

        with ThreadPoolExecutor(5) as pool:
            return dict(pool.map(wait_for, [self.branch, self.resubmit, self.scan, self.look_up, self.cycle]))


def first_write(store):
    """Its op ids are archived a minute or two after it first runs."""
    branch = store.create_branch("index-recovery", op_id="index-recovery/branch")
    return branch.import_rows({"id": ["first"]}, op_id="index-recovery/write").id


def command(*words, **options):
    words = [sys.executable, "-m", "hedgerow", *map(str, words)]
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, **options).stdout


def start_cycles(rate, *options, env):
    """It returns once they have run for a while."""
    own = "--rate", rate, "--seconds", 30, "--check-fraction", 0.0001, "--twist-share", 0, "--json"
    words = [sys.executable, "-m", "hedgerow", "bench", *map(str, (*options, *own))]
    running = subprocess.Popen(words, env=env, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    next(line for line in running.stderr if "Warming up" in line)
    time.sleep(LOADED_SECONDS)
    return running


def lose_power(folder, nodes):
    """Returns the emptied machines, which had the old op ids too. The others' files leave the page cache."""
    map = local.current_map(folder)
    names = [map.machine(it).name for share in map.index for it in share.holders] + [
        it["name"] for it in nodes
    ]
    victims = [*dict.fromkeys(names)][: (len(nodes) - 1) // 2]
    for node in nodes:
        for process in (supervisor := psutil.Process(node["pid"]), *supervisor.children(recursive=True)):
            with suppress(psutil.Error):
                process.send_signal(signal.SIGKILL)
    time.sleep(1)
    for node in nodes:
        if node["name"] in victims:
            Path(node["data"]).rename(node["data"] + ".lost")
    for path in (it for node in nodes for it in Path(node["data"]).rglob("*") if it.is_file()):
        with path.open("rb") as file:
            os.fdatasync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return victims


def settle(folder, nodes, puts_back):
    """Old disks are whole again far sooner than empty ones."""
    if puts_back:
        command("cluster", "down", folder)
    for node in nodes:
        if (lost := Path(node["data"] + ".lost")).exists():
            shutil.rmtree(node["data"] if puts_back else lost)
            if puts_back:
                lost.rename(node["data"])


@click.group()
def main():
    pass


@main.command("local")
@click.argument("folder", type=Path)
@click.option("--nodes", default=13)
@click.option("--rows", "sizes", default=[20_000_000], multiple=True)
@click.option(
    "--quiet-seconds", default=12, help="Between the load and the fault. With 0, the tail is at its longest."
)
@click.option(
    "--check", is_flag=True, help="Leave the emptied machines to be refilled, and end with `check`."
)
@click.option(
    "--rate", default=0, help="Cycles a second that are offered before, through and after the fault."
)
def run_locally(folder, nodes, sizes, quiet_seconds, check, rate):
    try:
        for rows in sizes:
            command("cluster", "up", folder, "--nodes", nodes, "--cores", 1)
            cluster = json.loads((folder / "cluster.json").read_text())
            store, env = ("--store", cluster["url"]), os.environ | {"HEDGEROW_TOKEN": cluster["token"]}
            load = "--base", "b", "--rows", rows, "--load-only", "--payload-bytes", 0, "--ids", "ordered"
            first_write(hedgerow.connect(cluster["url"], token=cluster["token"]))
            command("bench", *store, *load, env=env)
            calls = Calls(cluster["url"], cluster["token"], f"bench/base/b-ordered-0-at-{rows}")
            time.sleep(quiet_seconds)
            calls.wait_until_whole(nodes)
            cycles = start_cycles(rate, *store, *load[:4], *load[5:], env=env) if rate else None
            victims = lose_power(folder, cluster["nodes"])
            with ThreadPoolExecutor(1) as pool:
                began, resumed = time.time(), pool.submit(calls.resumed)
                command("cluster", "up", folder)
                pauses = ", ".join(f"{kind} {at - began:.1f} s" for kind, at in resumed.result().items())
            print(f"{rows:,} rows, {len(victims)} of {nodes} empty, from {began:.2f}: {pauses}", flush=True)
            if cycles:
                report = json.loads(cycles.communicate()[0])
                print(
                    f"{len(report['problems'])} wrong; each second: {report['figures']['answers_each_second']}"
                )
            settle(folder, cluster["nodes"], puts_back=not check)
        if check:
            calls.wait_until_whole(nodes)
            print(command("check", *store, env=env).decode())
    finally:
        command("cluster", "down", folder)


@main.command()
@click.argument("url")
@click.argument("pin")
def watch(url, pin):
    say = partial(print, flush=True)
    say("preparing, which can take a minute: leave the power on until the next line")
    calls = Calls(url, os.environ["HEDGEROW_TOKEN"], pin)
    say(f"waiting for the power to go, since {time.time():.2f}")
    store = hedgerow.connect(url, token=calls.token, timeout=2)
    with suppress(hedgerow.Unavailable):
        while store.snapshot(f"{calls.run}/trunk").count():
            time.sleep(0.2)
    say(f"the store has stopped answering at {time.time():.2f}")
    say(json.dumps(calls.resumed(say)))


if __name__ == "__main__":
    main()
