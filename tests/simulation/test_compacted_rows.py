"""Small segments of rows are read from compacted copies, which change no answer and keep nothing that is collected."""

import asyncio
import weakref
from contextlib import suppress

import pyarrow as pa
import pytest
from history import History, collect
from stopping import stop_at_every_call
from test_backups import FolderRefs, back_up, beside, restore
from test_shelves import settle
from world import simulate

from hedgerow.collect import check, compaction, logparts
from hedgerow.engine.data.segments import Segments
from hedgerow.errors import Unavailable
from hedgerow.format import bundle, records
from hedgerow.service import messages

SECRET = b"only on the branch junk"


async def aged(world, writes=24):
    """Writes of one to three rows, in three layouts. Every fourth segment is of the branch "junk"."""
    history = History(world, [process := await world.start()])
    await history.branch("main")
    await history.branch("junk", "main")
    rows = []
    for number in range(writes):
        ids = [f"{number}/{at}" for at in range(1 + number % 3)]
        notes = [None] * len(ids) if number % 5 == 0 else [it.encode() for it in ids]
        table = pa.table({"id": ids, "note": notes} if number % 4 else {"id": ids})
        await process.request(messages.ImportRows("main", op_id=f"main{number}"), table)
        rows += ({"note": None, **row} for row in table.to_pylist())
        if number % 3 == 0:
            table = pa.table({"id": [f"junk{number}"], "note": [SECRET]})
            await process.request(messages.ImportRows("junk", op_id=f"junk{number}"), table)
    await settle(process)
    return history, process, rows


async def scan(process, ref="main"):
    described = await process.request(messages.Describe(ref))
    positions = pa.table({"position": range(described.rows)})
    return (await process.request(messages.Take(described.id, ["id", "note"]), positions)).to_pylist()


async def objects_read(world, rows):
    process, names = await world.start(), set()
    await process.engine.read_settled(["op/main0"])  # Its index reads every segment.

    async def note(method, *args):
        names.update(args[:1] if method == "get" else ())

    process.before_call = note
    assert await scan(process) == rows
    return names


def has_secret(world):
    return any(SECRET in data for data in world.objects.stored.values())


def test_a_scan_reads_the_copies_and_gives_the_same_rows():
    async def story(world):
        _, process, rows = await aged(world, 60)
        own = {it.object async for _, it in logparts.entries(process.engine, 1) if it and it.producer is None}
        assert len(own & await objects_read(world, rows)) == 60
        await compaction.compact(process.engine)
        assert len(own & await objects_read(world, rows)) < 15
        removed = [row["id"] for row in rows[::4]]
        await process.request(messages.Remove("main", op_id="remove"), pa.table({"id": removed}))
        await objects_read(world, [row for row in rows if row["id"] not in removed])
        report = await check.check(process.engine)
        assert not (report.findings or report.orphaned)

    simulate(0, story)


def test_the_last_stretch_is_compacted_again_as_it_grows():
    async def story(world):
        history = History(world, [process := await world.start()])
        await history.branch("main")
        orphans = []
        for number in range(30):
            await history.add("main", {f"r{number}": number})
            await settle(process)
            await compaction.compact(process.engine)
            if world.refs.under(records.RETIRED):
                orphans.append((await check.check(process.engine)).orphaned)
        assert len(orphans) > 3 and not any(orphans)
        await history.verify()
        assert 0 < len(await compaction.objects(process.engine)) <= len(world.refs.under(bundle.PREFIX)) * 2

    simulate(0, story)


@pytest.mark.parametrize("harm", [None, b"damaged"])
def test_a_lost_copy_is_read_around_and_made_again_after_a_check(harm):
    async def story(world):
        _, process, rows = await aged(world)
        await compaction.compact(process.engine)
        assert await scan(process) == rows
        for name in (lost := await compaction.objects(process.engine)):
            world.objects.stored[name] = harm
        assert await scan(process) == await scan(await world.start()) == rows
        assert {it.object for it in (await check.check(process.engine)).findings} == set(lost)
        await compaction.compact(process.engine)
        assert len(await compaction.objects(process.engine)) == len(lost)
        assert not (await check.check(process.engine)).findings

    simulate(0, story)


def test_a_backup_has_no_copies_and_a_restored_store_makes_them():
    async def story(world):
        _, process, rows = await aged(world)
        await compaction.compact(process.engine)
        await back_up(lambda: process, folder := beside(world, FolderRefs))
        assert folder.objects.stored.keys().isdisjoint(await compaction.objects(process.engine))
        await restore(folder, restored := beside(world))
        await compaction.compact((process := await restored.start()).engine)
        assert await compaction.objects(process.engine) and await scan(process) == rows

    simulate(0, story)


def test_a_reader_frees_its_caches_with_no_search_for_cycles():
    """A busy worker seldom makes one, and compaction and bundling use a reader for each step."""
    reader = weakref.ref(Segments(None, None, 1 << 20))
    assert reader() is None


class Lab:
    @classmethod
    async def open(cls, world):
        self = cls()
        self.history, self.other, self.rows = await aged(world, 12)
        self.world, self.subject = world, await world.start()
        await self.history.delete("junk")
        return self

    @classmethod
    async def open_compacted(cls, world):
        await compaction.compact((self := await cls.open(world)).other.engine)
        return self

    async def compact(self):
        with suppress(Unavailable):
            await compaction.compact(self.subject.engine)

    async def verify(self):
        await collect(self.other)
        await settle(self.other)
        assert not has_secret(self.world)
        await compaction.compact(self.other.engine)
        assert await compaction.objects(self.other.engine) and not has_secret(self.world)
        assert await scan(await self.world.start()) == self.rows
        assert not (await check.check(self.other.engine)).findings


@pytest.mark.parametrize("crash", [False, True])
def test_no_copy_keeps_collected_rows_wherever_a_collection_overtakes_compaction(crash):
    stop_at_every_call(Lab.open, Lab.compact, lambda lab: collect(lab.other), crash, stride=3)


def test_nor_wherever_a_collection_crashes():
    stop_at_every_call(
        Lab.open_compacted, lambda lab: collect(lab.subject), lambda _: asyncio.sleep(0), True, 17
    )
