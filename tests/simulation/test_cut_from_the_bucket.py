"""A node that cannot reach the objects refuses the work that it would only hold up, so its callers ask another."""

import asyncio
from dataclasses import replace

import pytest
from history import History
from test_cold_starts import Replacing
from world import simulate

from hedgerow.api.outcomes import Checked, Collected, Failure
from hedgerow.cluster.journal import homes
from hedgerow.engine.identity import BoundRefs
from hedgerow.errors import Unavailable
from hedgerow.format.records import encode
from hedgerow.service import messages


class Link:
    """The objects, behind a link that can be cut."""

    def __init__(self, objects):
        self._objects = objects
        self.is_cut = False

    def __getattr__(self, name):
        async def fail(*_):
            raise Unavailable("the bucket does not answer")

        found = getattr(self._objects, name)
        return fail if self.is_cut and callable(found) else found


@pytest.mark.parametrize("is_mended", [True, False])
@pytest.mark.parametrize(
    ("request_", "outcome"), [(messages.Check("once"), Checked), (messages.Collect(1), Collected)]
)
def test_polls_are_refused_until_the_link_is_back_or_the_job_gives_up(request_, outcome, is_mended):
    async def story(world):
        history = History(world, [process := await world.start()])
        await history.branch("main")
        await history.add("main", {"a": 0})
        process.engine = replace(process.engine, objects=(link := Link(process.engine.objects)))
        link.is_cut = True
        with pytest.raises(Unavailable, match="bucket"):
            for _ in range(10):
                assert await process.request(request_) is None
        link.is_cut = not is_mended
        await asyncio.sleep(0 if is_mended else 70)
        while (answer := await process.request(request_)) is None:
            pass
        assert isinstance(answer, outcome if is_mended else Failure)

    simulate(0, story)


@pytest.mark.parametrize("is_cut", [True, False])
def test_a_home_whose_landing_failed_refuses_merges_only_while_it_is_cut_off(is_cut):
    async def story(world):
        history = History(world, [process := await world.start()])
        await history.branch("main")
        await history.branch("job", "main")
        await history.add("job", {"a": 0})
        committer, proposals = process.engine.committer, []

        async def noting(proposal):
            proposals.append(proposal)
            return await committer.land(proposal)

        process.engine = replace(process.engine, committer=Replacing(committer, land=noting))
        await process.request(messages.Merge("job", "main", "merge", op_id="merge"))
        home, queued, replies = homes.QueueHome(link := Link(process.engine.objects)), [], []
        home.open(BoundRefs(process.engine.refs, encode(process.engine.store)), link)
        home._committer.queues.submit = lambda _, answer: queued.append(answer)
        [land] = home.prompts().values()
        body = encode((home._committer.incarnation, proposals[0]))

        land(body, replies.append)
        link.is_cut = is_cut
        queued.pop()(Unavailable("the pack could not be stored"))
        await asyncio.sleep(30)
        land(body, replies.append)
        assert (len(queued), len(replies)) == ((0, 2) if is_cut else (1, 1))
        assert all(isinstance(reply, Unavailable) for reply in replies)
        link.is_cut = False
        await asyncio.sleep(5)
        land(body, replies.append)
        assert len(queued) == (1 if is_cut else 2)

    simulate(0, story)
