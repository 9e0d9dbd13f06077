"""A refusal means that no try lands later, and a call that has landed is not reported as failed."""

import asyncio

import pyarrow.compute as pc
import pytest
from click.testing import CliRunner

import hedgerow
from hedgerow import InvalidInput, Unauthorized, Unavailable, cli
from hedgerow.client.admin.pruning import delete_merged
from hedgerow.engine.operations.allowance import TooSlow, here_or_by_deputy
from hedgerow.errors import Barred
from hedgerow.folder.embedded import Embedded
from hedgerow.service import messages


@pytest.fixture
def store(tmp_path):
    (store := hedgerow.connect(tmp_path)).create_branch("main").import_rows({"id": ["a"], "n": [1]})
    return store


@pytest.fixture
def delay(monkeypatch):
    """Holds back the next request, and gives the function that delivers it."""
    send, held = Embedded.send, []

    def hold(*arguments):
        held.append(arguments)
        monkeypatch.setattr(Embedded, "send", send)
        raise Unavailable("no answer")

    return lambda: monkeypatch.setattr(Embedded, "send", hold) or (lambda: send(*held[0]))


def listed(store, name):
    return [ref for ref in store.refs() if ref.name == name]


@pytest.mark.parametrize("refusal", [Unauthorized, InvalidInput])
def test_a_refusal_after_a_deputy_gave_no_answer_is_not_final(refusal):
    failures = iter([TooSlow(), Unavailable("silent"), refusal("no")])

    async def fail(*_):
        raise next(failures)

    with pytest.raises(Unavailable, match="may yet land"):
        asyncio.run(here_or_by_deputy(fail, lambda: True, fail))


def test_a_refused_prune_does_not_land_later(store, delay):
    store.create_branch("job", source="main")
    refs = listed(store, "job")
    store.protect("job")
    deliver = delay()
    with pytest.raises(Unauthorized):
        list(delete_merged(store.session, refs))
    store.unprotect("job")
    with pytest.raises(Barred):
        deliver()
    assert listed(store, "job")


def test_a_refused_subset_does_not_land_later_in_another_order(store, tmp_path, delay):
    hasty = hedgerow.connect(tmp_path, timeout=0)
    deliver = delay()
    with pytest.raises(Unavailable):
        hasty.pin("main", "part", op_id="once", where=pc.field("n").isin(["y", "x"]))
    with pytest.raises(InvalidInput):
        store.pin("main", "part", op_id="once", where=pc.field("n").isin(["x", "y"]))
    with pytest.raises(Barred):
        deliver()


def test_a_prune_leaves_a_branch_that_was_made_again(store):
    store.create_branch("job", source="main")
    refs = listed(store, "job")
    store.delete_branch("job")
    store.create_branch("job", source="main")
    assert list(delete_merged(store.session, refs)) == []
    assert list(delete_merged(store.session, listed(store, "job"))) == ["job"]


def test_a_replay_may_have_a_longer_author(store):
    def pin(author, op_id):
        request = messages.CreateRef("pin", op_id, "main", op_id=op_id, author=author, message="m" * 4090)
        return store.session.operate(request)

    assert pin("ada", "once") == pin("ada@a-longer-host", "once")
    with pytest.raises(InvalidInput, match="longer than"):
        pin("ada@a-longer-host", "other")


@pytest.mark.parametrize(
    "command", [["branch", "create", "new"], ["pin", "main", "new", "--where", "n == 1"]]
)
def test_a_command_that_landed_succeeds_though_the_store_then_falls_silent(
    store, tmp_path, monkeypatch, command
):
    send, sent = Embedded.send, []

    def until_it_lands(self, request, *rest):
        if messages.CreateRef in sent:
            raise Unavailable("no answer")
        sent.append(type(request))
        return send(self, request, *rest)

    with monkeypatch.context() as patched:
        patched.setattr(Embedded, "send", until_it_lands)
        done = CliRunner().invoke(cli.main, [*command, "--store", str(tmp_path), "--timeout", "0.1"])
    assert done.exit_code == 0 and listed(store, "new")
