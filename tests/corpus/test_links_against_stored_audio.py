"""Random histories give the same answers whether their clips are stored, or are stored and linked by turns."""

import random
import uuid
from functools import partial

import pyarrow as pa
import pytest

import hedgerow
from hedgerow.client.admin import links
from hedgerow.format.payloads import LINK, Link, key_of
from hedgerow.service import messages

AUDIO = {"p": b"p" * 10, "q": b"q" * 9000}
BRANCHES, IDS = ["x", "y", "z"], ["a", "b", "c"]


def draw(chance):
    """A step for either store, the branch that it changes, and the stored clips that it brings there."""
    into, source = chance.sample(BRANCHES, 2)
    ids, kind = chance.sample(IDS, chance.randint(1, 3)), chance.choice("iiiimmmrv")
    if kind == "m":
        prefer = chance.choice([None, "into", "source"])
        return lambda store, _: store.merge(source, into, prefer), into, partial(news, source, into)
    if kind == "r":
        return lambda store, _: store.branch(into).remove(ids[:1]), into, lambda _: set()
    if kind == "v":
        back = chance.randint(1, 3)
        return lambda store, _: store.revert([*store.log(into, back)][-1].id, into), into, lambda _: set()
    names = chance.choices("pq", [1, 4] if chance.random() < 0.5 else [4, 1], k=len(ids))
    rows = pa.table(
        {"id": ids, "payload": [AUDIO[it] for it in names], "t": chance.choices("uuv", k=len(ids))}
    )
    linked = [Link(key_of(AUDIO[it]), "lab", it, 0) if chance.random() < 0.6 else None for it in names]
    linked = [each and each._replace(offset=chance.randrange(9999)).encode() for each in linked]
    how = chance.choice([{}, {"replace": True}, {"restore": True}])

    def write(store, may_link):
        request = messages.ImportRows(into, op_id=uuid.uuid4().hex, is_measured=True, **how)
        has_links = may_link and any(linked)
        return store.session.operate(
            request, rows.append_column(LINK, pa.array(linked)) if has_links else rows
        )

    return (
        write,
        into,
        lambda _: {(id, AUDIO[it]) for id, it, link in zip(ids, names, linked, strict=True) if not link},
    )


def news(source, into, store):
    """A later merge need not bring a stored row: the target may have had it, and removed it."""
    ours, theirs = ({commit.id for commit in store.log(name, merged=True)} for name in (into, source))
    return set() if ours & theirs else shown(store, source)[0]


def shown(store, branch):
    """The clips that need no source, and all."""
    snapshot = store.snapshot(branch)
    if not len(snapshot):
        return set(), set()
    whole = snapshot.scan(["id", "payload"]).read_all()
    own = store.session.exchange_links(messages.Get(snapshot.id, ["id", "payload"]), whole.select(["id"]))[1]
    return [
        {(row["id"], row["payload"]) for row in each.to_pylist() if row["payload"]} for each in (own, whole)
    ]


def outcome(step, store, may_link):
    try:
        commit = step(store, may_link)
    except (hedgerow.Conflict, hedgerow.InvalidInput, hedgerow.NotFound) as error:
        return type(error)
    return commit.added, commit.unchanged, commit.removed, commit.suppressed


@pytest.mark.parametrize(
    ("seed", "forks"), [(2, False), (7, False), (16, False), (21, False), (5, True), (142, True)]
)
def test_the_answers_are_the_same_and_no_stored_clip_becomes_a_link(tmp_path, seed, forks):
    chance, (plain, mixed) = (
        random.Random(seed),
        (hedgerow.connect(tmp_path / name) for name in ("plain", "mixed")),
    )
    for name in AUDIO:
        (tmp_path / name).write_text(name * 20_000)
    links.add(mixed.session, "lab", str(tmp_path))
    for name in BRANCHES:
        plain.create_branch(name), mixed.create_branch(name)
    for number in range(40):
        if forks:
            luck, (name, other) = chance.random(), chance.sample(BRANCHES, 2)
            if luck < 0.2:
                for store in plain, mixed:
                    store.delete_branch(name, force=True), store.create_branch(name, other)
                continue
            if luck < 0.27:
                links.absorb(mixed.session, name, pytest.fail)
                continue
        step, into, brought = draw(chance)
        stored = shown(mixed, into)[0] | brought(mixed)
        assert (answer := outcome(step, mixed, True)) == outcome(step, plain, False), number
        assert mixed.snapshot(into).digest() == plain.snapshot(into).digest(), number
        safe, everything = shown(mixed, into)
        assert not isinstance(answer, tuple) or stored & everything <= safe, number
    mixed.gc()
    commits = {commit.id for name in BRANCHES for commit in mixed.log(name, merged=True)}
    assert unabsorbed(mixed, None) == set().union(*(unabsorbed(mixed, commit) for commit in commits))


def unabsorbed(store, ref):
    return {each.link for batch in links.unabsorbed(store.session, ref) for each in batch}
