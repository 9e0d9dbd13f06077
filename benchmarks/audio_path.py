"""Moves clips of 30 to 400 KB through hedgerow or a peer, and prints a line of JSON for each case.

    taskset -c 0-4 python benchmarks/audio_path.py WORK SYSTEM [--cases scan,batches4] [--clips 8000]

SYSTEM is one of

    folder, 3, 5, 13     hedgerow in a folder, or on so many local nodes. Add -tls, as in 5-tls.
    nginx, nginx-tls     Ranges of large files, by pipelined requests and sendfile. This is the ceiling.
    seaweedfs            One object for each clip, through its S3 port, with one copy and no TLS.
    3-s3                 hedgerow with its objects in that bucket.
    lance                A local dataset of blobs.

Servers and clients share the cores that the script is given. Every delivered byte is hashed and compared, in every
pass. Each case has one untimed pass, so reads are from the page cache. `cpu` is in seconds for each GB delivered,
and includes what the servers would have spent idle. `crossed` is bytes between nodes for each byte delivered.

Some cases run only if named: `import_command`; `subset4`, which shuffles a subset of one row in ten; `cold4`, which
empties the page cache before each pass, and gives the disk's own rate too; `paused4`, in which a node stops for 3 s;
and `enrich_minute`. On five nodes, a case that ends in `_dead` runs after one is killed.

It needs torch and `ss`, and for the peers nginx, or weed and obstore, or pylance. Any release can run it.
WORK must not exist.
"""

import argparse
import asyncio
import contextlib
import io
import itertools
import json
import mmap
import multiprocessing
import os
import random
import re
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tarfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import torch
from blake3 import blake3
from torch.utils.data import DataLoader, IterableDataset
from xxhash import xxh3_64_intdigest as xxh3

WORKERS, BATCH, WRITE_ROWS = 4, 64, 500
now = time.perf_counter

# The clips. An id is a clip's number. Noise stands for compressed audio.


def size_of(number):
    return min(max(int(random.Random(number).lognormvariate(11.62, 0.6)), 30_000), 400_000) & ~1


def clip(number):
    size = size_of(number)
    head = struct.pack(
        "<4sI8sIHHIIHH4sI", b"RIFF", size - 8, b"WAVEfmt ", 16, 1, 1, 16000, 32000, 2, 16, b"data", size - 44
    )
    return head + blake3(b"%d" % number).digest(size - 44)


def name_of(number):
    return f"{number:07}"


def table_of(numbers):
    return pa.table({
        "id": list(map(name_of, numbers)),
        "payload": list(map(clip, numbers)),
        "duration": [(size_of(n) - 44) / 32000 for n in numbers],
        "lang": [lang_of(n) for n in numbers],
    })  # fmt: skip


def lang_of(number):
    return "de" if xxh3(b"%d" % number) % 10 == 0 else "en"


@cache
def sums():
    return np.load(os.environ["AUDIO_SUMS"]).tolist()


def check(ids, payloads):
    """Gives the numbers of the clips and their bytes, once each is right."""
    numbers, total, right = [int(id[:7]) for id in ids], 0, sums()
    for number, payload in zip(numbers, payloads, strict=True):
        if xxh3(payload) != right[number]:
            raise AssertionError(f"clip {number} is wrong")
        total += len(payload)
    return numbers, total


def views(column):
    for chunk in getattr(column, "chunks", [column]):
        if len(chunk):
            kind = np.int32 if chunk.type == pa.binary() else np.int64
            ends = np.frombuffer(chunk.buffers()[1], kind)[
                chunk.offset : chunk.offset + len(chunk) + 1
            ].tolist()
            data = memoryview(chunk.buffers()[2])
            yield from (data[a:b] for a, b in itertools.pairwise(ends))


def check_arrow(table):
    return check(table["id"].to_pylist(), views(table["payload"]))


def check_columns(batch):
    return check(batch["id"], batch["payload"])


def same(item):
    return item


# Measuring


class Bench:
    def __init__(self, options):
        self.options, self.work, self.count = options, options.work.resolve(), options.clips
        self.servers = {}
        """For each server's pid, its node and its role."""
        self.stack, self.suffix = contextlib.ExitStack(), ""

    def wants(self, case):
        return not self.options.cases or case + self.suffix in self.options.cases.split(",")

    def names(self, case):
        return bool(self.options.cases) and self.wants(case)

    def say(self, case, **figures):
        print(json.dumps({"system": self.options.system, "case": case + self.suffix, **figures}), flush=True)

    def cpu(self):
        spent, me = Counter(), psutil.Process()
        for pid in {*self.servers, me.pid, *(it.pid for it in me.children(recursive=True))}:
            with contextlib.suppress(psutil.Error):
                times = psutil.Process(pid).cpu_times()
                role = self.servers[pid][1] if pid in self.servers else "client"
                spent[role] += sum(times[: 4 if role == "client" else 2])
        return spent

    def crossed(self):
        """Bytes received so far on each connection between two nodes."""
        if len({node for node, _ in self.servers.values()}) < 2:
            return {}
        listed = subprocess.check_output(["ss", "-tinpHO"], text=True)
        ends = {}
        for own, peer, pid, rest in re.findall(
            r"^\S+\s+\d+\s+\d+\s+(\S+)\s+(\S+)\s+users:.*?pid=(\d+)(.*)$", listed, re.M
        ):
            if int(pid) in self.servers:
                got = re.search(r"bytes_received:(\d+)", rest)
                ends[own, peer] = self.servers[int(pid)][0], int(got[1]) if got else 0
        return {key: got for key, (node, got) in ends.items() if ends.get(key[::-1], (node,))[0] != node}

    def time(self, case, one_pass, *, once=False, expect=None, extra=dict):
        """`one_pass` yields what `check` gives. The waits for its items are the latencies."""
        if not self.wants(case):
            return
        if not once:
            seen = sorted(number for numbers, _ in one_pass() for number in numbers)
            assert expect is None or seen == list(expect), (
                f"{case} gave {len(seen)} clips, not those expected"
            )
        waits, clips, size = [], 0, 0
        sent, cpu = self.crossed(), self.cpu()
        began = last = now()
        while not waits or (not once and last - began < self.options.seconds):
            for numbers, more in one_pass():
                waits.append(now() - last)
                clips, size, last = clips + len(numbers), size + more, now()
        took, cpu = now() - began, self.cpu() - cpu
        crossed = sum(got - sent.get(key, 0) for key, got in self.crossed().items())
        cpu = {role: round(spent / size * 1e9, 2) for role, spent in sorted(cpu.items())}
        p50, p99, most = (round(it, 2) for it in np.percentile(waits, [50, 99, 100]) * 1e3)
        self.say(
            case, mb_s=round(size / took / 1e6), clips_s=round(clips / took), p50_ms=p50, p99_ms=p99, most_ms=most,
            client=cpu.pop("client", 0), servers=round(sum(cpu.values()), 2), cpu=cpu, crossed=round(crossed / size, 2),
            **extra(),
        )  # fmt: skip

    def time_loader(
        self,
        case,
        dataset,
        *,
        workers=WORKERS,
        context="fork",
        expect=None,
        before=None,
        extra=dict,
        **options,
    ):
        if not self.wants(case):
            return
        options = {"batch_size": None, "collate_fn": same} | options
        loader = DataLoader(
            dataset, num_workers=workers, persistent_workers=True, multiprocessing_context=context, **options
        )
        epochs = iter(range(10**6))

        def one_pass():
            if before:
                before(next(epochs))
            return iter(loader)

        self.time(case, one_pass, expect=expect or range(self.count), extra=extra)
        loader._iterator._shutdown_workers()

    def time_random(self, case, size, read):
        def one_pass():
            for _ in range(max(3, 100 // size)):
                numbers, more = read(wanted := random.sample(range(self.count), size))
                assert numbers == wanted
                yield numbers, more

        self.time(case, one_pass)

    def time_writes(self, case, write):
        def one_pass():
            for table in tables:
                write(table)
                yield range(len(table)), sum(map(len, views(table["payload"])))

        tables = self.tables()
        self.time(case, one_pass, once=True) if self.wants(case) else list(one_pass())

    def tables(self, rows=WRITE_ROWS, first=0):
        stop = first + self.count
        return [table_of(range(at, min(at + rows, stop))) for at in range(first, stop, rows)]

    def germans(self):
        return [number for number in range(self.count) if lang_of(number) == "de"]

    def serve(self, role, port, *words):
        server = subprocess.Popen(list(map(str, words)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.stack.callback(stop, server)
        for _ in range(600):
            assert server.poll() is None, f"{words[0]} has stopped"
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)):
                break
            time.sleep(0.1)
        time.sleep(0.3)
        for it in server, *psutil.Process(server.pid).children():
            self.servers[it.pid] = role, role


def stop(server):
    server.terminate()
    try:
        server.wait(3)
    except subprocess.TimeoutExpired:
        server.kill()


class Shares(IterableDataset):
    """Each worker runs `read(worker, workers, epoch)`."""

    def __init__(self, read):
        self.read, self.epoch = read, 0

    def __iter__(self):
        info, self.epoch = torch.utils.data.get_worker_info(), self.epoch + 1
        return iter(self.read(info.id, info.num_workers, self.epoch))


def dealt(count, worker, workers, epoch):
    order = np.random.default_rng(epoch).permutation(count).tolist()
    return [order[at : at + BATCH] for at in range(worker * BATCH, count, workers * BATCH)]


def free_ports(count):
    with contextlib.ExitStack() as stack:
        return [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for _ in range(count)
        ]


def write_files(folder, numbers):
    folder.mkdir()
    for number in numbers:
        (folder / f"{name_of(number)}.wav").write_bytes(clip(number))


def write_tars(bench):
    """Gives each clip's file, offset and size."""
    (folder := bench.work / "tars").mkdir()
    places = []

    def write(table):
        path = folder / f"{len(places) // WRITE_ROWS:03}.tar"
        with open(path, "wb") as file:
            with tarfile.open(fileobj=file, mode="w") as tar:
                for id, data in zip(table["id"].to_pylist(), views(table["payload"]), strict=False):
                    (info := tarfile.TarInfo(f"{id}.wav")).size = len(data)
                    places.append((path.name, tar.offset + 512, len(data)))
                    tar.addfile(info, io.BytesIO(data))
            file.flush()
            os.fsync(file.fileno())

    bench.time_writes("import", write)
    return places


# Servers


def start_nginx(bench, tls=False):
    [port], home = free_ports(1), bench.work
    if tls:
        make = "req -x509 -newkey rsa:2048 -nodes -subj /CN=x -addext subjectAltName=IP:127.0.0.1"
        make += f" -keyout {home}/key -out {home}/crt"
        subprocess.run(["openssl", *make.split()], capture_output=True, check=True)
    keys = f"ssl_certificate {home}/crt; ssl_certificate_key {home}/key; ssl_protocols TLSv1.3;" * tls
    temp = " ".join(f"{it}_temp_path {home};" for it in ("client_body", "proxy", "fastcgi", "scgi", "uwsgi"))
    (home / "nginx.conf").write_text(
        f"daemon off; {'user root;' * (os.getuid() == 0)} worker_processes {WORKERS}; pid {home}/pid;"
        f" events {{}} http {{ {temp} access_log off;"
        f" sendfile on; open_file_cache max=1000; keepalive_requests 100000000; output_buffers 2 512k;"
        f" server {{ listen 127.0.0.1:{port} reuseport {'ssl' * tls}; {keys} root {home}/tars; }} }}"
    )
    bench.serve("nginx", port, "nginx", "-e", home / "log", "-c", home / "nginx.conf")
    return port, str(home / "crt") if tls else None


def start_seaweedfs(bench):
    (home := bench.work / "weed").mkdir()
    free = iter(free_ports(8))
    ports = {
        f"{role}.port{kind}": next(free)
        for role in ("master", "volume", "filer", "s3")
        for kind in ("", ".grpc")
    }
    flags = "-ip=127.0.0.1 -ip.bind=127.0.0.1 -s3 -s3.port.iceberg=0 -master.telemetry=false -volume.max=32"
    flags += " -master.volumeSizeLimitMB=1024" + "".join(f" -{name}={port}" for name, port in ports.items())
    user = {"name": "u", "credentials": [{"accessKey": "any", "secretKey": "any"}], "actions": ["Admin"]}
    (home / "s3.json").write_text(json.dumps({"identities": [user]}))
    bench.serve(
        "bucket",
        ports["s3.port"],
        "weed",
        "server",
        f"-dir={home}",
        f"-s3.config={home}/s3.json",
        *flags.split(),
    )
    os.environ["AUDIO_BUCKET"] = f"http://127.0.0.1:{ports['s3.port']}"
    shell = ["weed", "shell", f"-master=127.0.0.1:{ports['master.port']}.{ports['master.port.grpc']}"]
    subprocess.run(shell, input=b"s3.bucket.create -name speech", capture_output=True, check=True, timeout=60)


def command(*words):
    subprocess.run(
        [sys.executable, "-m", "hedgerow", *map(str, words)], check=True, stdout=subprocess.DEVNULL
    )


def start_cluster(bench, count, tls, in_bucket=False):
    folder = bench.work / "cluster"
    if in_bucket:
        from hedgerow.cluster.local import _create  # `cluster up` cannot name a bucket.

        start_seaweedfs(bench)
        folder.mkdir()
        _create(folder, count, bench.options.cores, None, None)
        with open(folder / "cluster.toml", "a") as file:
            file.write(
                f'\n[s3]\nendpoint = "{os.environ["AUDIO_BUCKET"]}"\nbucket = "speech"\nregion = "none"\n'
            )
        (keys := folder / "secrets/s3.toml").write_text('access_key_id = "any"\nsecret_access_key = "any"\n')
        keys.chmod(0o600)
    bench.stack.callback(command, "cluster", "down", folder)
    command(
        "cluster",
        "up",
        folder,
        "--nodes",
        count,
        "--cores",
        bench.options.cores,
        *["--host", "127.0.0.1"] * tls,
    )
    cluster = json.loads((folder / "cluster.json").read_text())
    os.environ.update(HEDGEROW_TOKEN=cluster["token"], **({"HEDGEROW_CA": cluster["ca_file"]} if tls else {}))
    for node in cluster["nodes"]:
        bench.servers[node["pid"]] = node["name"], "other"
        for it in psutil.Process(node["pid"]).children(recursive=True):
            bench.servers[it.pid] = (
                node["name"],
                next((r for r in ("front", "blobs") if r in it.cmdline()), "other"),
            )
    return cluster["url"]


# hedgerow

COLUMNS = ["id", "payload"]


def scan_share(pin, worker, workers, epoch, **options):
    return map(check_arrow, pin.scan(COLUMNS, shard=(worker, workers), **options))


def shuffled_share(pin, worker, workers, epoch):
    return scan_share(pin, worker, workers, epoch, shuffle=epoch)


def enrich_worker(target, trunk, producer, batch_size, seconds_a_clip, results):
    """A sleep stands for a GPU."""
    import hedgerow

    calls = []

    def fn(rows):
        began = now()
        numbers, size = check_arrow(rows)
        time.sleep(seconds_a_clip * len(rows))
        calls.append((began, now(), numbers, size))
        return {"id": rows["id"], "number": numbers}

    store, began = hedgerow.connect(target), now()
    store.enrich(trunk, producer, ["number"], fn, columns=["payload"], batch_size=batch_size)
    results.put((calls, now() - began))


def time_enrich(bench, target, case, workers, batch_size, seconds_a_clip, trunk="main"):
    import hedgerow

    context, producer, runs, spans = multiprocessing.get_context("fork"), case.replace("_", "-"), [], []

    def one_pass():
        results = context.Queue()
        args = target, trunk, producer, batch_size, seconds_a_clip, results
        crew = [context.Process(target=enrich_worker, args=args) for _ in range(workers)]
        for each in crew:
            each.start()
        for calls, seconds in (results.get() for _ in crew):
            runs.append(calls)
            spans.append(seconds)
        for each in crew:
            each.join()
        yield (
            [n for calls in runs for call in calls for n in call[2]],
            sum(call[3] for calls in runs for call in calls),
        )

    def idle():
        """Of the whole call of `enrich`. A gap is from the end of one call of `fn` to the start of the next."""
        gaps = [b[0] - a[1] for calls in runs for a, b in itertools.pairwise(calls)] or [0]
        busy = sum(call[1] - call[0] for calls in runs for call in calls)
        found = hedgerow.connect(target).snapshot(trunk).scan(["id", f"{producer}/number"]).read_all()
        assert [int(id[:7]) for id in found["id"].to_pylist()] == found.column(1).to_pylist()
        p50, p99 = (round(it, 1) for it in np.percentile(gaps, [50, 99]) * 1e3)
        return {
            "gap_p50_ms": p50,
            "gap_p99_ms": p99,
            "idle": round(1 - busy / sum(spans), 3),
            "batches": sum(map(len, runs)),
        }

    bench.time(case, one_pass, once=True, extra=idle)


def read_hedgerow(bench, pin):
    from hedgerow.torch import Batches

    everything, ids = range(bench.count), sorted(pin.scan(["id"]).read_all()["id"].to_pylist())
    places = np.argsort(pin.scan(["id"]).read_all()["id"].to_numpy())
    bench.time("scan", lambda: scan_share(pin, 0, 1, 0), expect=everything)
    bench.time_loader("scan4", Shares(partial(scan_share, pin)))
    bench.time_loader("shuffled4", Shares(partial(shuffled_share, pin)))
    by_size, by_duration = {"batch_size": BATCH}, {"max_duration": 260}
    for case, workers, options in (
        ("batches1", 1, by_size),
        ("batches4", 4, by_size),
        ("duration4", 4, by_duration),
    ):
        batches = Batches(pin, COLUMNS, **options)
        bench.time_loader(case, batches, workers=workers, collate_fn=check_columns, before=batches.seek)
    for size in 1, 256:
        bench.time_random(f"get{size}", size, lambda at: check_arrow(pin.get([ids[n] for n in at], COLUMNS)))
        bench.time_random(f"take{size}", size, lambda at: check_arrow(pin.take(places[at], COLUMNS)))
    if "lang" in pin.schema.names:
        bench.time("filtered", lambda: scan_share(pin, 0, 1, 0, where="lang == 'de'"), expect=bench.germans())
    if bench.wants("start"):

        def first(done):
            began, batches = now(), Batches(pin, COLUMNS, **by_duration)
            batches.seek(1, done)
            next(
                items := iter(
                    DataLoader(batches, batch_size=None, num_workers=WORKERS, collate_fn=check_columns)
                )
            )
            took = now() - began
            del items
            return took

        bench.say(
            "start",
            **{
                name: round(np.median([first(done) for _ in range(3)]) * 1e3)
                for name, done in (("first_ms", 0), ("resume_ms", bench.count // BATCH // 2))
            },
        )


def time_named_reads(bench, store, pin):
    from hedgerow.torch import Batches

    def time_batches(case, source, before=lambda epoch: None, **options):
        if bench.names(case):
            batches = Batches(source, COLUMNS, batch_size=BATCH)
            begin = lambda epoch: (before(epoch), batches.seek(epoch))  # noqa: E731
            bench.time_loader(case, batches, collate_fn=check_columns, before=begin, **options)

    def stop_a_node(epoch):
        if epoch == 1:
            for seconds, number in (0.2, signal.SIGSTOP), (3.2, signal.SIGCONT):
                timers.append(threading.Timer(seconds, signal_node, (bench, "node4", number)))
                timers[-1].start()

    if bench.names("subset4"):
        time_batches("subset4", store.pin("run", "german", where="lang == 'de'"), expect=bench.germans())
    files = [it for it in bench.work.glob("**/objects/*/*") if it.is_file()]
    time_batches("cold4", pin, lambda _: uncache(files), extra=lambda: {"disk_mb_s": disk_rate(files)})
    timers = []
    time_batches("paused4", pin, stop_a_node)
    for timer in timers:
        timer.join()
        time.sleep(2)


def signal_node(bench, name, number):
    for pid in [pid for pid, (node, _) in bench.servers.items() if node == name]:
        os.kill(pid, number)


def uncache(files):
    for path in files:
        with contextlib.suppress(FileNotFoundError), open(path) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def disk_rate(files):
    """MB/s for whole files, 16 at once, past the page cache."""

    def read(path):
        with contextlib.suppress(FileNotFoundError), open(os.open(path, os.O_DIRECT), "rb", 0) as file:
            if not hasattr(own, "room"):
                own.room = mmap.mmap(-1, 8 << 20)
            return file.readinto(own.room)
        return 0

    own, began = threading.local(), now()
    with ThreadPoolExecutor(16) as pool:
        return round(sum(pool.map(read, files * 3)) / (now() - began) / 1e6)


def fill_hedgerow(bench):
    import hedgerow

    count, *flags = bench.options.system.split("-")
    target = (
        str(bench.work / "store")
        if count == "folder"
        else start_cluster(bench, int(count), "tls" in flags, "s3" in flags)
    )
    store = hedgerow.connect(target)
    bench.time_writes("import", store.create_branch("main").import_rows)
    return store, target


def time_command(bench, case, numbers, *words):
    def one_pass():
        command("import", *words)
        yield numbers, sum(map(size_of, numbers))

    bench.time(case, one_pass, once=True) if bench.wants(case) else list(one_pass())


def run_hedgerow(bench):
    store, target = fill_hedgerow(bench)
    if bench.names("import_command"):
        write_files(files := bench.work / "files", others := range(bench.count, 2 * bench.count))
        time_command(bench, "import_command", others, files, "--into", "files", "--store", target)
        assert (
            sum(len(it[0]) for it in map(check_arrow, store.snapshot("files").scan(COLUMNS))) == bench.count
        )
    if bench.servers and bench.wants("idle"):
        time.sleep(2)
        before = bench.cpu()
        time.sleep(2)
        bench.say(
            "idle", cores=round(sum(v for k, v in (bench.cpu() - before).items() if k != "client") / 2, 2)
        )
    read_hedgerow(bench, pin := store.pin("main", "run"))
    time_named_reads(bench, store, pin)
    if bench.names("enrich_minute"):  # The same clips under more ids, which store no more audio.
        branch, tables = store.create_branch("long"), bench.tables(2000)
        for copy, table in itertools.product(range(120_000 // bench.count), tables):
            branch.import_rows(
                table.set_column(0, "id", [[f"{id}-{copy}" for id in table["id"].to_pylist()]])
            )
        time_enrich(bench, target, "enrich_minute", 1, 64, 0.0005, "long")
    time_enrich(bench, target, "enrich1", 1, 1024, 0)
    time_enrich(bench, target, "enrich4", 4, 1024, 0)
    time_enrich(bench, target, "enrich1_gpu", 1, 64, 0.0005)
    time_enrich(bench, target, "enrich4_gpu", 4, 64, 0.0005)
    if bench.options.system.split("-")[0] == "5":
        signal_node(bench, "node5", signal.SIGKILL)
        time.sleep(3)
        bench.options.cases = bench.options.cases or "scan4_dead,batches4_dead,take1_dead,take256_dead"
        bench.suffix = "_dead"
        read_hedgerow(bench, pin)


# Peers


def each_batch(read, count, *share):
    return map(read, dealt(count, *share))


def read_raw(bench, read):
    for workers in 1, 4:
        bench.time_loader(
            f"batches{workers}",
            Shares(partial(each_batch, read, bench.count)),
            workers=workers,
            context="spawn",
        )
    for size in 1, 256:
        bench.time_random(f"take{size}", size, read)


@cache
def connection(port, ca, pid):
    link = socket.create_connection(("127.0.0.1", port))
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if ca:
        link = ssl.create_default_context(cafile=ca).wrap_socket(link, server_hostname="127.0.0.1")
    return link, link.makefile("rb", 1024)


def get_ranges(port, ca, places, numbers):
    link, answers = connection(port, ca, os.getpid())
    ask = "GET /{} HTTP/1.1\r\nHost: x\r\nRange: bytes={}-{}\r\n\r\n"
    wanted = [places[number] for number in numbers]
    link.sendall("".join(ask.format(name, at, at + size - 1) for name, at, size in wanted).encode())
    room, found = memoryview(pa.allocate_buffer(sum(size for *_, size in wanted))).cast("B"), []
    for *_, size in wanted:
        while answers.readline() != b"\r\n":
            pass
        found.append(room[:size])
        assert answers.readinto(found[-1]) == size
        room = room[size:]
    return check(map(name_of, numbers), found)


def run_nginx(bench):
    places = write_tars(bench)
    read_raw(bench, partial(get_ranges, *start_nginx(bench, bench.options.system.endswith("tls")), places))


@cache
def bucket(pid):
    from obstore.store import S3Store

    options = {
        "endpoint": os.environ["AUDIO_BUCKET"],
        "access_key_id": "any",
        "secret_access_key": "any",
        "region": "none",
    }
    return S3Store("speech", client_options={"allow_http": True}, **options), asyncio.new_event_loop()


def at_once(call, items):
    """`call(store, item)` for each, 16 at a time."""
    (store, loop), slots = bucket(os.getpid()), asyncio.Semaphore(16)

    async def one(item):
        async with slots:
            return await call(store, item)

    async def run():
        return await asyncio.gather(*map(one, items))

    return loop.run_until_complete(run())


def put_clips(table):
    at_once(lambda store, row: store.put_async(row["id"], row["payload"]), table.to_pylist())


def get_clips(numbers):
    async def get(store, id):
        return memoryview(await (await store.get_async(id)).bytes_async())

    return check(ids := list(map(name_of, numbers)), at_once(get, ids))


def run_seaweedfs(bench):
    start_seaweedfs(bench)
    bench.time_writes("import", put_clips)
    read_raw(bench, get_clips)


@cache
def open_lance(path, pid):
    import lance

    return lance.dataset(path)


def take_blobs(path, numbers):
    dataset = open_lance(path, os.getpid())
    blobs = dataset.read_blobs("payload", indices=numbers, preserve_order=True)
    return check(dataset.take(numbers, ["id"])["id"].to_pylist(), [blob for _, blob in blobs])


def run_lance(bench):
    import lance

    def write(table):
        field = pa.field("payload", pa.large_binary(), metadata={"lance-encoding:blob": "true"})
        lance.write_dataset(
            table.cast(table.schema.set(1, field)), path, mode="append", data_storage_version="2.1"
        )

    path = str(bench.work / "lance")
    bench.time_writes("import", write)
    read_raw(bench, partial(take_blobs, path))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("work", type=Path)
    parser.add_argument("system")
    parser.add_argument("--cases", help="by default all that need not be named")
    parser.add_argument("--clips", type=int, default=8000)
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--cores", type=int, default=1, help="of each hedgerow node")
    bench = Bench(parser.parse_args())
    bench.work.mkdir(parents=True)
    with bench.stack:
        bench.stack.callback(shutil.rmtree, bench.work)
        os.environ["AUDIO_SUMS"] = str(bench.work / "sums.npy")
        count = bench.count * (2 if "import_command" in (bench.options.cases or "") else 1)
        np.save(
            os.environ["AUDIO_SUMS"], np.array([xxh3(clip(number)) for number in range(count)], np.uint64)
        )
        peers = {"nginx": run_nginx, "seaweedfs": run_seaweedfs, "lance": run_lance}
        peers.get(bench.options.system.split("-")[0], run_hedgerow)(bench)


if __name__ == "__main__":
    main()
