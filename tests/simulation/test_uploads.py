"""Uploads in parts, and rows that share audio, against crashes and collectors."""

import asyncio
import random
from contextlib import suppress
from functools import partial

import pyarrow as pa
import pytest
from history import History, collect
from stopping import stop_at_every_call
from world import simulate

from hedgerow.api.outcomes import Commit
from hedgerow.client.uploads import as_part
from hedgerow.collect import check, full
from hedgerow.collect.routine import Collector
from hedgerow.errors import NotFound, Unavailable
from hedgerow.format import keyed_rows, payloads, records
from hedgerow.service import messages
from hedgerow.service.audio import HoldUpload, ImportKeyed, Lacking, PutPart, lent

SMALL_PARTS = [(payloads, "PART_BYTES", 20_000)]


def clip(name):
    """Two make a part. One whose name is a capital is cut into chunks."""
    return random.Random(name).randbytes(45_000 if name.isupper() else 9000)


def rows_of(names):
    return pa.table({"id": list(names), "payload": list(map(clip, names))})


class Lab:
    """A trunk with a and b, a branch deleted by force with c and d, and a crashed upload of e and f."""

    @classmethod
    async def open(cls, world):
        self = cls()
        self.world, self.commits, self.sent = world, {}, []
        self.other, self.subject = await world.start(), await world.start()
        self.history = History(world, [self.other])
        for name, held in ("main", "ab"), ("dropped", "cd"):
            await self.history.branch(name)
            self.dropped = await self.upload(self.other, name, held)
        await self.history.delete("dropped")
        await self.other.request(PutPart("main"), as_part(map(clip, "ef")))
        self.sent.clear()
        return self

    async def upload(self, process, branch, names, seconds_a_part=0, lends=False):
        """What a client does, but it gives up at the first failure."""
        hold = HoldUpload(branch, self.world.random.randbytes(8).hex())
        data, promises, chunks = keyed_rows.divide(rows_of(names), await process.request(hold))
        request = ImportKeyed(branch, op_id=hold.upload, upload=hold.upload, promises=promises)
        self.commits[request.op_id] = names
        if lends:
            lent[hold.upload] = chunks
            try:
                return await process.request(request, data)
            finally:
                lent.pop(hold.upload, None)
        while isinstance(answer := await process.request(request, data), Lacking):
            for part in payloads.in_parts({key: chunks[key] for key in answer.keys}):
                for _ in range(seconds_a_part // 2):
                    await asyncio.sleep(2)
                    await process.request(hold)
                await process.request(PutPart(branch), as_part(part.values()))
                self.sent += part
        return answer

    async def rounds(self, times):
        collector = Collector(self.other.engine)
        for _ in range(times):
            await collector.round()

    def stored(self):
        """The clips whose bytes are in some object."""
        return {
            n
            for n in "abcdefghijklXY"
            if any(clip(n)[:99] in it for it in self.world.objects.stored.values())
        }

    async def verify(self):
        """Every commit that can be named has its audio, before and after a collection, which leaves no orphan."""
        for _ in range(2):
            process = await self.world.start()
            for op_id, names in self.commits.items():
                if isinstance(commit := await process.request(messages.GetResult(op_id)), Commit):
                    await self._read(process, commit, names)
            assert not (await check.check(process.engine)).findings
            await collect(process)
        assert (await check.check(process.engine)).orphaned == 0
        assert not self.world.refs.under(records.CONDEMNED) + self.world.refs.under(records.UPLOAD)

    async def _read(self, process, commit, names):
        try:
            await process.request(messages.Describe(commit.id))
        except NotFound:
            return
        except Unavailable:
            assert self.world.refs.under(records.CONDEMNED)
            return
        found = await process.request(
            messages.Get(commit.id, ["id", "payload"]), pa.table({"id": list(names)})
        )
        assert found.equals(rows_of(names))


at_every_call = partial(stop_at_every_call, Lab.open, settings=SMALL_PARTS, least_stops=20)


async def name_what_is_unheld(lab):
    assert (await lab.upload(lab.other, "main", "ceg")).added == 3


async def name_it_on_a_branch_that_goes(lab):
    await lab.history.branch("brief")
    commit = await lab.upload(lab.other, "brief", "df")
    await lab.history.delete("brief")
    await lab.history.pin("pin", commit.id)


async def pin_the_deleted_branch(lab):
    await lab.history.pin("pin", lab.dropped.id)


@pytest.mark.parametrize("crash", [False, True])
@pytest.mark.parametrize(
    "meanwhile", [name_what_is_unheld, name_it_on_a_branch_that_goes, pin_the_deleted_branch]
)
def test_a_full_collection_stops(meanwhile, crash):
    at_every_call(lambda lab: collect(lab.subject), meanwhile, crash, stride=3)


@pytest.mark.parametrize("crash", [False, True])
@pytest.mark.parametrize("way", ["sent", "lent", "whole"])
def test_a_writer_stops_while_what_it_found_is_collected(way, crash):
    async def write(lab):
        if way != "whole":
            return await lab.upload(lab.subject, "main", "acegX", lends=way == "lent")
        lab.commits["whole"] = "acegX"
        return await lab.subject.request(messages.ImportRows("main", op_id="whole"), rows_of("acegX"))

    async def meanwhile(lab):
        await lab.rounds(2)
        await collect(lab.other)

    at_every_call(write, meanwhile, crash, stride=2)


def test_a_slow_upload_outlasts_collections_and_holds_no_epoch_open():
    async def story(world):
        lab = await Lab.open(world)
        slow = asyncio.create_task(lab.upload(lab.subject, "main", "ghijkl", seconds_a_part=100))
        while not slow.done():
            await asyncio.sleep(20)
            await lab.rounds(1)
            await collect(lab.other)
            assert len(world.refs.under(records.OPEN)) == 1
        assert slow.result().added == len(lab.sent) == 6
        await lab.verify()
        assert lab.stored() == set("abghijkl")

    simulate(0, story, SMALL_PARTS)


def test_a_crashed_upload_waits_a_day_for_its_rerun_and_then_goes_by_itself():
    async def story(world):
        lab = await Lab.open(world)
        await collect(lab.other)
        await lab.other.request(HoldUpload("main", "0" * 16))
        for names in "gh", "ij":
            await lab.other.request(PutPart("main"), as_part(map(clip, names)))
        await asyncio.sleep(3600)
        await lab.rounds(20)
        await full.collect_if_due(lab.other.engine)
        await lab.upload(lab.other, "main", "gh")
        assert (lab.sent, lab.stored()) == ([], set("abghij"))
        await asyncio.sleep(full.DUE_SECONDS + 1)
        await full.collect_if_due(lab.other.engine)
        assert lab.stored() == set("abgh")
        assert not world.refs.under(records.UPLOAD) + world.refs.under(records.UNHELD)

    simulate(0, story, SMALL_PARTS)


def test_a_correction_keeps_the_audio_that_it_did_not_send():
    async def story(world):
        lab = await Lab.open(world)
        await lab.history.branch("fix", lab.dropped.id)
        fix = await lab.history.do(
            messages.ImportRows, "fix", True, data=pa.table({"id": ["c"], "text": ["x"]})
        )
        lab.commits[fix.op_id] = "cd"
        await lab.verify()
        assert lab.stored() == set("abcd")

    simulate(0, story, SMALL_PARTS)


@pytest.mark.parametrize("seed", range(12))
def test_writers_and_collectors_race_on_a_lossy_network(seed):
    async def story(world):
        lab, rng = await Lab.open(world), world.random
        processes = lab.history.processes = [await world.start() for _ in range(3)]

        async def write(worker):
            for step in range(5):
                await lab.history.branch(name := f"w{worker}.{step}")
                with suppress(Unavailable):
                    await lab.upload(
                        rng.choice(processes), name, rng.sample("cdefghijklXY", 4), rng.choice([0, 4])
                    )
                await asyncio.sleep(rng.expovariate(1 / 5))
                if rng.random() < 0.85:
                    await lab.history.delete(name)

        async def collect_on(process):
            while not writing.done():
                with suppress(Unavailable):
                    await (collect(process) if rng.random() < 0.7 else Collector(process.engine).round())
                await asyncio.sleep(rng.expovariate(1))

        world.loss = 0.003
        writing = asyncio.gather(*map(write, range(3)))
        await asyncio.gather(writing, *map(collect_on, processes[:2]))
        world.loss = 0
        await asyncio.sleep(60)
        await lab.verify()

    simulate(seed, story, SMALL_PARTS)
