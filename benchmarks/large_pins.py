"""What a row of `Batches` costs the servers on a large pin, against a small one. It prints a line of JSON for each.

    taskset -c 0-7 python benchmarks/large_pins.py WORK [--rows 8000000] [--ranks 256]

The rows name 512 clips of `audio_path.py` in turn, so five nodes with TLS store them as they would a terabyte of audio,
and need room only for the rows. To spare hashing that terabyte, it sends the keys itself.

`all` runs every rank through the last steps of a new epoch, and `one` runs only rank 0, which shares no page with
another. The small pin has one rank. Each case is timed with the clips, which are checked, and with only their plans.
`servers_us` is CPU time for each row, less what the servers spend idle. WORK must not exist.
"""

import argparse
import itertools
import os
import shutil
import time
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from pathlib import Path

import numpy as np
import pyarrow as pa
from audio_path import BATCH, COLUMNS, Bench, clip, now, start_cluster, table_of, xxh3

import hedgerow
from hedgerow.client.http.remote import Remote
from hedgerow.format import keyed_rows
from hedgerow.service.audio import HoldUpload, ImportKeyed
from hedgerow.torch import Batches

CLIPS, WRITE_ROWS, SMALL_ROWS, PROCESSES = 512, 12_000, 8000, 4
EPOCHS = itertools.count()


@cache
def divided(token):
    return keyed_rows.divide(table_of(range(CLIPS)), token)


@cache
def sums():
    return [xxh3(clip(number)) for number in range(CLIPS)]


def write(url, branch, numbers):
    session = hedgerow.connect(url).session
    keyed, promises, _ = divided(session.call(hold := HoldUpload(branch, os.urandom(8).hex())))
    rows = keyed.take(np.array(numbers) % CLIPS).set_column(0, "id", pa.array([f"{n:09}" for n in numbers]))
    request = ImportKeyed(branch, op_id=os.urandom(8).hex(), upload=hold.upload, promises=promises)
    assert session.call(request, rows).added == len(numbers)


def fill(url, branch, count):
    hedgerow.connect(url).create_branch(branch).import_rows(table_of(range(CLIPS)))
    lots = [range(at, min(at + WRITE_ROWS, count)) for at in range(CLIPS, count, WRITE_ROWS)]
    with ProcessPoolExecutor(2 * PROCESSES) as pool:
        list(pool.map(partial(write, url, branch), lots))


def read(url, branch, epoch, steps, with_clips, ranks, own):
    """Gives the count of rows. Without clips, a plan counts as carried out."""
    pin, filled = hedgerow.connect(url).snapshot(branch), Remote.filled
    if not with_clips:
        Remote.filled = lambda _, table, deadline: table.select(COLUMNS)

    def run_rank(rank):
        batches, rows = Batches(pin, COLUMNS, batch_size=BATCH, shard=(rank, ranks)), 0
        batches.seek(epoch, pin.count() // BATCH - steps * ranks)
        for batch in batches:
            if with_clips:
                assert [sums()[int(id) % CLIPS] for id in batch["id"]] == list(map(xxh3, batch["payload"]))
            rows += len(batch["id"])
        return rows

    rows = sum(map(run_rank, own))
    Remote.filled = filled
    return rows


def measure(bench, url, case, branch, ranks, running, steps, idle_cores):
    for with_clips in bench.options.modes:
        shares = [range(first, running, PROCESSES) for first in range(min(PROCESSES, running))]
        rows, before, began = 0, bench.cpu(), now()
        with ProcessPoolExecutor(len(shares)) as pool:
            for _ in range(8 if branch == "small" else 1):
                work = partial(read, url, branch, next(EPOCHS), steps, with_clips, ranks)
                rows += sum(pool.map(work, shares))
        spent = servers(bench.cpu() - before) - idle_cores * (now() - began)
        bench.say(case, with_clips=with_clips, rows=rows, servers_us=round(spent / rows * 1e6, 1))


def servers(cpu):
    return sum(seconds for role, seconds in cpu.items() if role != "client")


def run(bench, url):
    options = bench.options
    time.sleep(3)
    before = bench.cpu()
    time.sleep(3)
    idle_cores, most_steps = servers(bench.cpu() - before) / 3, options.rows // options.ranks // BATCH
    measure(bench, url, "small", "small", 1, 1, SMALL_ROWS // BATCH, idle_cores)
    measure(bench, url, "one", "large", options.ranks, 1, most_steps, idle_cores)
    measure(
        bench, url, "all", "large", options.ranks, options.ranks, min(options.steps, most_steps), idle_cores
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("work", type=Path)
    parser.add_argument("--rows", type=int, default=8_000_000)
    parser.add_argument("--ranks", type=int, default=256)
    parser.add_argument("--steps", type=int, default=5, help="of each rank, when all run")
    parser.set_defaults(modes=(False, True), clips=CLIPS, cases=None, cores=1, system="5-tls")
    bench = Bench(parser.parse_args())
    bench.work.mkdir(parents=True)
    with bench.stack:
        bench.stack.callback(shutil.rmtree, bench.work)
        url = start_cluster(bench, 5, tls=True)
        fill(url, "small", SMALL_ROWS)
        fill(url, "large", bench.options.rows)
        run(bench, url)


if __name__ == "__main__":
    main()
