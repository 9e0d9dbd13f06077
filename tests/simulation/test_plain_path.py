"""The plain path and the general one write the same records, whatever happens at any step of a write.

One seeded script runs twice, once with the plain path switched off. Its clock and its random bytes depend only on the
script. After each request, both runs must have the same answer, keys, values, revisions and objects.
"""

import asyncio
import os
import random
import time
from collections import Counter
from contextlib import suppress
from datetime import UTC, datetime
from itertools import count

import msgspec
import pyarrow as pa
import pytest
from world import NO_INLINE_PACKS, START, Process, _AnyHome, in_this_thread, simulate

from hedgerow.collect import check, epochs
from hedgerow.collect.routine import Collector
from hedgerow.engine.coordination import lease
from hedgerow.engine.landing import batch
from hedgerow.engine.writing import plain
from hedgerow.errors import HedgerowError, Unavailable
from hedgerow.format import records
from hedgerow.format.change import Premises
from hedgerow.service import messages

SEEDS = int(os.environ.get("HEDGEROW_SEEDS", 12))
JOBS = 60
CHANGES = "put", "commit"
# Neither the time that a call takes nor a lease may set the two runs apart, and only the script sends anything again.
SETTINGS = [
    (Process, "_travel", lambda _: asyncio.sleep(0)),
    (_AnyHome, "land", lambda home, proposal: home._local.land(proposal)),
    (lease, "SLOW_SECONDS", 1e4),
    (batch, "PRIVATE_TAIL", 24),
]


class Script:
    def __init__(self, seed):
        self.random, self.bytes = random.Random(seed), random.Random(-seed)
        self.seconds = 0
        self.op_ids = map("op{}".format, count())
        self.ids, self.trace = ["first"], []

    async def run(self, world):
        self.world, self.ours, self.theirs = world, await world.start(), await world.start()
        for process in self.ours, self.theirs:
            process.engine.recall.seconds = self.random.choice([0, 1000])
        await self.do(messages.CreateRef, "branch", "main", None)
        await self.do(messages.ImportRows, "main", data=pa.table({"id": ["first"], "x": [0]}))
        for number in range(JOBS):
            await self.job(f"job{number}")
            if self.random.random() < 0.1:
                await Collector(self.theirs.engine).round()
        assert not (await check.check(self.theirs.engine)).findings
        return self.trace

    async def job(self, name):
        await self.do(messages.CreateRef, "branch", name, "main")
        request, data = self.write(name)
        self.plan_trouble(name, request, data)
        await self.send(self.ours, request, data)
        self.ours.before_call = None
        if self.random.random() < 0.3:
            await self.send(self.random.choice([self.ours, self.theirs]), request, data)
        if self.random.random() < 0.1:  # The op id comes again, with another fork's first write.
            await self.do(messages.CreateRef, "branch", name + "+", "main")
            await self.send(self.ours, msgspec.structs.replace(request, branch=name + "+"), data)
        if self.random.random() < 0.8:
            merged = await self.do(messages.Merge, name, "main", "merge")
            if getattr(merged, "added", 0) and isinstance(request, messages.ImportRows):
                self.ids += data["id"].to_pylist()
            await self.do(messages.DeleteBranch, name, False)

    def write(self, branch):
        """Mostly of what is new. Some repeat a row, or bring a known or absent id, a null, or another type."""
        random, op_id = self.random, next(self.op_ids)
        is_import = random.random() < 0.6
        new, known = [f"{op_id}.{at}" for at in range(4)], random.choices(self.ids, k=4)
        usual, unusual = (new, known) if is_import else (known, new)
        ids = usual[: random.randint(1, 4)] + random.choice([[]] * 5 + [usual[:1], unusual[:1]])
        value = random.choice([0] * 8 + [1, 0.5, None])
        cells = pa.array([value] * len(ids), pa.float64() if value == 0.5 else pa.int64())
        if is_import:
            columns = dict.fromkeys(random.choice([["x"], ["x", "y"], []]), cells)
            return messages.ImportRows(branch, op_id=op_id, message="why"), pa.table({"id": ids, **columns})
        columns = dict.fromkeys(random.choice([["k"], ["k", "l"]]), cells)
        request = messages.Attach(branch, random.choice("pq"), "attach", op_id=op_id, author="who")
        return request, pa.table({"id": ids, **columns})

    def plan_trouble(self, name, request, data):
        """It comes just before one of the calls by which the write changes something, up to its first swap."""
        world, theirs, steps = self.world, self.theirs, count()

        async def lose_the_request(*_):
            raise Unavailable("the request was lost")

        async def lose_the_reply(method, *args):
            getattr(world.objects if method == "put" else world.refs, method)(*args)
            raise Unavailable("the reply was lost")

        async def land_a_rival(*_):
            await self.do(messages.CreateRef, "branch", other := name + "-rival", "main", on=theirs)
            await self.send(theirs, msgspec.structs.replace(request, branch=other, op_id=other), data)
            await self.do(messages.Merge, other, "main", "merge", on=theirs)

        async def remove_a_row(*_):
            await self.do(messages.Remove, "main", data=pa.table({"id": self.ids[-1:]}), on=theirs)

        async def close_the_epoch(*_):
            await epochs.close_before(theirs.engine.refs, (await epochs.open_next(theirs.engine.refs)).epoch)

        troubles = [
            lose_the_request,
            lose_the_reply,
            land_a_rival,
            remove_a_row,
            close_the_epoch,
            lambda *_: self.send(theirs, request, data),
            lambda *_: self.send(theirs, *self.write(name)),
            lambda *_: self.send(theirs, messages.FindCommit(name, datetime.fromtimestamp(time.time(), UTC))),
            lambda *_: self.do(messages.Protect, name, True, on=theirs),
            lambda *_: self.do(messages.DeleteBranch, name, True, on=theirs),
        ]
        trouble, step = self.random.choice(troubles), self.random.randrange(5)

        async def before_call(method, *args):
            if method == "commit" and records.OP + request.op_id in args[1]:
                self.ours.before_call = None
            if method in CHANGES and next(steps) == step:
                await trouble(method, *args)

        self.ours.before_call = before_call

    async def do(self, kind, *args, data=None, on=None):
        return await self.send(on or self.ours, kind(*args, op_id=next(self.op_ids)), data)

    async def send(self, process, request, data=None):
        self.seconds += process is self.ours
        while True:
            with suppress(Unavailable):
                try:
                    answer = await process.request(request, data)
                except Unavailable:
                    raise
                except HedgerowError as refusal:
                    answer = repr(refusal)
                break
        self.trace.append((request, answer, dict(self.world.refs.entries), dict(self.world.objects.stored)))
        return answer


async def _never(*_):
    return None


def trace(seed, settings):
    script = Script(seed)

    async def story(world):
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(*in_this_thread(os, "urandom", script.bytes.randbytes))
            patch.setattr(*in_this_thread(time, "time", lambda: START + script.seconds))
            return await script.run(world)

    return simulate(seed, story, [*SETTINGS, *NO_INLINE_PACKS * (seed % 2), *settings])


def compare(seed, settings=()):
    general = trace(seed, [(plain, "begin", _never)])
    for ours, theirs in zip(trace(seed, settings), general, strict=True):
        assert ours == theirs


@pytest.mark.parametrize("seed", range(SEEDS))
def test_both_paths_write_the_same_records(seed):
    endings, land = Counter(), plain.FirstWrite.land

    async def counting(write, staged, repeats):
        commit = await land(write, staged, repeats)
        endings["landed" if commit else "rivals" if len(staged.rivals) else "overtaken"] += 1
        return commit

    compare(seed, [(plain.FirstWrite, "land", counting)])
    assert endings["landed"] >= 5 and endings["rivals"] and endings["overtaken"], endings


def _blind_to_rivals(write, staged, repeats, land=plain.FirstWrite.land):
    return land(write, staged._replace(rivals=staged.rivals[:0]), repeats)


@pytest.mark.parametrize(
    "planted",
    [
        pytest.param((plain.FirstWrite, "land", _blind_to_rivals), id="rivals are ignored"),
        pytest.param((plain, "Premises", lambda states, _: Premises(states)), id="removals are no premise"),
        pytest.param((plain.Version, "has_types", lambda *_: True), id="any type will do"),
    ],
)
def test_a_planted_bug_is_caught(planted):
    with pytest.raises(AssertionError):
        for seed in range(SEEDS):
            compare(seed, [planted])
