"""A machine that was suspended with its clocks finds out before any call of its processes runs."""

import asyncio
from contextvars import ContextVar
from types import SimpleNamespace

import pytest

from hedgerow.cluster.front import access
from hedgerow.cluster.journal import suspend_detector
from hedgerow.errors import Unavailable
from hedgerow.service.tokens import digest_of

machine = ContextVar("machine", default="a")


class Woken(Exception):
    pass


class Members:
    """The caller is on the machine `a`."""

    def __init__(self, monkeypatch, names="abc", down=""):
        self.monotonic = {"a": 10.0, "b": 500.0, "c": 9000.0, "d": 70.0, "e": 800.0}
        self.wall = dict.fromkeys(self.monotonic, 1e9)
        self.down, self.ran, self.polls = down, [], 0
        voters = [SimpleNamespace(id=it, name=it) for it in names]
        self.live = SimpleNamespace(voters=lambda: voters, me=SimpleNamespace(id="a", name="a"))
        clocks = SimpleNamespace(
            time=lambda: self.wall[machine.get()], monotonic=lambda: self.monotonic[machine.get()]
        )
        monkeypatch.setattr(suspend_detector, "time", clocks)
        self._suspend_detector = suspend_detector.SuspendDetector(self, self._wake)
        self.send()
        self.ran, self.polls = [], 0

    def healthy_first(self, nodes, _):
        return nodes

    def is_suspect(self, node, _):
        return node.id in self.down

    def _wake(self):
        raise Woken

    def advance(self, names, wall, monotonic):
        for name in names:
            self.wall[name] += wall
            self.monotonic[name] += monotonic

    async def call(self, node, _, method, body):
        self.polls += 1
        if node.id in self.down:
            raise Unavailable("it is down")
        token = machine.set(node.id)
        answer = await suspend_detector.clock_handlers()[method](body)
        machine.reset(token)
        return answer

    def send(self, seconds_on_the_way=0):
        def serve(body, reply):
            self.ran.append(body)
            reply(b"done")

        async def call(body):
            self.advance("abc", seconds_on_the_way, seconds_on_the_way)
            answers, token = [], machine.set("b")
            suspend_detector.punctual({"": serve})[""](
                b"".join(body) if isinstance(body, list) else body, answers.append
            )
            machine.reset(token)
            return answers[0]

        return asyncio.run(self._suspend_detector.send(SimpleNamespace(id="b"), b"write", call))


@pytest.mark.parametrize("down, monotonic", [("", 25), ("c", 25), ("", -400)])
def test_no_call_runs_after_a_suspension(monkeypatch, down, monotonic):
    """In the last case the others have been started again meanwhile."""
    members = Members(monkeypatch)
    members.down = down
    members.advance("bc", 25, monotonic)
    with pytest.raises(Woken):
        members.send()
    assert not members.ran


@pytest.mark.parametrize(
    "names, wall, monotonic",
    [("abc", 25, 25), ("bc", 7200, 0), ("b", 25, 25), ("b", 0, -400), ("ac", 25, 25)],
)
def test_a_pause_or_another_machines_clock_is_no_suspension(monkeypatch, names, wall, monotonic):
    members = Members(monkeypatch)
    members.advance(names, wall, monotonic)
    assert (members.send(), members.ran) == (b"done", [b"write"])


@pytest.mark.parametrize("names", ["abc", "acb"])
def test_a_member_whose_clock_was_never_read_outvotes_no_other(monkeypatch, names):
    members = Members(monkeypatch, names, down="c")
    members.down = ""
    members.advance("bc", 25, 25)
    with pytest.raises(Woken):
        members.send()
    assert not members.ran


def test_a_prompt_call_costs_no_other_and_a_slow_one_runs_once(monkeypatch):
    members = Members(monkeypatch)
    assert (members.send(), members.polls) == (b"done", 0)
    assert (members.send(seconds_on_the_way=5), members.ran) == (b"done", [b"write"] * 2)


@pytest.mark.parametrize("voters, calls", [("a", 0), ("abc", 1), ("bcd", 2), ("abcde", 2)])
def test_reads_that_come_together_share_the_fewest_calls(monkeypatch, voters, calls):
    async def read():
        await asyncio.gather(*(members._suspend_detector.confirm() for _ in range(10)))

    members = Members(monkeypatch, voters)
    asyncio.run(read())
    assert members.polls == calls
    for members.down in voters[1:]:
        asyncio.run(read())


@pytest.mark.parametrize(
    "voters, awake", [("abc", "bc"), ("b", "b"), *(("abcde", it) for it in ("bcd", "bce", "bde", "cde"))]
)
def test_a_front_that_has_slept_serves_no_read_by_its_old_list_of_tokens(monkeypatch, voters, awake):
    members = Members(monkeypatch, voters)
    valid = {digest_of("token"): SimpleNamespace(expires=None)}
    monkeypatch.setattr(access, "callers", lambda _: asyncio.sleep(0, dict(valid)))
    monkeypatch.setattr(access, "monotonic", lambda: 0)
    tokens = access.Tokens("admin", lambda: None, None, members._suspend_detector)
    asyncio.run(tokens.caller("token"))
    valid.clear()
    members.advance(awake, 25, 25)
    with pytest.raises(Woken):
        asyncio.run(tokens.caller("token"))


def test_no_read_is_served_after_a_suspension_among_members_whose_clocks_were_never_read(monkeypatch):
    members = Members(monkeypatch, down="c")
    members.live.voters()[1].id = "d"
    members.down = ""
    members.advance("bcd", 25, 25)
    with pytest.raises((Woken, Unavailable)):
        asyncio.run(members._suspend_detector.confirm())


@pytest.mark.parametrize("skew", [0, 7200, -7200])
def test_nor_does_a_call_run_though_the_clock_of_the_only_other_member_is_wrong(monkeypatch, skew):
    members = Members(monkeypatch, down="c")
    members.down = "b"
    members.advance("bc", 25 + skew, 25)
    with pytest.raises(Woken):
        members.send()
    assert not members.ran


def test_new_members_whose_clocks_agree_are_no_sign_of_a_suspension(monkeypatch):
    members = Members(monkeypatch, down="c")
    members.live.voters()[1].id = "d"
    members.down = ""
    members.advance("abcd", 25, 25)
    asyncio.run(members._suspend_detector.confirm())


def test_nor_is_a_new_one_with_a_wrong_clock_while_most_agree(monkeypatch):
    members = Members(monkeypatch, "abcde", down="de")
    members.down = "c"
    members.advance("d", 7200, 0)
    asyncio.run(members._suspend_detector._check())


def test_a_slow_member_with_a_wrong_clock_is_a_stranger_only_once(monkeypatch):
    """Or each new process would start again."""
    call = Members.call

    async def slowly(members, node, *args):
        members.advance("ab", *[0.6 * (node.id == "b")] * 2)
        members.wall["b"] = members.wall["a"] + 7200
        return await call(members, node, *args)

    monkeypatch.setattr(Members, "call", slowly)
    asyncio.run(Members(monkeypatch, "ab")._suspend_detector._check())


def test_a_member_is_read_as_soon_as_it_is_back_and_not_asked_for_until_then(monkeypatch):
    members, polls, sleep = Members(monkeypatch, down="c"), [], asyncio.sleep

    async def rest(seconds):
        await sleep(0)
        polls.append(members.polls)
        members.advance("abc", seconds, seconds)
        if len(polls) == 3:
            members.down = ""
            members.advance("c", 20, 0)
        if len(polls) == 6:
            raise EOFError

    monkeypatch.setattr(asyncio, "sleep", rest)
    with pytest.raises(EOFError):
        asyncio.run(members._suspend_detector.keep_forever())
    assert polls == [3, 3, 3, 6, 6, 6] and members.monotonic["a"] < 20
    members.down = "b"
    asyncio.run(members._suspend_detector.confirm())
