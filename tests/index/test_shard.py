"""The index answers as a plain list of claims would, whatever happens to its files."""

import asyncio
import os
import random
from types import SimpleNamespace

import numpy as np
import pytest
from xxhash import xxh3_128_digest

from hedgerow.errors import Unavailable
from hedgerow.format import _native
from hedgerow.format.claims import POSITION_BITS, SLOTS, Claims
from hedgerow.format.segment import CLAIM
from hedgerow.index import chain, cover, feed, histories, interface, run, table, twins
from hedgerow.index.feed import Feed
from hedgerow.index.run import Extent, Run
from hedgerow.index.shard import Shard
from hedgerow.index.table import Memtable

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


class ModelLog(Feed):
    """A log, and the feed of it."""

    def __init__(self, seed):
        super().__init__(self)
        self.random = random.Random(seed)
        self.keys = [0, 2**64 - 1, *(self.random.getrandbits(64) for _ in range(200))]
        self.segments = []
        self.gone = set()
        self.fetched = []
        """The number and the slots of each read of claims."""

    def append(self, count):
        claims = np.zeros(count, CLAIM)
        claims["key"] = np.array(self.random.choices(self.keys, k=count), np.uint64)
        claims["detail"], claims["position"] = self.random.choices(range(1, 8), k=count), range(count)
        self.segments.append((claims, self.random.random() < 0.5))

    def repeat(self, number):
        self.segments.append(self.segments[number - 1])

    async def read(self, first, count):
        return [
            None
            if number in self.gone
            else SimpleNamespace(
                number=number,
                object=f"{number:x}",
                size=len(claims),
                claim_count=len(claims),
                claims_ids=exact,
                producer=None,
                claims_hash=xxh3_128_digest(claims.tobytes()),
            )
            for number, (claims, exact) in enumerate(self.segments[first - 1 :][:count], first)
        ]

    async def follow(self, first, upto):
        await asyncio.sleep(0)
        return await self.read(first, self.random.randint(1, 9))

    async def collected(self, first, last):
        return bytes(number in self.gone for number in range(first, last + 1))

    async def claims(self, segment, held):
        await asyncio.sleep(0)
        if segment.number in self.gone:
            raise Unavailable("collected")
        self.fetched.append((segment.number, held))
        return self.segments[segment.number - 1][0].tobytes()

    def save(self, folder, first, last):
        made = Memtable(first)
        for number, (claims, exact) in enumerate(self.segments[first - 1 : last], first):
            made.add(claims.tobytes(), exact, checkpoint=number)
        return chain.write([made], interface.ALL, folder / "scratch", durable=False)

    async def check(self, index, upto):
        for exact in True, False:
            keys = [key for key in self.keys if index._slots >> key % SLOTS & 1]
            details = self.random.choices(range(1, 8), k=len(keys))
            asked = {key: (at, detail) for at, (key, detail) in enumerate(zip(keys, details, strict=True))}
            found = await index.probe(
                Claims(np.array(keys, np.uint64), np.array(details, np.uint64), exact), upto
            )
            kept = [number for number in range(1, upto + 1) if number not in self.gone]
            expected = [
                (asked[key][0], detail, number << POSITION_BITS | position)
                for number in kept
                if self.segments[number - 1][1] == exact
                for key, detail, position in self.segments[number - 1][0].tolist()
                if key in asked and (detail == asked[key][1] if exact else detail & asked[key][1])
            ]
            assert set(kept) & set(found.segments().tolist()) == {it[2] >> POSITION_BITS for it in expected}
            found = found.spread()
            columns = (column.tolist() for column in found.take(np.isin(found.numbers(), kept))[:3])
            assert sorted(zip(*columns, strict=True)) == sorted(expected)
        if upto < len(self.segments) and (segment := (await self.read(upto + 1, 1))[0]):
            await self.check_rivals(index, segment, self.random.choice([upto, len(self.segments)]))

    async def check_rivals(self, index, segment, upto):
        claims, exact = self.segments[segment.number - 1]
        claims = claims[[index._slots >> key % SLOTS & 1 == 1 for key in claims["key"].tolist()] or slice(0)]
        found = await index.overlapping(
            segment.number, segment, Claims(claims["key"], claims["detail"], exact), upto
        )
        for number, (others, are_exact) in enumerate(self.segments[:upto], 1):
            ours, theirs = claims["detail"][:, None], others["detail"]
            meet = (claims["key"][:, None] == others["key"]) & (
                ours == theirs if exact else ours & theirs != 0
            )
            assert number in self.gone or (number in found) == (are_exact == exact and meet.any())


@pytest.fixture
def small(monkeypatch):
    monkeypatch.setattr(table, "FULL_CLAIMS", 400)
    monkeypatch.setattr(table, "FULL_SEGMENTS", 10)
    monkeypatch.setattr(cover, "FAN_IN", 3)
    monkeypatch.setattr(os, "fsync", lambda _: None)


def saved(folder):
    return [Run(path) for path in folder.glob(f"*{run.SUFFIX}")]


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


@pytest.mark.parametrize("seed", range(24))
def test_shards_that_share_a_folder_restart_and_are_damaged(tmp_path, small, monkeypatch, seed):
    """Meanwhile segments are repeated and collected, and with some seeds the shards change their slots."""
    monkeypatch.setattr(cover, "MOST_SHARED_CLAIMS", 1500)
    if seed >= 16:
        monkeypatch.setattr(twins, "KEPT_HOLDERS", 3)
        monkeypatch.setattr(feed, "KEPT", 2)
        monkeypatch.setattr(histories, "PROOF_SEGMENTS", 2)

    async def main():
        log = ModelLog(seed)
        rng, mine = log.random, interface.ALL if seed < 2 else 0xF000000F

        def start():
            held = mine & (rng.getrandbits(SLOTS) | 1) if seed % 2 else mine
            return Shard(tmp_path, log, held, checkpointed=seed % 4 < 2, is_lasting=seed % 3 == 1)

        shards = [start() for _ in range(3)]
        for _ in range(50):
            for _ in range(rng.randint(1, 6)):
                if log.segments and rng.random() < 0.4:
                    log.repeat(rng.randint(1, rng.choice([min(12, len(log.segments)), len(log.segments)])))
                else:
                    log.append(rng.choice([0, 1, 20, 100]))
            if rng.random() < 0.2:
                shards[rng.randrange(3)] = start()
            if seed and rng.random() < 0.3:
                await settled()
                if files := sorted(tmp_path.glob(f"*{run.SUFFIX}")):
                    injure(rng, rng.choice(files))
            ends = len(log.segments), rng.randint(0, len(log.segments))
            checks = asyncio.gather(*(log.check(rng.choice(shards), upto) for upto in ends))
            for _ in range(rng.randrange(3)):
                await asyncio.sleep(0)
                log.gone.add(rng.randint(1, len(log.segments)))
            await checks
        await settled()
        # The last injury may have taken the only file. The shards must still be writing new ones.
        before = len(log.segments)
        for _ in range(4 * table.FULL_SEGMENTS):
            log.append(10)
        await asyncio.gather(*(log.check(each, len(log.segments)) for each in shards))
        await settled()
        assert any(Extent.of(path.name).last > before for path in tmp_path.glob(f"*{run.SUFFIX}"))

    asyncio.run(main())


@pytest.mark.parametrize("held", [interface.ALL, 0x8421F00D])
def test_a_lasting_shard_guides_probes_and_merges_only_many_runs(tmp_path, monkeypatch, held):
    monkeypatch.setattr(table, "FULL_CLAIMS", 64)
    monkeypatch.setattr(os, "fsync", lambda _: None)
    log, written, write = ModelLog(0), [], chain.write
    monkeypatch.setattr(
        chain, "write", lambda *args, **more: written.append(len(args[0])) or write(*args, **more)
    )

    async def main():
        shard, guided = Shard(tmp_path, log, held, is_lasting=True), []
        for step in range(70):
            for _ in range(10 * interface.ALL.bit_count() // held.bit_count()):
                log.append(48)
            await log.check(shard, len(log.segments)) if step % 5 == 0 else await shard.reach(
                len(log.segments)
            )
            await settled()
            guided.append(sum(bool(each.lane) for each in shard._runs.values()))
            if step == 25:  # It makes the guides again, without the run that is damaged.
                injure(log.random, min(shard._runs))
                shard = Shard(tmp_path, log, held, is_lasting=True)
        assert max(guided) >= cover.GUIDED_FAN_IN - 1
        assert [count for count in written if count > 1] == [cover.GUIDED_FAN_IN]

    asyncio.run(main())


def test_twins_add_no_claims_and_are_matched_once(tmp_path, small):
    """That holds after a restart, and when the first is collected, before and after a rebuild."""
    log = ModelLog(0)
    log.append(100)
    claims, exact = log.segments[0]
    asked = Claims(claims["key"], claims["detail"], exact)

    async def main():
        matches = len((await Shard(tmp_path, log).probe(asked, 1)).queries)
        for step in range(5):
            index = Shard(tmp_path, log)
            if step == 2:
                log.gone.update(range(1, 41))
            if step == 4:
                await index.rebuild()
            for _ in range(40):
                log.repeat(1)
            found = await index.probe(asked, len(log.segments))
            await settled()
            assert len(found.queries) == matches
            assert sum(each.size for each in saved(tmp_path)) == 100
            await log.check(index, len(log.segments))

    asyncio.run(main())
    assert [number for number, _ in log.fetched] == [1, 1, 41]


def test_a_twin_outlives_the_file_with_its_collected_holder(tmp_path, small):
    log = ModelLog(0)
    for _ in range(10):
        log.append(20)
    for number in range(1, 11):
        log.repeat(number)

    async def main():
        await log.check(Shard(tmp_path, log), 20)
        await settled()
        log.gone.update(range(1, 11))
        (tmp_path / Extent(1, 10, interface.ALL).name()).unlink()
        assert [each.size for each in saved(tmp_path)] == [0]
        await log.check(Shard(tmp_path, log), 20)
        await settled()

    asyncio.run(main())


def test_a_shard_reads_only_the_slots_that_it_gains(tmp_path, small):
    log = ModelLog(0)
    for _ in range(100):
        log.append(20)

    async def read_by(held):
        log.fetched.clear()
        await log.check(Shard(tmp_path, log, held), 100)
        await settled()
        return {each for _, each in log.fetched}

    assert [asyncio.run(read_by(held)) for held in (0xFF, 0x0F, 0xF0F, 0xF0F)] == [
        {0xFF},
        set(),
        {0xF00},
        set(),
    ]


def test_overlapping_files_give_each_claim_once(tmp_path):
    async def main():
        log = ModelLog(0)
        for _ in range(30):
            log.append(1000)
        for first, last in (1, 10), (1, 4), (6, 20), (15, 18), (20, 26), (29, 30):
            log.save(tmp_path, first, last)
        index = Shard(tmp_path, log, checkpointed=False)
        assert index.position == 26
        await log.check(index, 30)
        await settled()

    asyncio.run(main())


def test_merges_leave_out_the_claims_of_collected_segments(tmp_path, small):
    log = ModelLog(0)
    for _ in range(10):
        log.append(20)

    async def main():
        index = Shard(tmp_path, log)
        await log.check(index, 10)
        log.gone.update(range(1, 11, 2))
        for _ in range(20):
            log.append(20)
        await log.check(index, 30)
        await settled()
        await log.check(index, 30)

    asyncio.run(main())
    assert [each.size for each in saved(tmp_path)] == [25 * 20]


def test_a_large_merge_makes_a_file_for_each_slot(tmp_path, small, monkeypatch):
    monkeypatch.setattr(cover, "MOST_SHARED_CLAIMS", 100)
    log = ModelLog(0)
    for _ in range(12):
        log.append(100)

    async def main():
        index = Shard(tmp_path, log)
        await log.check(index, 12)
        await settled()
        await log.check(index, 12)

    asyncio.run(main())
    assert sorted(each.slots for each in saved(tmp_path)) == [1 << slot for slot in range(SLOTS)]


@pytest.mark.parametrize("suffix", run.OLD_SUFFIXES)
def test_files_of_the_released_layouts_are_deleted_and_never_read(tmp_path, suffix):
    log = ModelLog(0)
    log.append(100)
    (tmp_path / f"1-1{suffix}").write_bytes(bytes(16) + bytes(range(32)))

    async def main():
        index = Shard(tmp_path, log, checkpointed=False)
        assert index.position == 0
        await log.check(index, 1)

    asyncio.run(main())
    assert not (tmp_path / f"1-1{suffix}").exists()


@pytest.mark.parametrize("kept_bytes", [0, 320])
def test_a_run_that_a_power_cut_left_as_zeros_is_read_again_alone(tmp_path, kept_bytes):
    log = ModelLog(0)
    for _ in range(40):
        log.append(100)
    path = [log.save(tmp_path, at, at + 9) for at in (1, 11, 21, 31)][1].path
    whole = path.read_bytes()
    path.write_bytes(whole[:kept_bytes].ljust(len(whole) - 16, b"\0") + whole[-16:])

    async def main():
        await log.check(Shard(tmp_path, log, checkpointed=False), 40)
        await settled()

    asyncio.run(main())
    assert sorted(number for number, _ in log.fetched) == list(range(11, 21))


def test_a_backlog_of_runs_is_merged_from_its_start():
    sizes = [10 << 20] * 900
    while merged := sizes[due := cover.due_to_merge(sizes)]:
        sizes[due] = [sum(merged)]
    assert len(sizes) == 5
    assert max(sizes) <= cover.MOST_RUN_CLAIMS


def test_a_file_of_0_5_0_is_not_called_damaged(tmp_path, caplog):
    """It differs from today's in having no checkpoints."""
    (log := ModelLog(0)).append(100)
    made = log.save(tmp_path, 1, 1)
    data = made.path.read_bytes()
    made.path.unlink()
    ending = len(run.ending(made.checkpoints, made.holes(), made.roster, 0))
    made.path.with_suffix(".run3").write_bytes(data[:-ending] + made.roster.encode(0))

    async def main():
        await log.check(Shard(tmp_path, log), 1)

    asyncio.run(main())
    assert not caplog.records
    assert not list(tmp_path.glob("*.run3"))


def test_a_node_that_restarts_need_not_read_its_many_small_writes_again(tmp_path, monkeypatch):
    monkeypatch.setattr("hedgerow.index.shard._OPEN_SECONDS", 0)
    monkeypatch.setattr(table, "FULL_CLAIMS", 1 << 12)
    monkeypatch.setattr(table, "FULL_SEGMENTS", 1024)

    async def main():
        log = ModelLog(0)
        for _ in range(300):
            log.append(1)
        await (shard := Shard(tmp_path, log, is_lasting=True)).reach(300)
        while jobs := [it for it in shard._jobs.values() if not it.done()]:
            await asyncio.wait_for(asyncio.gather(*jobs), 120)
        log.fetched.clear()
        await Shard(tmp_path, log, is_lasting=True).reach(300)
        assert len(log.fetched) <= 64

    asyncio.run(main())


def test_small_runs_that_large_ones_have_cut_off_are_guided_too(tmp_path, small, monkeypatch):
    monkeypatch.setattr(table, "FULL_SEGMENTS", 2)
    log = ModelLog(0)

    async def main():
        shard = Shard(tmp_path, log, is_lasting=True)
        for count in [1] * 16 + [60] * 30:
            log.append(count)
            log.segments[-1] = log.segments[-1][0], True
        for _ in range(2):
            await log.check(shard, len(log.segments))
            await settled()
        assert min(each.size for each in shard._runs.values()) < table.FULL_CLAIMS
        assert not [(each.first, each.last, each.size) for each in shard._runs.values() if not each.lane]
        await log.check(shard, len(log.segments))

    asyncio.run(main())
