"""With unions of coverage, an attach finds exactly the rivals that a comparison with every segment finds."""

import asyncio
import os
import shutil
from contextlib import suppress

import numpy as np
import pytest
from test_runs import write
from test_shard import ModelLog, injure, settled, small  # noqa: F401

from hedgerow.format import claims as format_claims
from hedgerow.format.claims import POSITION_BITS, SLOTS, Claims, claim_addresses, pack_claims
from hedgerow.format.segment import CLAIM
from hedgerow.index import _native, cover, guides, interface, run, table
from hedgerow.index.chain import Link, Search, Sources
from hedgerow.index.shard import Shard


def attach(log, producer, addresses):
    packed, _ = pack_claims(claim_addresses(producer, np.unique(addresses)))
    log.segments.append((np.frombuffer(packed, CLAIM), False))


async def ask(log, shard, number):
    if segment := (await log.read(number, 1))[0]:
        await log.check_rivals(shard, segment, log.random.choice([number - 1, len(log.segments)]))
        own = log.segments[number - 1][0]
        own = own[shard._slots >> own["key"] % SLOTS & 1 == 1]
        found = (await shard.probe(Claims(own["key"], own["detail"], exact=False), number)).spread()
        assert sorted(found.queries[found.numbers() == number]) == list(range(len(own)))


@pytest.fixture
def spared(small, monkeypatch):  # noqa: F811
    """For each search that had a union, how many runs it spoke for."""
    monkeypatch.setattr(guides, "LEAST_LOOKS", 100)
    counts, search = [], Sources.search

    def counting(self, searches):
        counts.extend(sum(each.sieve.united) for each in searches if each.sieve)
        return search(self, searches)

    monkeypatch.setattr(Sources, "search", counting)
    return counts


@pytest.mark.parametrize("seed", range(12))
def test_through_restarts_damage_copies_and_rebuilds(tmp_path, spared, monkeypatch, seed):
    monkeypatch.setattr(cover, "MOST_SHARED_CLAIMS", 1500)
    monkeypatch.setattr(table, "FULL_SEGMENTS", 3)
    if seed % 4 == 3:  # Some segments then lie across two regions.
        monkeypatch.setattr(guides, "REGION_BITS", 14)
    if seed % 3 == 2:  # The two producers' words then lie among each other, where the numbers wrap around.
        monkeypatch.setattr(format_claims, "_seed_of", lambda producer: 2**64 - 10_000 - ord(producer))
    log, draws = ModelLog(seed), np.random.default_rng(seed)
    rng, rows = log.random, (np.arange(1, 21)[:, None] << POSITION_BITS | np.arange(1000)).ravel()

    def start(at):
        held = rng.getrandbits(32) | 1 if seed % 2 else interface.ALL
        return Shard(tmp_path / str(at), log, held, is_lasting=seed % 3 == 1)

    async def main():
        shards = [start(0), start(1)]
        for _ in range(200):
            near = rows[(first := rng.randrange(len(rows))) : first + rng.choice([1, 100, 5000, len(rows)])]
            if log.segments and rng.random() < 0.1:
                log.repeat(rng.randint(1, len(log.segments)))
            else:
                attach(log, rng.choice("pq"), draws.choice(near, rng.choice([1, 20, 100])))
            at, event = rng.randrange(2), rng.randrange(50)
            if event == 0:
                shards[at] = start(at)
            elif event < 3:
                await shards[at].rebuild()
                await settled()
                for path in (tmp_path / str(1 - at)).glob(f"*{run.SUFFIX}") if event == 1 else ():
                    if run.Extent.of(path.name).slots & shards[at]._slots:
                        shutil.copy(path, copy := tmp_path / "copy")
                        copy.rename(tmp_path / str(at) / path.name)
                await shards[at]._adopt_files()
            elif event < 6:
                await settled()
                if files := sorted(tmp_path.glob(f"*/*{run.SUFFIX}")):
                    injure(rng, rng.choice(files))
            elif event < 10:
                log.gone.add(rng.randint(1, len(log.segments)))
            numbers = len(log.segments), rng.randint(1, len(log.segments))
            await asyncio.gather(*(ask(log, shard, number) for shard in shards for number in numbers))
            if event > 40:
                await settled()
        await settled()

    asyncio.run(main())
    assert np.count_nonzero(spared) > 30


def test_an_attach_without_rivals_reads_no_run_and_an_idle_producer_keeps_nothing(
    tmp_path, spared, monkeypatch
):
    log, order = ModelLog(0), np.random.default_rng(0).permutation(1000).reshape(-1, 20)

    async def main():
        shard = Shard(tmp_path, log)
        for number in range(1, 29):
            attach(log, "p", order[number])
            await ask(log, shard, number)
            await settled()
        for path in (files := set(tmp_path.glob(f"*{run.SUFFIX}"))):
            with path.open("r+b") as file:
                file.write(bytes(path.stat().st_size))
        attach(log, "p", order[0])
        await log.check_rivals(shard, (await log.read(29, 1))[0], 28)
        assert not len((await shard.probe(claim_addresses("p", np.sort(order[40])), 29)).queries)
        assert len(files) == 2
        assert all(path.exists() for path in files)
        assert len(log.fetched) <= 29
        assert shard._unions.size_bytes
        monkeypatch.setattr(guides, "_IDLE_SECONDS", 0)
        await shard.advance()
        assert not shard._unions.size_bytes

    asyncio.run(main())


def runs_of(folder, batches, count):
    runs = []
    for at, some in enumerate(np.split(batches, count)):
        made = table.Memtable(1 + at * len(some))
        for batch in some:
            made.add(pack_claims(claim_addresses("p", np.sort(batch)))[0], False)
        runs.append(write(folder, [made]))
    return runs


def union_of(runs, earlier=None):
    region = _native.word(int(claim_addresses("p", np.arange(1)).keys[0])) >> guides.REGION_BITS
    return guides.Union(region, interface.ALL, runs, earlier)


def test_a_value_takes_under_2_bytes_of_memory_early_and_a_quarter_of_one_at_the_end(tmp_path):
    rows = (np.arange(1, 200, 2)[:, None] << POSITION_BITS | np.arange(10_000)).ravel()
    runs = runs_of(tmp_path, np.random.default_rng(0).permutation(rows).reshape(100, -1), 10)
    assert (early := union_of(runs[:1])).size_bytes < 2 * len(rows) / 10
    assert union_of(runs, early).size_bytes < len(rows) / 4
    merged = write(tmp_path, runs).parts
    assert merged.ending - merged.coverage < len(rows) / 4
    assert merged.ending < 5 * len(rows)


@pytest.mark.parametrize("seed", range(3))
def test_damage_to_a_run_never_leaves_a_bit_out_of_a_union(tmp_path, seed):
    rng, made = np.random.default_rng(seed), table.Memtable(1)
    claims = [claim_addresses(name, np.unique(rng.integers(1 << 22, size=5000))) for name in "abpcd"]
    for each in claims:
        made.add(pack_claims(each)[0], False)
    path, asked, noticed = write(tmp_path, [made]).path, claims[2], 0
    whole = path.read_bytes()
    for _ in range(100):
        mapped, union = run.Run(path), None
        at = int(rng.integers(mapped.parts.coverage, mapped.parts.ending - 64))
        with path.open("r+b", buffering=0) as file:
            os.pwrite(file.fileno(), [bytes([whole[at] ^ 1 << at % 8]), bytes(64), b"\xff" * 64][at % 3], at)
            with suppress(run.Damaged):
                union = union_of([mapped])
            os.pwrite(file.fileno(), whole, 0)
        noticed += union is None
        if union:
            sources = Sources([(Link(mapped, 0), interface.ALL)])
            assert sources.search([Search(asked, sieve=union.sieve(sources)[0])]) == [sources.probe(asked)]
    assert 5 < noticed < 95
