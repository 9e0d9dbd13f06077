"""Work leaves a node that answers its callers but cannot reach the leader or the objects. Shared trouble moves none."""

import asyncio
from dataclasses import replace
from types import SimpleNamespace

import pytest
from history import History
from msgspec import msgpack, structs
from test_cold_starts import Replacing
from test_cut_from_the_bucket import Link
from world import SimulatedLoop, simulate

from hedgerow.api.outcomes import Checked, Collected
from hedgerow.cluster.calls import peers as peers_module
from hedgerow.cluster.calls.link import PING_SECONDS, QUIET_SECONDS, Declined
from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.journal import JournalRefs, client, homes
from hedgerow.cluster.journal.consensus.chain import BLANK, SALVAGE_LEAP
from hedgerow.cluster.journal.protocol import HOLD_SECONDS, LEADER, LEADS, NOT_LEADING, Lead
from hedgerow.cluster.node.map_copies import MapCopies
from hedgerow.cluster.replicas.store import ReplicatedObjects
from hedgerow.cluster.settings import secrets
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.engine.identity import BoundRefs
from hedgerow.errors import Unavailable
from hedgerow.format.records import encode
from hedgerow.service import messages

LAND = Method[None, str | None]("home", "land")
FAILS, DECLINES = Unavailable("it failed"), Declined("it declined")


class Network(peers_module.Peers):
    """Five members as one process sees them. A home gives its own name, unless it has another answer."""

    def __init__(self, folder):
        secrets.create(folder / "secrets", [])
        nodes = [
            Node(name, name, name, str(folder / name), {"front": 0, "journal": 1, "home": 2, "blobs": 3}, 1)
            for name in "abcde"
        ]
        self.cluster = Cluster(nodes, str(folder / "secrets"), False)
        super().__init__(self.cluster, nodes[0])
        self.leader, self.silent, self.answers, self.asked = "c", set(), {}, ""
        self.lead, self.followers = Lead("", 0, BLANK, 0, False), "abcde"

    def is_suspect(self, node, role):
        return node.name in self.silent

    def is_behind(self, node, role):
        return role == "home" and asyncio.isfuture(self.answers.get(node.name))

    def give_up(self, node, role, reason):
        if self.is_behind(node, role):
            self.answers.pop(node.name).set_exception(Unavailable(reason))

    async def call(self, node, role, method, body):
        if node.name in self.silent:
            await asyncio.sleep(QUIET_SECONDS + PING_SECONDS)
            raise Unavailable("it does not answer")
        if role == "home":
            self.asked += node.name
            if isinstance(answer := self.answers.get(node.name, node.name), Exception):
                raise answer
            return msgpack.encode(await answer if asyncio.isfuture(answer) else answer)
        if method == LEADER.name and node.name not in self.followers:
            return msgpack.encode(None)
        if method == LEADER.name:
            return msgpack.encode(self.leader and self.cluster.node(self.leader))
        if node.name == self.leader:
            return msgpack.encode(self.lead if method == LEADS.name else [None])
        await asyncio.sleep(HOLD_SECONDS * (method == LEADS.name))
        return NOT_LEADING

    async def visits(self, call):
        self.asked = ""
        await asyncio.gather(call, return_exceptions=True)
        return self.asked


@pytest.fixture
def run(tmp_path, monkeypatch):
    def run(story):
        network = Network(tmp_path)
        with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
            for module in client, peers_module:
                monkeypatch.setattr(module, "monotonic", runner.get_loop().time)
            runner.run(story(network, JournalRefs(network.cluster, network)))

    return run


async def seconds_to_fail(refs):
    began = asyncio.get_running_loop().time()
    with pytest.raises(Unavailable):
        await refs.get("key")
    return asyncio.get_running_loop().time() - began


def test_a_process_that_is_cut_from_the_leader_fails_fast_until_the_link_is_back(run):
    async def story(network, refs):
        network.silent = {network.leader}
        assert await seconds_to_fail(refs) < 2
        for _ in range(3):
            assert 0 < await seconds_to_fail(refs) < 0.1
            await asyncio.sleep(20)
        network.silent = set()
        await asyncio.sleep(2)
        assert not refs.is_cut_off and await refs.get("key") == [None]

    run(story)


@pytest.mark.parametrize("was_cut_off", [False, True])
def test_calls_still_wait_for_an_election(run, was_cut_off):
    async def story(network, refs):
        network.silent = {network.leader}
        if was_cut_off:
            await seconds_to_fail(refs)
        network.leader = None
        await asyncio.sleep(5)
        assert [await seconds_to_fail(refs) > 2 for _ in range(3)] == [True] * 3
        asyncio.get_running_loop().call_later(1, setattr, network, "leader", "e")
        assert await refs.get("key") == [None]

    run(story)


@pytest.mark.parametrize("is_merge", [True, False])
def test_a_caller_finds_the_home_that_works_and_does_not_soon_return_to_those_that_failed(run, is_merge):
    async def story(network, refs):
        def call():
            in_order = [network.cluster.node(name) for name in "cabde"]
            return refs.call_beside_leader(LAND, None) if is_merge else LAND.first(network, in_order, None)

        network.answers = {"c": FAILS, "a": DECLINES, "b": FAILS}
        assert await network.visits(call()) == "cabd"
        assert await network.visits(call()) == "ad"
        network.answers = dict.fromkeys("abde", DECLINES)
        assert await call() == "c"
        network.answers = {}
        await asyncio.sleep(peers_module.AVOIDED_SECONDS + 1)
        assert await network.visits(call()) == "c"

    run(story)


@pytest.mark.parametrize(("broken_seconds", "most_visits"), [(0.01, 1), (3, 8), (60, 14)])
def test_merges_leave_the_leaders_home_for_no_longer_than_it_has_failed(run, broken_seconds, most_visits):
    async def story(network, refs):
        network.answers, asked, now = {"c": FAILS}, "", asyncio.get_running_loop().time
        mended_at = now() + broken_seconds
        while now() < mended_at:
            asked += await network.visits(refs.call_beside_leader(LAND, None))
            await asyncio.sleep(0.02)
        assert asked.count("c") <= most_visits
        network.answers = {}
        await asyncio.sleep(min(broken_seconds, peers_module.AVOIDED_SECONDS) + 0.1)
        assert await network.visits(refs.call_beside_leader(LAND, None)) == "c"

    run(story)


def test_a_late_answer_from_another_home_takes_no_merges_from_the_leaders(run):
    async def story(network, refs):
        network.answers = {"c": FAILS, "a": (late := asyncio.Future())}
        landing = asyncio.create_task(refs.call_beside_leader(LAND, None))
        await asyncio.sleep(0.01)
        del network.answers["c"]
        assert await refs.call_beside_leader(LAND, None) == "c"
        late.set_result("a")
        assert await landing == "a"
        assert await refs.call_beside_leader(LAND, None) == "c"

    run(story)


def test_trouble_that_all_homes_have_moves_no_queue(run):
    async def story(network, refs):
        network.answers = {"c": FAILS, "a": FAILS} | dict.fromkeys("bde", DECLINES)
        for _ in range(3):
            assert await network.visits(refs.call_beside_leader(LAND, None)) == "cabde"

    run(story)


@pytest.mark.parametrize(
    ("answers", "is_final"),
    [
        ([None], True),
        ([DECLINES, DECLINES, None], True),
        ([FAILS, "commit"], True),
        ([FAILS, None], False),
        ([FAILS, DECLINES, None], False),
        ([DECLINES, FAILS, None], False),
    ],
)
def test_a_proposal_that_a_failed_home_still_has_may_land_whatever_the_next_says(run, answers, is_final):
    async def story(network, refs):
        network.answers = dict(zip("cab", answers, strict=False))
        [outcome] = await asyncio.gather(refs.call_beside_leader(LAND, None), return_exceptions=True)
        assert outcome == (answers[-1] if is_final else FAILS)

    run(story)


@pytest.mark.parametrize(("silent", "is_cut_off"), [("", False), ("ab", False), ("abc", True)])
def test_a_process_is_cut_from_the_objects_if_most_zones_are_silent(run, silent, is_cut_off):
    async def story(network, _):
        network.silent = set(silent)
        assert ReplicatedObjects(network).is_cut_off() == is_cut_off

    run(story)


def test_a_home_that_is_cut_off_lets_its_callers_go_and_declines_only_what_it_never_queued():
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
        links, queued, replies = SimpleNamespace(are_cut=False), [], []
        home = homes.QueueHome(None, lambda: links.are_cut)
        home.open(BoundRefs(process.engine.refs, encode(process.engine.store)), process.engine.objects)
        home._committer.queues.submit = lambda _, answer: queued.append(answer)
        [land] = home.prompts().values()
        for links.are_cut, expected in (False, []), (True, [Unavailable, Declined]), (False, []):
            replies.clear()
            home.dismiss_if_cut_off()
            land(encode((home._committer.incarnation, proposals[0])), replies.append)
            assert list(map(type, replies)) == expected
        assert len(queued) == 2

    simulate(0, story)


@pytest.mark.parametrize(
    ("request_", "outcome"), [(messages.Check("once"), Checked), (messages.Collect(1), Collected)]
)
def test_polls_are_refused_by_a_process_that_cannot_reach_the_refs(request_, outcome):
    async def story(world):
        history = History(world, [process := await world.start()])
        await history.branch("main")
        await history.add("main", {"a": 0})
        process.engine = replace(process.engine, refs=(link := Link(process.engine.refs)))
        link.is_cut = True
        with pytest.raises(Unavailable):
            for _ in range(10):
                assert await process.request(request_) is None
        link.is_cut = False
        while (answer := await process.request(request_)) is None:
            pass
        assert isinstance(answer, outcome)

    simulate(0, story)


def test_polls_of_a_check_are_refused_by_a_process_that_cannot_reach_the_index():
    async def story(world):
        history = History(world, [process := await world.start()])
        await history.branch("main")
        await history.add("main", {"a": 0})
        link = Link(process.engine.index)
        link.is_cut, link.copies = True, lambda: {"the index": link}
        process.engine = replace(process.engine, index=link)
        with pytest.raises(Unavailable):
            for _ in range(40):
                assert await process.request(messages.Check("once")) is None
        link.is_cut = False
        while (answer := await process.request(messages.Check("once"))) is None:
            pass
        assert isinstance(answer, Checked) and not answer.findings

    simulate(0, story)


@pytest.mark.parametrize("answer", ["landed", None])
def test_merges_that_wait_beside_a_leader_follow_its_successor(run, answer):
    """The old home would lose every swap to the new one. It may still win one, so "stale" is not final."""

    async def story(network, refs):
        network.answers = {"c": asyncio.Future(), "e": answer}
        landing = asyncio.create_task(refs.call_beside_leader(LAND, None))
        await asyncio.sleep(0.01)
        network.leader = "e"
        await refs.get("key")
        await asyncio.wait([landing], timeout=0.01)
        assert network.asked == "ce"
        assert landing.result() == answer if answer else isinstance(landing.exception(), Unavailable)

    run(story)


@pytest.mark.parametrize("lead", [Lead("ours", 0, BLANK, 0, False), Lead("theirs", 9, BLANK, 0, False)])
def test_no_answer_is_taken_from_a_stale_store_or_another(run, lead):
    async def story(network, refs):
        assert await refs.get("key") == [None]
        network.lead, network.followers = lead, "c"
        network.live.offer(structs.replace(network.live.map, origin="ours", voters_term=4))
        assert await seconds_to_fail(refs)
        network.lead = Lead("ours", 4, BLANK, 0, has_parted=True)
        refs.on_parting = (parted := asyncio.Event()).set
        assert await refs.get("key") == [None] and parted.is_set()

    run(story)


def test_nor_from_a_stale_store_that_has_grown_by_itself_unless_it_was_salvaged(run):
    async def story(network, refs):
        network.lead = Lead("ours", 9, BLANK, 0, False, frozenset("cxy"))
        network.live.offer(structs.replace(network.live.map, origin="ours", voters_term=4))
        assert await seconds_to_fail(refs)
        network.lead = structs.replace(network.lead, voters_term=SALVAGE_LEAP + 9)
        assert await refs.get("key") == [None]

    run(story)


def test_each_node_tells_the_others_of_later_voters(run):
    async def story(network, _):
        told, terms = [], dict.fromkeys("bcde", 4)

        async def status(node):
            return SimpleNamespace(voters_term=terms[node.name], map_origin="ours")

        async def tell(node, map):
            told.append(node.name)
            terms[node.name] = map.voters_term

        network.live.offer(structs.replace(network.live.map, origin="ours", voters_term=4))
        copies = MapCopies(network.cluster, network.live, SimpleNamespace(status=status, tell=tell))
        telling = asyncio.create_task(copies.tell_of_voters())
        await asyncio.sleep(10)
        terms["d"] = 0
        await asyncio.sleep(3)
        telling.cancel()
        assert told == ["d"]

    run(story)
