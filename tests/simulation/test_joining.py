"""A resubmitted op id joins the attempt that is running, and is not held up by one that has died."""

import asyncio

import pytest
from world import simulate

from hedgerow.api.access import Permit
from hedgerow.api.outcomes import RefOutcome
from hedgerow.collect import epochs
from hedgerow.engine.operations.operation import Intent, perform
from hedgerow.errors import OpIdReused, Unavailable
from hedgerow.format import records

WORK_SECONDS = 30
DONE = RefOutcome("branch", "done", "")


class Job:
    """An operation that takes long, and notes when each of its attempts began and ended."""

    def __init__(self, world):
        self.world = world
        self.began, self.spent = [], []

    def submit(self, process, is_failover=False, request=b"request", fails=False, hangs=None):
        async def work(attempt):
            self.began.append(began := self.world.loop.now)
            try:
                await asyncio.sleep(WORK_SECONDS)
            finally:
                self.spent.append(self.world.loop.now - began)
            if fails:
                raise Unavailable("it failed")
            if hangs != "before":
                await attempt.settle(DONE)
            if hangs:
                await asyncio.Event().wait()
            return DONE

        intent = Intent(Permit("", None, "allowed"), "op", request, is_failover=is_failover)
        return asyncio.create_task(perform(process.engine, intent, [], work))


def story(test):
    @pytest.mark.parametrize("seed", range(5))
    def run(seed):
        async def main(world):
            await test(world, Job(world), await world.start(), await world.start())
            assert not world.refs.under(records.LEASE + records.OP)

        simulate(seed, main)

    return run


@story
async def test_resubmissions_to_one_process_start_nothing(world, job, one, other):
    tries = [job.submit(one, is_failover=bool(at % 2)) for at in range(20)]
    different = job.submit(one, request=b"different")
    assert await asyncio.gather(*tries) == [DONE] * 20
    with pytest.raises(OpIdReused):
        await different
    assert len(job.began) == 1


@story
async def test_a_resubmission_to_another_process_starts_nothing(world, job, one, other):
    first = job.submit(one)
    await asyncio.sleep(5)
    assert await asyncio.gather(first, job.submit(other)) == [DONE] * 2
    assert len(job.began) == 1
    assert world.loop.now < job.began[0] + WORK_SECONDS + 1


@story
async def test_of_twins_that_began_together_one_soon_gives_way(world, job, one, other):
    assert await asyncio.gather(job.submit(one), job.submit(other)) == [DONE] * 2
    assert sum(job.spent) < WORK_SECONDS + 5


@story
async def test_a_failover_from_a_living_process_soon_gives_way(world, job, one, other):
    first = job.submit(one)
    await asyncio.sleep(5)
    assert await asyncio.gather(first, job.submit(other, is_failover=True)) == [DONE] * 2
    assert sum(job.spent) < WORK_SECONDS + 2.5


@story
async def test_a_failover_from_a_dead_process_loses_no_time(world, job, one, other):
    first = job.submit(one)
    await asyncio.sleep(5)
    one.alive, died = False, world.loop.now
    assert await job.submit(other, is_failover=True) == DONE
    assert world.loop.now < died + WORK_SECONDS + 0.2
    with pytest.raises(Unavailable):
        await first


@story
async def test_one_who_joined_takes_over_when_the_process_dies(world, job, one, other):
    first = job.submit(one)
    await asyncio.sleep(5)
    second = job.submit(other)
    await asyncio.sleep(10)
    one.alive, died = False, world.loop.now
    assert await second == DONE
    assert died < job.began[1] < died + 4
    with pytest.raises(Unavailable):
        await first


@story
async def test_a_failure_is_not_handed_to_those_who_joined(world, job, one, other):
    first = job.submit(one, fails=True)
    await asyncio.sleep(5)
    assert await asyncio.gather(job.submit(one), job.submit(other)) == [DONE] * 2
    with pytest.raises(Unavailable):
        await first


@story
async def test_an_attempt_that_was_paused_keeps_its_work(world, job, one, other):
    first = job.submit(one)
    await asyncio.sleep(5)
    one.paused_until = world.loop.now + 8
    second = job.submit(other, is_failover=True)
    assert await first == DONE
    assert world.loop.now < job.began[0] + WORK_SECONDS + 1
    assert await second == DONE


@story
async def test_an_attempt_that_landed_and_never_heard_so_answers_and_holds_up_no_collection(
    world, job, one, other
):
    first = job.submit(one, hangs="after")
    await asyncio.sleep(5)
    everyone = asyncio.gather(first, job.submit(one), job.submit(other), job.submit(other, is_failover=True))
    refs = other.engine.refs
    fence = await epochs.open_next(refs)
    assert not await epochs.close_before(refs, fence.epoch)
    assert await asyncio.wait_for(everyone, WORK_SECONDS) == [DONE] * 4
    assert await epochs.close_before(refs, fence.epoch)


@story
async def test_one_that_gave_way_as_it_landed_does_not_wait_for_a_holder_that_hangs(world, job, one, other):
    first = job.submit(one, hangs="before")
    await asyncio.sleep(5)
    second = job.submit(other, is_failover=True)
    await asyncio.sleep(5)
    await other.engine.refs.commit(
        {}, {records.OP + "op": records.encode(records.OpRecord(b"request", DONE))}
    )
    assert await asyncio.wait_for(second, 3) == DONE
    assert await asyncio.wait_for(first, 5) == DONE
