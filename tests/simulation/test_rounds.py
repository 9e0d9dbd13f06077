"""Callers, their lists and the leader's beat, on simulated time, with a real member that is its own majority."""

import asyncio
import random
import statistics
from collections import Counter
from functools import partial
from types import SimpleNamespace

import pytest
from test_cut_links import Network
from world import SimulatedLoop

from hedgerow.cluster.calls import frames
from hedgerow.cluster.journal import JournalRefs, client, rounds
from hedgerow.cluster.journal.consensus.chain import BLANK, Chain
from hedgerow.cluster.journal.consensus.member import Member, Saved
from hedgerow.cluster.journal.consensus.messages import Standing
from hedgerow.cluster.journal.protocol import COMMIT, GET
from hedgerow.cluster.journal.runner import Runner
from hedgerow.cluster.journal.service import Service
from hedgerow.errors import Unavailable
from hedgerow.storage.refs import LEADER_TERM

HOP_SECONDS, SYNC_SECONDS = 0.0005, 0.002


class Leader:
    """It rests as if it had eight followers."""

    def __init__(self):
        self.member = Member("c", "c", 1, Saved(Standing(0, True), {}, Chain(BLANK)))
        self.beat, self.batches, self._loop = rounds.Beat(), 0, asyncio.get_running_loop()
        self._end_rest, self.member.rests = partial(Runner._end_rest, self), self._rest
        self.prompts = Service(self).prompts()

    def _rest(self, waiting):
        self.batches += 1
        if seconds := self.beat.rest_seconds(waiting, 8):
            self._loop.call_later(seconds, self._end_rest)
        return bool(seconds)

    def wake(self):
        self._loop.call_soon(self._turn)

    def _turn(self):
        if write := self.member.turn()[1]:
            self._loop.call_later(SYNC_SECONDS, self._synced, write.letters)

    def _synced(self, letters):
        for letter in letters:
            self.member.receive(*letter)
        self._turn()

    async def start(self):
        while not self.member.is_serving:
            self.member.tick()
            self._turn()
            await asyncio.sleep(0.1)


class Wire(Network):
    def __init__(self, folder, member):
        super().__init__(folder)
        self.member, self.sent, self.loses = member, Counter(), bool
        self.hop = lambda: HOP_SECONDS

    async def call(self, node, role, method, body):
        if method not in (GET.name, COMMIT.name):
            return await super().call(node, role, method, body)
        self.sent[method] += 1
        await asyncio.sleep(self.hop())
        self.member.prompts[method](body, (answer := asyncio.Future()).set_result)
        await answer
        await asyncio.sleep(self.hop())
        if self.loses():
            raise Unavailable("the connection was lost")
        return answer.result()


@pytest.fixture
def run(tmp_path, monkeypatch):
    async def main(story):
        await (leader := Leader()).start()
        wire = Wire(tmp_path, leader)
        fronts = [JournalRefs(wire.cluster, wire) for _ in range(4)]
        for refs in fronts:
            refs.calls_in_rounds = True
            await refs.get("key")
        await story(SimpleNamespace(leader=leader, wire=wire, fronts=fronts))

    def run(story):
        with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
            for module in rounds, client, frames:
                monkeypatch.setattr(module, "monotonic", runner.get_loop().time)
            runner.run(main(story))

    return run


async def work(fronts, workers, seconds, seed=0):
    """Each raises a counter of its own by a quick read and a swap. Returns how long each of those took."""
    now, draw, taken = asyncio.get_running_loop().time, random.Random(seed), []
    end = now() + seconds

    async def repeat(refs, key):
        while now() < end:
            await asyncio.sleep(draw.uniform(0, 0.01))
            began, (entry, leader_term) = now(), await refs.get(key, LEADER_TERM)
            guards = {key: entry.revision if entry else 0, LEADER_TERM: leader_term.revision}
            assert await refs.commit(guards, {key: b"x"})
            taken.append(now() - began)

    await asyncio.gather(*(repeat(fronts[at % len(fronts)], str(at)) for at in range(workers)))
    return taken


@pytest.mark.parametrize("workers", [1, rounds.FEW])
def test_a_few_callers_wait_for_no_beat_even_after_a_crowd(run, workers):
    async def story(it):
        await work(it.fronts, 500, 1)
        await work(it.fronts, workers, 10 * rounds.MOST_SECONDS)
        syncs = 1 if workers == 1 else 2
        assert max(await work(it.fronts, workers, 1)) < 4 * HOP_SECONDS + syncs * SYNC_SECONDS + 1e-6

    run(story)


@pytest.mark.parametrize("workers", [400, 800])
def test_a_crowds_messages_follow_the_clock(run, workers):
    async def story(it):
        crowd = asyncio.create_task(work(it.fronts, workers, 2))
        await asyncio.sleep(1)
        it.wire.sent.clear()
        it.leader.batches = 0
        taken = await crowd
        beats = 1.2 / rounds.MOST_SECONDS
        assert it.leader.batches < beats and max(it.wire.sent.values()) < beats * len(it.fronts)
        assert max(taken) < 2 * rounds.MOST_SECONDS

    run(story)


@pytest.mark.parametrize("hop_seconds", [0.001, 0.003, 0.005, 0.007])
def test_a_front_that_is_far_or_busy_sends_its_rounds_early_enough_for_their_batch(run, hop_seconds):
    async def story(it):
        draw, now, taken = random.Random(0), asyncio.get_running_loop().time, []
        it.wire.hop = lambda: hop_seconds * draw.uniform(0.7, 1.3)

        async def repeat(refs):
            for _ in range(10):
                frames.waits.set(frames.Waits())
                await asyncio.sleep(draw.uniform(0, 0.6))
                began = now()
                await refs.commit({}, {"key": b""})
                taken.append(now() - began)

        await asyncio.gather(*(repeat(it.fronts[at % 4]) for at in range(300)))
        unavoidable = rounds.MOST_SECONDS / 2 + 2 * hop_seconds + SYNC_SECONDS
        assert statistics.mean(taken[1000:2000]) < unavoidable + rounds.MOST_SECONDS / 3

    run(story)


@pytest.mark.parametrize(
    ("workers", "work_seconds", "has_beat"), [(300, 0.3, True), (4, 0.005, False), (20, 2, False)]
)
def test_many_requests_that_are_slow_anyway_get_a_beat(run, workers, work_seconds, has_beat):
    async def story(it):
        draw, beats = random.Random(0), []

        async def repeat(refs):
            for _ in range(10):
                frames.waits.set(frames.Waits())
                await asyncio.sleep(work_seconds * draw.uniform(0, 2))
                await refs.commit({}, {"key": b""})
                beats.append(it.leader.beat.pace().seconds)

        await asyncio.gather(*(repeat(it.fronts[at % 4]) for at in range(workers)))
        assert statistics.median(beats) == rounds.MOST_SECONDS * has_beat

    run(story)


def test_the_beat_stops_while_many_rivals_wait_for_their_turns(run):
    async def story(it):
        crowd, queue = asyncio.create_task(work(it.fronts[1:], 400, 3)), it.fronts[0]
        queue.calls_in_rounds, now, taken = False, asyncio.get_running_loop().time, []
        for queue.hurries in bool, lambda: True, bool:
            end = now() + 0.7
            while now() < end:
                await queue.commit({}, {"trunk": b""})
            began = now()
            await queue.commit({}, {"trunk": b""})
            taken.append(now() - began)
        assert [seconds < rounds.MOST_SECONDS / 3 for seconds in taken] == [False, True, False]
        crowd.cancel()

    run(story)


@pytest.mark.parametrize("seed", range(5))
def test_rivals_in_lists_lose_no_update_and_make_none_twice(run, seed):
    async def story(it):
        draw, counts = random.Random(seed), Counter()
        it.wire.loses = lambda: draw.random() < 0.05

        async def add(refs, name):
            for attempt in range(20):
                key, mark = draw.choice("abcdefgh"), f"{name}/{attempt}"
                try:
                    (entry,) = await refs.get(key)
                    value = b"%d" % (int(entry.value) + 1 if entry else 1)
                    done = await refs.commit({key: entry.revision if entry else 0}, {key: value, mark: b""})
                except Unavailable:
                    done = it.leader.member.table.get(mark)
                assert bool(done) == bool(it.leader.member.table.get(mark))
                counts[key] += bool(done)

        await asyncio.gather(*(add(it.fronts[at % 4], at) for at in range(100)))
        assert counts == {key: int(it.leader.member.table.get(key)[0]) for key in counts}

    run(story)


def test_one_callers_mistake_or_leaving_spoils_no_list(run):
    async def story(it):
        refs = it.fronts[0]
        calls = [refs.commit({}, {"a": b"1"}), refs.commit({}, {"\ud800": b""}), refs.get("\ud800")]
        calls += [refs.commit({"a": 0}, {"b": b""}), refs.commit({"a": b"1"}, {"c": b""}), refs.get("d")]
        tasks = list(map(asyncio.create_task, [*calls, refs.commit({}, {"e": b""})]))
        await asyncio.sleep(0)
        tasks.pop().cancel()
        first, *mistakes, refused, last, read = await asyncio.gather(*tasks, return_exceptions=True)
        assert [type(each) for each in mistakes] == [UnicodeEncodeError] * 2
        assert (refused, last, read, it.wire.sent[COMMIT.name]) == (None, first + 1, [None], 1)

    run(story)
