"""The CPU that a cycle costs a first holder and a standby of one share of four, with no network.

    python benchmarks/index_holder.py FOLDER MILLIONS_OF_ROWS [CYCLES [CYCLES_A_SECOND [ROLE...]]]

The messages are made beforehand, with the rows and the mix of `hedgerow bench`, and every answer is checked.
The share's files take 3.5 bytes for each row of the store, and the messages 40 kB a cycle.
"""

import asyncio
import gc
import os
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop
from msgspec import msgpack

from hedgerow.bench.data import Producer, scramble
from hedgerow.bench.plan import FAMILIES, zipf
from hedgerow.cluster.indexing.hearing import HearingFeed
from hedgerow.cluster.indexing.holding import Answerer
from hedgerow.cluster.indexing.protocol import Announcement, Probe, Questions, Rivals
from hedgerow.format import claims as forms
from hedgerow.format.claims import POSITION_BITS, Claims
from hedgerow.format.segment import Segment
from hedgerow.index import chain, table
from hedgerow.index.feed import checkpoint
from hedgerow.index.shard import Shard

SHARES, SLOTS, ROWS = 4, 0xFF, 10_000
OWN_ROWS = ROWS // SHARES
ROUND_CYCLES, MESSAGE_CYCLES, STANDBY_ROUNDS = 60, 5, 4


def ids_of(rows):
    """Every fourth row is in this share."""
    keys = scramble(rows.astype(np.uint64))
    return Claims(keys & ~np.uint64(24), scramble(keys), True)


def addresses_of(rows):
    return rows // ROWS + 1 << POSITION_BITS | rows % ROWS


def own(rows):
    return rows[rows % SHARES == 0]


class Log:
    def __init__(self):
        self.entries, self.end = [], 0

    def append(self, claims, producer=None):
        packed, bounds = forms.pack_claims(claims)
        stored = np.frombuffer(packed, [("claim", "V16"), ("position", "u2")]).copy()
        stored["position"] *= SHARES if claims.exact else 1
        ends = np.repeat(np.array(bounds[1:], np.uint32), 2).tobytes()
        segment = Segment(os.urandom(20).hex(), ROWS, producer, ("id",), 0, ends, 0, 0, 0, os.urandom(16))
        self.entries.append(msgpack.encode(segment))
        return segment, stored.tobytes()

    async def follow(self, first, upto):
        return await self.read(first, 512)

    async def read(self, first, count):
        decode = msgpack.Decoder(Segment).decode
        return list(map(decode, self.entries[first - 1 : min(first - 1 + count, self.end)]))

    async def collected(self, first, last):
        return b""


def load(log, folder, rows):
    while (done := len(log.entries) * ROWS) < rows:
        filling = table.Memtable(len(log.entries) + 1, SLOTS, table.room_in(done // SHARES))
        while not filling.is_full and (done := len(log.entries) * ROWS) < rows:
            segment, packed = log.append(ids_of(np.arange(done, done + ROWS, SHARES)))
            arrivals = [table.Arrival(packed, checkpoint=checkpoint(segment))]
            filling.count_in(arrivals, filling.insert(arrivals, False))
        chain.write([filling], SLOTS, folder / "save.tmp", durable=False)


def make_rounds(log, rows, cycles):
    """For each message: its look-ups with their answers, its claims, and its questions about rivals."""
    draws, loaded, attaches = np.random.default_rng(0), len(log.entries), {}
    weights = zipf(FAMILIES) / zipf(FAMILIES).sum()

    def cycle():
        if (kind := draws.choice(["import", "import", "neighbours", "scattered"])) == "import":
            first = len(log.entries) * ROWS
            return None, *log.append(ids_of(np.arange(first, first + ROWS, SHARES)))
        family = f"{kind}{draws.choice(FAMILIES, p=weights)}"
        attaches[family] = attaches.get(family, -1) + 1
        version, batch = divmod(attaches[family], rows // ROWS)
        producer = Producer(f"{family}-{version}", kind == "scattered", rows // ROWS, ROWS)
        numbers = producer.numbers(batch).astype(np.int64)
        claims = forms.claim_addresses(producer.name, np.sort(addresses_of(numbers)))
        ((_, keys, details, places),) = forms.divide(ids_of(own(numbers)), bytes(32))
        sought = Probe(loaded, True, keys, details), places, own(numbers)
        return sought, *log.append(claims.take(claims.slots() < 8), producer.name)

    def message():
        first, made = len(log.entries) + 1, [cycle() for _ in range(MESSAGE_CYCLES)]
        claims = {it.object: forms.squeeze(it.producer, packed, SLOTS) for _, it, packed in made}
        rivals = [Rivals(number - 1, number, it) for number, (_, it, _) in enumerate(made, first)]
        sought = [it for it, _, _ in made if it]
        asked = Questions("", SLOTS, rivals, [it[0] for it in sought], 0, claims)
        return msgpack.encode(asked), msgpack.encode(Announcement(SLOTS, claims)), [it[1:] for it in sought]

    return [[message() for _ in range(ROUND_CYCLES // MESSAGE_CYCLES)] for _ in range(cycles // ROUND_CYCLES)]


async def settle(shard):
    while jobs := [it for it in shard._jobs.values() if not it.done()]:
        await asyncio.wait(jobs)


async def hold(role, log, folder, rounds, rate):
    log.end = len(log.entries) - len(rounds) * ROUND_CYCLES
    feed = HearingFeed(log, SLOTS, None)
    shard = Shard(folder, feed, SLOTS, is_lasting=True)
    answerer, answered, loop = Answerer(feed, shard), [], asyncio.get_running_loop()
    await shard.reach(log.end)
    await shard.advance()
    await settle(shard)
    decode = msgpack.Decoder(Questions if role == "first" else Announcement).decode

    async def ask(body, sought):
        answered.append((await answerer.answer(decode(body)), sought))

    print("measuring", role, os.getpid(), flush=True)
    began, asking = (loop.time(), time.process_time(), time.thread_time()), []
    for at, messages in enumerate(rounds, 1):
        log.end += ROUND_CYCLES
        if role == "first":
            asking += [loop.create_task(ask(body, sought)) for body, _, sought in messages]
        else:
            for _, body, _ in messages:
                feed.hear(decode(body).claims)
            if at % STANDBY_ROUNDS == 0 or at == len(rounds):
                await shard.reach(log.end)
        await asyncio.sleep(began[0] + at * ROUND_CYCLES / rate - loop.time())
    await asyncio.gather(*asking)
    made = len(rounds) * ROUND_CYCLES / (loop.time() - began[0])
    if shard._cover.open_table:
        shard._cover.open_table.is_sealed = True
        shard._arrange()
        shard._start(shard._save)
    await settle(shard)
    cycles = len(rounds) * ROUND_CYCLES
    spent = (time.process_time() - began[1]) / cycles * 1e6, (time.thread_time() - began[2]) / cycles * 1e6
    print(
        f"{role}: {spent[0]:.0f} µs a cycle, {spent[1]:.0f} on its loop, at {made:.0f} a second", flush=True
    )
    for answers, sought in answered:
        assert all(len(it) <= 1 for it in answers.rivals)
        for found, (places, rows) in zip(answers.probes, sought, strict=True):
            matches = forms.unsqueeze_matches([(found.squeezed, 0, places)], ids_of(rows))
            assert np.array_equal(matches.addresses, addresses_of(rows))
    return spent[0] * (1 if role == "first" else 2)


def main(parent, millions, cycles=12_000, rate=1500, *roles):
    log, rows, total = Log(), int(millions) * 10**6, 0
    with tempfile.TemporaryDirectory(dir=parent) as name:
        load(log, loaded := Path(name), rows)
        rounds = make_rounds(log, rows, int(cycles))
        gc.freeze()
        gc.set_threshold(20_000)
        for role in roles or ("first", "standby"):
            with tempfile.TemporaryDirectory(dir=parent) as folder:
                for path in loaded.iterdir():
                    Path(folder, path.name).hardlink_to(path)
                total += uvloop.run(hold(role, log, Path(folder), rounds, int(rate)))
            gc.collect()
            table.free_spare()
    print(f"{SHARES * total / 1e3:.2f} ms a cycle for all shares, with two standbys each")


if __name__ == "__main__":
    main(*sys.argv[1:])
