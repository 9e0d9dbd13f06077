"""Nanoseconds a claim in the index's native steps, for one share of four with the mix of `hedgerow bench`.

    python benchmarks/index_native.py FOLDER [RUNS [MILLIONS_OF_ROWS]]

Values are attached to that many rows. The fewer they are, the more claims a word has.
"""

import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from index_shard import Load

from hedgerow.format.claims import pack_claims
from hedgerow.index import chain, guides, table
from hedgerow.index.chain import Link, Sources


def main(folder, run_count=3, millions=10):
    load, runs, known, guided = Load(millions=millions), [], [], guides.Guides(0xFF)
    spent, counts = Counter(), Counter()

    def timed(name, count, work, *args, **options):
        began = time.thread_time_ns()
        result = work(*args, **options)
        spent[name] += time.thread_time_ns() - began
        counts[name] += count
        return result

    def fill(is_timed):
        table.prepare(room := table.room_in(0))
        filling = table.Memtable(runs[-1].last + 1 if runs else 1, load.slots, room)
        links = [(Link(it, it.first), load.slots) for it in (*runs, filling)]
        saved, every = Sources(links[:-1]), Sources(links, filling)
        while not filling.is_full:
            load.waits.append(None)
            kind = load.draws.choice(["ids", "ids", "neighbours", "scattered"])
            claims = load.ids(load.rows) if kind == "ids" else load.values(kind == "scattered")[0]
            timed(f"add {kind}", len(claims.keys), filling.add, pack_claims(claims)[0], claims.exact)
            known.extend([claims] * claims.exact)
            if is_timed and claims.exact:
                assert not timed("new ids", len(claims.keys), saved.probe, claims)
            elif is_timed:
                ids = known[load.draws.integers(len(known))]
                assert len(timed("look-ups", len(ids.keys), every.probe, ids)) == 24 * len(ids.keys)
        return filling

    for _ in range(run_count):
        runs.append(chain.write([fill(False)], load.slots, folder / "tmp", durable=False))
    spent.clear(), counts.clear()
    while due := guided.assign(runs):
        for each in due[1]:
            timed("guide", each.id_count, due[0].add, each)
    last = fill(True)
    timed("save", last.size, chain.write, [last], load.slots, folder / "tmp", durable=False)
    print(*(f"{name} {spent[name] / counts[name]:.0f}" for name in sorted(spent)), sep=", ")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as name:
        main(Path(name), *map(int, sys.argv[2:]))
