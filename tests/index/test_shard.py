"""The index answers as a plain list of claims would, whatever happens to its files."""

import asyncio
import os
import random

import numpy as np
import pytest

from hedgerow import _native
from hedgerow.format.claims import POSITION_BITS, Claims
from hedgerow.format.segment import CLAIM
from hedgerow.index import run, shard, table
from hedgerow.index.shard import Shard, due_to_merge
from hedgerow.index.table import Table

SIPHASH_VECTORS = {
    0: "a3817f04ba25a8e66df67214c7550293",
    1: "da87c1d86b99af44347659119b22fc45",
    7: "a1f1ebbed8dbc153c0b84aa61ff08239",
    8: "3b62a9ba6258f5610f83e264f31497b4",
    15: "5493e99933b0a8117e08ec0f97cfc3d9",
    63: "5150d1772f50834a503e069a973fbd7c",
}


@pytest.mark.parametrize("length", SIPHASH_VECTORS)
def test_siphash_gives_its_authors_vectors(length):
    digest = _native.hash_strings(bytes(range(16)), np.array([0, length], np.int32), bytes(range(length)))
    assert digest.hex() == SIPHASH_VECTORS[length]


@pytest.mark.parametrize("offsets", [[0, 5], [2, 1], [-1, 0], []])
def test_offsets_outside_the_text_are_refused(offsets):
    with pytest.raises(ValueError, match="offsets"):
        _native.hash_strings(bytes(16), np.array(offsets, np.int32), b"abcd")


class ModelLog:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.keys = [0, 2**64 - 1, *(self.random.getrandbits(64) for _ in range(200))]
        self.segments = []

    def append(self, count):
        claims = np.zeros(count, CLAIM)
        claims["key"] = np.array(self.random.choices(self.keys, k=count), np.uint64)
        claims["detail"], claims["position"] = self.random.choices(range(1, 8), k=count), range(count)
        self.segments.append(claims)

    async def read(self, first, upto):
        await asyncio.sleep(0)
        return [claims.tobytes() for claims in self.segments[first - 1 :][: self.random.randint(1, 9)]]

    def table(self, first, last):
        made = Table(first)
        for claims in self.segments[first - 1 : last]:
            made.add(claims.tobytes())
        return made

    async def check(self, index, upto):
        exact = self.random.random() < 0.5
        details = self.random.choices(range(1, 8), k=len(self.keys))
        asked = {key: (at, detail) for at, (key, detail) in enumerate(zip(self.keys, details, strict=True))}
        found = await index.probe(
            Claims(np.array(self.keys, np.uint64), np.array(details, np.uint64), exact), upto
        )
        expected = [
            (asked[key][0], detail, number << POSITION_BITS | position)
            for number, claims in enumerate(self.segments[:upto], 1)
            for key, detail, position in claims[["key", "detail", "position"]].tolist()
            if (detail == asked[key][1] if exact else detail & asked[key][1])
        ]
        columns = (column.tolist() for column in found.take(found.numbers() <= upto))
        assert sorted(zip(*columns, strict=True)) == sorted(expected)


def injure(rng, path):
    """In place, so that a process that has mapped the file sees it."""
    with path.open("r+b", buffering=0) as file:
        at = rng.choice([rng.randrange(16), rng.randrange(os.fstat(file.fileno()).st_size + 1)])
        match rng.randrange(4):
            case 0:
                file.truncate(at)
            case 1:
                path.unlink(missing_ok=True)
            case 2:
                os.pwrite(file.fileno(), bytes(len(os.pread(file.fileno(), 4096, at))), at)
            case _:
                flipped = [byte ^ 1 << rng.randrange(8) for byte in os.pread(file.fileno(), 1, at)]
                os.pwrite(file.fileno(), bytes(flipped), at)


async def settled():
    await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})
    if len(asyncio.all_tasks()) > 1:
        await settled()


@pytest.mark.parametrize("seed", range(8))
def test_shards_that_share_a_folder_restart_and_are_damaged(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(table, "FULL_CLAIMS", 400)
    monkeypatch.setattr(table, "FULL_SEGMENTS", 12)
    monkeypatch.setattr(shard, "FAN_IN", 3)
    monkeypatch.setattr(shard, "LARGE_RUN_CLAIMS", 1000)

    async def main():
        log = ModelLog(seed)
        rng, shards = log.random, [Shard(tmp_path, log.read) for _ in range(3)]
        for _ in range(60):
            for _ in range(rng.randint(1, 6)):
                log.append(rng.choice([0, 1, 10, 100]))
            if rng.random() < 0.2:
                shards[rng.randrange(3)] = Shard(tmp_path, log.read)
            if seed and rng.random() < 0.4:
                await settled()
                if files := sorted(tmp_path.glob(f"*{run.SUFFIX}")):
                    try:
                        injure(rng, rng.choice(files))
                    except FileNotFoundError:
                        continue
            ends = len(log.segments), rng.randint(0, len(log.segments))
            await asyncio.gather(*(log.check(rng.choice(shards), upto) for upto in ends))
        await settled()
        if not seed:
            spans = sorted(map(run.span_of, tmp_path.glob(f"*{run.SUFFIX}")))
            assert spans[0][0] == 1
            assert all(
                first <= max(last for _, last in spans[:at]) + 1 for at, (first, _) in enumerate(spans) if at
            )
        # The last injury may have taken the only file. The shards must still be writing new ones.
        before = len(log.segments)
        for _ in range(2 * table.FULL_SEGMENTS):
            log.append(10)
        await asyncio.gather(*(log.check(each, len(log.segments)) for each in shards))
        await settled()
        assert any(run.span_of(path)[1] > before for path in tmp_path.glob(f"*{run.SUFFIX}"))

    asyncio.run(main())


def test_overlapping_files_give_each_claim_once(tmp_path):
    async def main():
        log = ModelLog(0)
        for _ in range(30):
            log.append(1000)
        for first, last in (1, 10), (1, 4), (6, 20), (15, 18), (20, 26), (29, 30):
            run.write([log.table(first, last)], tmp_path / "scratch", durable=False)
        index = Shard(tmp_path, log.read)
        assert index.position == 26
        await log.check(index, 30)
        await settled()

    asyncio.run(main())


def test_a_merge_of_files_leaves_out_the_claims_of_collected_segments(tmp_path):
    log = ModelLog(0)
    for _ in range(4):
        log.append(500)
    chain = [log.table(number, number) for number in range(1, 5)]
    whole_bytes = run.write(chain, tmp_path / "merge.tmp", durable=True).path.stat().st_size
    merged = run.write(chain, tmp_path / "merge.tmp", durable=True, dropped=bytes([0, 1, 0, 1]))
    details = np.concatenate(log.segments[1::2])["detail"]
    assert merged.path.stat().st_size == whole_bytes - np.where(np.bitwise_count(details) == 1, 11, 19).sum()
    log.segments[1] = log.segments[3] = np.zeros(0, CLAIM)

    async def check():
        await log.check(Shard(tmp_path, log.read), 4)

    asyncio.run(check())


def test_files_of_the_released_layout_are_deleted_and_never_read(tmp_path):
    log = ModelLog(0)
    log.append(100)
    empty_run = bytes(16) + bytes(range(32))
    (tmp_path / "1-1.run").write_bytes(empty_run)

    async def main():
        index = Shard(tmp_path, log.read)
        assert index.position == 0
        await log.check(index, 1)

    asyncio.run(main())
    assert not (tmp_path / "1-1.run").exists()


def test_a_run_that_a_power_cut_left_as_zeros_is_read_again_alone(tmp_path, monkeypatch):
    monkeypatch.setattr(table, "FULL_SEGMENTS", 10)
    log, asked = ModelLog(0), []
    for _ in range(40):
        log.append(100)
    runs = [run.write([log.table(at, at + 9)], tmp_path / "scratch", durable=False) for at in (1, 11, 21, 31)]
    runs[1].path.write_bytes(bytes(runs[1].path.stat().st_size))

    async def read(first, upto):
        if first > len(log.segments):  # The files may be adopted just before this read begins.
            return []
        asked.append(first)
        await asyncio.gather(*set(index._jobs.values()) - {asyncio.current_task()})
        return [log.segments[first - 1].tobytes()]

    async def main():
        nonlocal index
        index = Shard(tmp_path, read)
        await log.check(index, 40)
        await settled()

    index = None
    asyncio.run(main())
    assert set(range(11, 21)) <= set(asked) <= set(range(11, 22))


def test_a_backlog_of_runs_is_merged_from_its_start():
    sizes = [1 << 20] * 500
    while merged := sizes[due := due_to_merge(sizes)]:
        sizes[due] = [sum(merged)]
    assert len(sizes) == 7
    assert max(sizes) <= shard.MAX_RUN_CLAIMS
