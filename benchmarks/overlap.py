"""What overlapping work costs, as a multiple of what fresh work costs. Every answer is checked.

python benchmarks/overlap.py [ROW[=SIZE,SIZE]]...                            # on a new folder for each size
benchmarks/local_cluster python benchmarks/overlap.py [ROW[=SIZE,SIZE]]...   # on three nodes

It uses the public API alone, so it runs on any release. The data stays in a store that you name.
"""

import argparse
import contextlib
import itertools
import os
import random
import tempfile
import time
from functools import partial
from statistics import median

import numpy as np
import pyarrow as pa
from overlap_rig import (
    PRODUCER,
    Rig,
    Trunk,
    counts,
    cycle,
    expect,
    fresh_name,
    patiently,
    stage,
    timed,
    typical,
    write,
)

ROWS = {}
WEIGHED = {"shared-id", "long-past", "wide", "clips", "forced-deletes"}
CLIP_BYTES = 128 << 10


def row(*sizes):
    def register(measure):
        ROWS[measure.__name__.replace("_", "-")] = measure, sizes
        return measure

    return register


def ratio(seconds, usual):
    def show(each):
        return f"{each:.2f} s" if each >= 1 else f"{each * 1e3:.1f} ms"

    return f"{seconds / usual:.1f}x ({show(seconds)} / {show(usual)})"


# Tasks for the client processes.


def put(store, trunk, branch, numbers, version=None):
    return counts(patiently(write, store.branch(branch), trunk.table(numbers, version)))


def staged(store, trunk, source, numbers, version=None, replace=False):
    return stage(store, source, trunk.table(numbers, version), replace)


def merging(store, trunk, name):
    return lambda: counts(patiently(store.merge, name, into=trunk.name))


def cycling(store, trunk, first, count, total, version):
    return partial(cycle, store, trunk, trunk.table(np.arange(first, first + count) % total, version))


def load(rig, trunk, rows, version=None):
    parts = [range(n, min(rows, n + rig.batch_rows)) for n in range(0, rows, rig.batch_rows)]
    rig.each(put, [(trunk, trunk.name, part, version) for part in parts])


def fork(rig, trunk):
    return rig.store.create_branch(fresh_name(), source=trunk.name).name


# Many merges at once. Each returns their time and, if asked to weigh, their bytes over the writes'.


def merge_crowd(rig, trunk, writes, added, weigh=False):
    empty = weigh and rig.stored()
    names = rig.each(staged, [(trunk, trunk.name, *each) for each in writes])
    written = weigh and rig.stored()
    seconds, answers = rig.at_once(merging, [(trunk, name) for name in names])
    expect("the merges' counts", sorted(answers), sorted((n, len(writes[0][0]) - n) for n in added))
    return seconds, weigh and (rig.stored() - written) / (written - empty)


def imports_at_once(rig, workers, shared, weigh=False):
    trunk, size = Trunk.create(rig.store), rig.batch_rows
    parts = [np.concatenate([np.arange(shared), rig.batch(n)[shared:]]) for n in range(workers)]
    added = [size] + [size - shared] * (workers - 1)
    cost = merge_crowd(rig, trunk, [(part,) for part in parts], added, weigh)
    trunk.check(rig.store, np.unique(parts))
    return cost


def attaches_at_once(rig, workers, replace):
    trunk, size = Trunk.create(rig.store), rig.batch_rows // 10
    numbers = np.arange(workers * size)
    put(rig.store, trunk, trunk.name, numbers)
    if replace:
        put(rig.store, trunk, trunk.name, numbers, 0)
    parts = np.random.default_rng(0).permutation(numbers).reshape(workers, size)
    cost = merge_crowd(rig, trunk, [(part, 1, replace) for part in parts], [size] * workers)
    trunk.check(rig.store, numbers, 1)
    return cost


@row(64, 256)
def replace(rig, workers):
    """Workers replace their own scattered tenth of a batch of values, and merge at once. Against a new key."""
    fresh, slow = (attaches_at_once(rig, workers, how)[0] for how in (False, True))
    return f"{ratio(slow, fresh)}, {workers / slow:.0f} merges/s"


@row(16, 64)
def shared_id(rig, workers):
    """Imports that all share one id merge at once."""
    (fresh, _), (slow, stored) = (imports_at_once(rig, workers, shared, weigh=True) for shared in (0, 1))
    return f"{ratio(slow, fresh)}, storing {stored:.1%} of the writes' bytes"


@row(16, 64)
def same_rows(rig, workers):
    """The same batch, on many branches, merges at once."""
    fresh, slow = (imports_at_once(rig, workers, shared)[0] for shared in (0, rig.batch_rows))
    return ratio(slow, fresh)


@row(250, 1000)
def crowd(rig, workers):
    """The time for each merge of those three, against that among 64."""
    kinds = {
        "replace": partial(attaches_at_once, rig, replace=True),
        "shared-id": partial(imports_at_once, rig, shared=1),
        "same-rows": partial(imports_at_once, rig, shared=rig.batch_rows),
    }
    costs = {name: [run(n)[0] / n for n in (workers, 64)] for name, run in kinds.items()}
    return ", ".join(f"{name} {ratio(*each)}" for name, each in costs.items())


# What earlier overlap leaves behind.


def time_get(rig, trunk, numbers):
    put(rig.store, trunk, trunk.name, [random.getrandbits(40) + 2**41])  # a trunk keeps moving
    snapshot, rows = rig.store.snapshot(trunk.name), trunk.table(numbers)
    get = partial(snapshot.get, rows["id"], rows.column_names)
    expect("get", get().equals(rows), True)
    return typical(get)


@row(100, 1000)
def abandoned(rig, copies):
    """Calls on a batch of which there are abandoned copies, with no gc. Against a batch with none."""

    def costs(copies):
        store, trunk, numbers = rig.store, Trunk.create(rig.store), rig.batch(0)
        empty, attaches, merges = fork(rig, trunk), [], []
        put(store, trunk, trunk.name, numbers)
        rig.each(staged, [(trunk, empty, numbers)] * copies)
        get, values = time_get(rig, trunk, numbers), trunk.table(numbers, 0)
        for n in range(5):
            attaches.append(timed(store.branch(trunk.name).attach, f"{PRODUCER}{n}", values))
            merges.append(cycle(store, trunk, trunk.table(numbers), source=empty))
            expect("the counts", (counts(attaches[-1][1])[::-1], merges[-1][1]), ((0, len(numbers)),) * 2)
        return get, median(each[0] for each in attaches), median(each[0] for each in merges)

    usual, slow = costs(0), costs(copies)
    pairs = zip(("get", "attach", "merge"), slow, usual, strict=True)
    return ", ".join(f"{name} {ratio(*pair)}" for name, *pair in pairs)


@row(30, 300)
def reruns(rig, times):
    """A get, after reruns that changed nothing."""
    trunk, numbers = Trunk.create(rig.store), rig.batch(0)
    put(rig.store, trunk, trunk.name, numbers)
    usual = time_get(rig, trunk, numbers)
    for _ in range(times):
        expect("a rerun's counts", put(rig.store, trunk, trunk.name, numbers), (0, len(numbers)))
    return f"get {ratio(time_get(rig, trunk, numbers), usual)}"


@row(100, 400)
def long_past(rig, times):
    """A fifth of a batch of values is replaced again and again: bytes over the values', and last over first."""
    trunk, numbers = Trunk.create(rig.store), np.arange(rig.batch_rows // 5)
    put(rig.store, trunk, trunk.name, numbers)
    main, before, seconds = rig.store.branch(trunk.name), rig.stored(), []
    for version in range(times):
        took, commit = timed(write, main, trunk.table(numbers, version), replace=True)
        expect("a replace's counts", counts(commit), (len(numbers), 0))
        seconds.append(took)
    stored = (rig.stored() - before) / (times * len(numbers) * 8)
    trunk.check(rig.store, numbers, times - 1)
    return f"bytes {stored:.1f}x, time {ratio(median(seconds[-10:]), median(seconds[:10]))}"


@row(3_000_000, 30_000_000)
def recut(rig, rows):
    """A rerun's batch is drawn from all of the trunk's. Against a fresh write, and a fresh merge."""
    store, trunk, size = rig.store, Trunk.create(rig.store), rig.batch_rows
    empty, main, draws = fork(rig, trunk), store.branch(trunk.name), np.random.default_rng(0)
    load(rig, trunk, rows)
    fresh = (np.arange(first, first + size) for first in itertools.count(rows, size))
    again = (draws.choice(rows, size, replace=False) for _ in itertools.count())

    def costs(batches, wanted):
        writes = [timed(write, main, trunk.table(next(batches))) for _ in range(5)]
        merges = [cycle(store, trunk, trunk.table(next(batches)), source=empty) for _ in range(5)]
        expect("the counts", {counts(each[1]) for each in writes} | {each[1] for each in merges}, {wanted})
        return median(each[0] for each in writes), median(each[0] for each in merges)

    usual, slow = costs(fresh, (size, 0)), costs(again, (0, size))
    expect("the rows", store.snapshot(trunk.name).count(), rows + 10 * size)
    return f"write {ratio(slow[0], usual[0])}, merge {ratio(slow[1], usual[1])}"


@row(1000, 10_000)
def old_duplicates(rig, writes):
    """A team's trunk merges one new row, long after it merged many writes that were duplicates."""

    def cost(writes):
        trunk, seconds = Trunk.create(rig.store), []
        team = fork(rig, trunk)
        put(rig.store, trunk, trunk.name, range(writes + 1))
        rig.each(put, [(trunk, team, [n]) for n in range(writes)])
        expect("the duplicates' merge", merging(rig.store, trunk, team)(), (0, writes))
        for n in range(writes + 1, writes + 16):
            put(rig.store, trunk, team, [n])
            took, answer = timed(merging(rig.store, trunk, team))
            expect("a later merge", answer, (1, 0))
            seconds.append(took)
        trunk.check(rig.store, np.arange(writes + 16))
        return median(seconds)

    usual = cost(0)
    return f"merge {ratio(cost(writes), usual)}"


@row(100, 400)
def changed_keys(rig, keys):
    """A scan of a producer's many keys, after a rerun changed 1% of their values."""
    store, trunk, draws = rig.store, Trunk.create(rig.store), np.random.default_rng(0)
    put(store, trunk, trunk.name, rig.batch(0))
    old = draws.random((keys, rig.batch_rows), np.float32)
    new = old + (draws.random(old.shape) < 0.01)

    def scan_after(values, added):
        columns = {f"k{n}": each for n, each in enumerate(values)}
        work = store.branch(fork(rig, trunk))
        patiently(work.attach, PRODUCER, {"id": trunk.ids(rig.batch(0)), **columns}, replace=True)
        expect("the merge's added", merging(store, trunk, work.name)()[0], added)
        scan = partial(store.snapshot(trunk.name).scan, [f"{PRODUCER}/{key}" for key in columns])
        expect("the values", np.array_equal(scan().read_all().columns, values), True)
        return typical(lambda: scan().read_all(), 3)

    usual = scan_after(old, old.size)
    return f"scan {ratio(scan_after(new, (old != new).sum()), usual)}"


@row(1000, 10_000)
def wide(rig, keys):
    """What a cycle of ten rows stores beside many keys. Against beside 100."""

    def stored(keys, cycles=200):
        trunk = Trunk.create(rig.store)
        put(rig.store, trunk, trunk.name, [0])
        values = {"id": trunk.ids([0]), **{f"feature_{n}": [0.5] for n in range(100)}}
        for n in range(keys // 100):
            rig.store.branch(trunk.name).attach(f"model@{n}", values)
        before = rig.stored()
        for first in range(1, 10 * cycles, 10):
            expect("the counts", cycle(rig.store, trunk, trunk.table(range(first, first + 10)))[1], (10, 0))
        return (rig.stored() - before) / cycles

    usual, many = stored(100), stored(keys)
    return f"bytes {many / usual:.1f}x ({many / 1e3:.1f} / {usual / 1e3:.1f} kB)"


@row(100, 1000)
def clips(rig, count):
    """What a merge stores when it brings clips of 128 KB, one of which the trunk has."""
    store, trunk = rig.store, Trunk.create(rig.store)
    audio = [os.urandom(CLIP_BYTES) for _ in range(count)]
    table = pa.table({"id": trunk.ids(range(count)), "payload": audio})
    work = stage(store, trunk.name, table)
    write(store.branch(trunk.name), table.slice(count // 2, 1))
    before = rig.stored()
    expect("the merge's counts", merging(store, trunk, work)(), (count - 1, 1))
    stored = rig.stored() - before
    expect("the clips", store.snapshot(trunk.name).get(table["id"]).equals(table), True)
    return f"{stored / 1e3:,.0f} kB, or {stored / (count * CLIP_BYTES):.2%} of the audio"


# Overlap beside other work.


def small_attach(store, trunk, shared):
    time.sleep(0.2)
    numbers = random.choice(shared)[:100]
    seconds, (added, unchanged) = cycle(store, trunk, trunk.table(numbers, 0))
    expect(
        "a small merge's counts", (added, unchanged) in {(len(numbers), 0), (0, len(numbers)), (0, 0)}, True
    )
    return seconds


@row(1_000_000, 5_000_000)
def big_merge(rig, rows):
    """A team's rows and key, 2% of which the trunk has, merge beside small merges on those. Against alone."""

    def cost(workers):
        trunk, size = Trunk.create(rig.store), rig.batch_rows
        team, firsts, overlap = fork(rig, trunk), range(0, rows, size), max(1, size // 50)
        shared = [range(first, first + overlap) for first in firsts]
        own = [range(rows + first + overlap, rows + first + size) for first in firsts]
        parts = [np.concatenate(pair) for pair in zip(shared, own, strict=True)]
        load(rig, trunk, rows)
        for version in (None, 0):
            rig.each(put, [(trunk, team, part, version) for part in parts])
        with rig.beside(small_attach, [(trunk, shared)] * workers) as steps:
            time.sleep(1)
            seconds, answer = timed(merging(rig.store, trunk, team))
        expect("the big merge's added and unchanged together", sum(answer), 2 * size * len(parts))
        numbers = np.concatenate([np.arange(rows), *own])
        trunk.check(rig.store, numbers, np.where(np.isin(numbers, parts), 0, np.nan))
        return seconds, [each[2] for each in steps]

    (alone, _), (beside, small) = cost(0), cost(2)
    return f"{ratio(beside, alone)}, the slowest of {len(small)} small merges {max(small):.2f} s"


def doomed_write(store):
    table = pa.table(
        {"id": [fresh_name() for _ in range(5)], "payload": [os.urandom(20_000) for _ in range(5)]}
    )
    patiently(store.delete_branch, stage(store, None, table), force=True)


@row(10, 30)
def forced_deletes(rig, writers):
    """Writers delete all their branches by force, during 12 collections: the worst of the last 6 and first 6."""
    before, seconds, sizes = rig.stored(), [], []
    with rig.beside(doomed_write, [()] * writers) as steps:
        for _ in range(12):
            time.sleep(rig.seconds / 10)
            seconds.append(timed(rig.store.gc)[0])
            sizes.append((rig.stored(lag=0) - before) / 1e6)
    early, late = max(sizes[:6]), max(sizes[6:])
    disk = f"disk {late / early:.1f}x ({late:.0f} / {early:.0f} MB)"
    return f"gc {ratio(max(seconds[6:]), max(seconds[:6]))}, {disk}, after {len(steps):,} writes"


@row(400, 4000)
def converge(rig, workers):
    """Workers all start a cycle at once, to run a half-finished job twice more. Against as many fresh cycles.

    Every other batch of the job had landed, and the rest lie on abandoned branches. Each rerun has its own cuts.
    """
    size, batches = rig.batch_rows, workers // 2
    fresh, again, lines = Trunk.create(rig.store), Trunk.create(rig.store), []
    recuts = [n * size + shift for n in range(batches) for shift in (size // 3, 2 * size // 3)]

    def run(trunk, firsts, total, version, added):
        seconds, answers = rig.at_once(cycling, [(trunk, first, size, total, version) for first in firsts])
        expect("the sum of added", sum(answer[1][0] for answer in answers), added)
        return seconds

    for name, version in (("import", None), ("attach", 0)):
        total = 2 * batches * size
        with rig.watching_memory() as usual_memory:
            usual = run(fresh, range(0, total, size), total, version, total)
        fresh.check(rig.store, np.arange(total), version)
        parts = [range(n * size, (n + 1) * size) for n in range(batches)]
        rig.each(put, [(again, again.name, part, version) for part in parts[::2]])
        rig.each(staged, [(again, again.name, part, version) for part in parts[1::2]])
        with rig.watching_memory() as memory:
            slow = run(again, recuts, batches * size, version, batches // 2 * size)
        again.check(rig.store, np.arange(batches * size), version)
        lines.append(f"{name} {ratio(slow, usual)}")
        if memory and usual_memory:
            lines.append(f"a node's peak {max(memory) / 1e9:.2f} / {max(usual_memory) / 1e9:.2f} GB")
    return ", ".join(lines)


def fresh_cycle(store, trunk, size):
    first = (1 + random.getrandbits(40)) << 20
    seconds, answer = cycle(store, trunk, trunk.table(np.arange(first, first + size)))
    expect("a clean merge's counts", answer, (size, 0))
    return seconds


def crash_loop(store, trunk, size, empty):
    """Reruns some of a job of four batches, and half of the time dies before it merges."""
    table = trunk.table((np.arange(size) + random.randrange(4 * size)) % (4 * size))
    if random.random() < 0.5:
        stage(store, empty, table)
        return 0
    added, unchanged = cycle(store, trunk, table, source=empty)[1]
    expect("a rerun's added and unchanged together", added + unchanged, size)
    return added


@row(8, 32)
def storm(rig, workers):
    """The p99 of clean cycles beside workers that crash and rerun. Against alone, and beside fresh cycles."""
    trunk, size = Trunk.create(rig.store), rig.batch_rows

    def p99(step, arguments):
        before, times = rig.store.snapshot(trunk.name).count(), []
        with rig.beside(step, arguments) as steps:
            end = time.monotonic() + rig.seconds
            while time.monotonic() < end:
                times.append(timed(fresh_cycle, rig.store, trunk, size))
        added = sum(size if step is fresh_cycle else each[2] for each in steps) + len(times) * size
        expect("the rows", rig.store.snapshot(trunk.name).count(), before + added)
        return np.percentile(times, 99, axis=0)

    empty = fork(rig, trunk)
    fresh_cycle(rig.store, trunk, size)
    alone, busy = p99(fresh_cycle, []), p99(fresh_cycle, [(trunk, size)] * workers)
    stormy = p99(crash_loop, [(trunk, size, empty)] * workers)
    return ", ".join(
        f"{name} {ratio(stormy[n], alone[n])} or {stormy[n] / busy[n]:.1f}x beside fresh"
        for n, name in enumerate(["cycle", "merge"])
    )


def choice(text):
    name, _, sizes = text.partition("=")
    if name not in ROWS:
        raise ValueError(name)
    return name, [int(size) for size in sizes.split(",")] if sizes else ROWS[name][1]


def main():
    listing = (f"{name}={a},{b}\n    {run.__doc__.splitlines()[0]}" for name, (run, (a, b)) in ROWS.items())
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="\n".join(listing), formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("rows", nargs="*", type=choice, metavar="ROW", help="Default: all of those below.")
    parser.add_argument("--store", default=os.environ.get("HEDGEROW_STORE"), help="Default: HEDGEROW_STORE.")
    parser.add_argument("--processes", type=int, default=8, help="Of clients. Default: 8.")
    parser.add_argument("--batch-rows", type=int, default=10_000, help="Default: 10,000.")
    parser.add_argument("--seconds", type=float, default=10, help="Of each part of a storm. Default: 10.")
    options = parser.parse_args()
    for name, sizes in options.rows or map(choice, ROWS):
        print(f"{name:<15}", end="", flush=True)
        for size in sizes:
            with tempfile.TemporaryDirectory(
                prefix="hedgerow-overlap-", ignore_cleanup_errors=True
            ) as folder:
                rig = Rig(options.store or folder, options.processes, options.batch_rows, options.seconds)
                with contextlib.closing(rig):
                    if options.store and name in WEIGHED:
                        rig.store.gc()  # or earlier rows' garbage would go meanwhile, and hide bytes
                    result = ROWS[name][0](rig, size)
            timeouts = f", {rig.timeouts.value} TIMEOUTS" if rig.timeouts.value else ""
            print(f" | {size:,}: {result}{timeouts}", end="", flush=True)
        print()


if __name__ == "__main__":
    main()
