"""Links that are absorbed, on request or by meeting their bytes, against crashes, collectors and each other."""

from functools import partial

import pyarrow as pa
import pytest
from history import History, collect
from stopping import stop_at_every_call
from test_uploads import SMALL_PARTS, clip

from hedgerow.api.outcomes import Commit
from hedgerow.collect import check
from hedgerow.format import keyed_rows
from hedgerow.format.payloads import LINK, Link, key_of
from hedgerow.service import messages
from hedgerow.service.audio import Absorb, ImportKeyed, NamePlace

CLIPS = {"a": clip("a"), "small": b"small", "X": clip("X")}
ROWS = pa.table({"id": list(CLIPS), "payload": list(CLIPS.values())})
LINKS = pa.array(Link(key_of(data), "lab", name, 0).encode() for name, data in CLIPS.items())


class Lab:
    """A trunk of links, and a branch that has the same clips stored."""

    @classmethod
    async def open(cls, world):
        self = cls()
        self.world, self.is_absorbed = world, False
        self.other, self.subject = await world.start(), await world.start()
        self.history = History(world, [self.other])
        for name in "main", "stored":
            await self.history.branch(name)
        await self.other.request(NamePlace("lab", "/audio", 0))
        keyed = keyed_rows.divide(ROWS.append_column(LINK, LINKS), "").table
        self.linked = await self.other.request(
            ImportKeyed("main", op_id="1", upload="0" * 16, promises={}), keyed
        )
        await self.other.request(messages.ImportRows("stored", op_id="2"), ROWS)
        return self

    async def verify(self):
        """Each clip is right or is left to the reader, and none is left once its bytes were acknowledged."""
        process = await self.world.start()
        await collect(process)
        has_landed = isinstance(await process.request(messages.GetResult("subject")), Commit)
        found = await process.request(messages.Get(self.linked.id, ["id", "payload"]), ROWS.select(["id"]))
        for row in found.to_pylist():
            assert row["payload"] == (None if row.get(LINK) else CLIPS[row["id"]])
        assert found.equals(ROWS) or not (has_landed or self.is_absorbed)
        report = await check.check(process.engine)
        assert (report.findings, report.orphaned) == ([], 0)


async def absorb(lab, process=None):
    await (process or lab.subject).request(Absorb(), pa.table({"link": LINKS, "payload": ROWS["payload"]}))
    lab.is_absorbed = True


async def import_the_bytes(lab):
    await lab.subject.request(messages.ImportRows("main", op_id="subject"), ROWS)


async def merge_the_bytes(lab):
    await lab.subject.request(messages.Merge("stored", "main", "merge", op_id="subject"))


async def collect_the_stored_clips(lab):
    await lab.other.request(messages.DeleteBranch("stored", True, op_id="3"))
    await collect(lab.other)


async def absorb_them_too(lab):
    await absorb(lab, lab.other)


at_every_call = partial(stop_at_every_call, Lab.open, settings=SMALL_PARTS, least_stops=10, stride=2)


@pytest.mark.parametrize("crash", [False, True])
@pytest.mark.parametrize("meanwhile", [collect_the_stored_clips, absorb_them_too])
@pytest.mark.parametrize("subject", [absorb, import_the_bytes, merge_the_bytes])
def test_it_stops(subject, meanwhile, crash):
    at_every_call(subject, meanwhile, crash)
