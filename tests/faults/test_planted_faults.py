"""The checker passes an honest store, and catches a broken promise of each kind."""

import shutil
import threading
import time

import pyarrow as pa
import pytest
from msgspec.structs import replace

import hedgerow
from audit.recorder import Recorder
from faults import inquest, record, samples, scattered
from faults.checks import check
from faults.client import Client, Target
from faults.history import MOVES
from faults.nemesis import Episode
from faults.record import Block, Request
from faults.report import judge
from faults.scenarios import Actor, Plan
from faults.trial import _longest_gaps
from hedgerow.engine.data import bundles
from hedgerow.engine.reading.bundler import Bundler

TRUNK, WORK, PIN, GARDEN = "run/space/main", "run/space/work", "run/space/pin", "run/garden/main"
LATER, LATER_PIN = "run/space/later", "run/space/later-pin"
ATTIC = "run/space/attic"
ONE, TWO = Block(0, 5), Block(1000, 3)
KEY = {"producer": "p", "keys": ("a",)}
SCRIPT = {
    "trunk": Request("create", TRUNK),
    "seed": Request("import", TRUNK, blocks=((ONE, 1),)),
    "early head": Request("head", TRUNK),
    "branch": Request("create", WORK, TRUNK),
    "import": Request("import", WORK, blocks=((ONE, 1), (TWO, 1))),
    "theirs": Request("attach", WORK, blocks=((ONE, 1), (TWO, 1)), **KEY),
    "ours": Request("attach", TRUNK, blocks=((ONE, 2),), **KEY),
    "early delete": Request("delete", WORK),
    "conflict": Request("merge", TRUNK, WORK),
    "merge": Request("merge", TRUNK, WORK, prefer="source"),
    "late head": Request("head", TRUNK),
    "pin": Request("pin", PIN, TRUNK),
    "read": Request("read", PIN),
    "delete": Request("delete", WORK),
    "garden": Request("create", GARDEN),
    "plant": Request("import", GARDEN, blocks=((Block(0, 300), 1),)),
    "enrich": Request("enrich", GARDEN),
    "harvest": Request("read", GARDEN),
    "second branch": Request("create", LATER, TRUNK),
    "replace": Request("attach", LATER, blocks=((ONE, 3),), force=True, **KEY),
    "second pin": Request("pin", LATER_PIN, LATER),
    "dry run": Request("dry run", TRUNK, LATER),
    "diff": Request("diff", LATER_PIN, PIN),
    "study": Request("study", PIN),
    "study again": Request("study", PIN),
    "ancestry": Request("ancestry", TRUNK),
    "ensure": Request("ensure", TRUNK),
    "list": Request("list", "run/space/"),
    "listed head": Request("listed head", TRUNK),
    "attic": Request("create", ATTIC, TRUNK),
    "detach": Request("detach", ATTIC, blocks=((ONE, 1),), **KEY),
    "remove": Request("remove", ATTIC, blocks=((TWO, 1),)),
    "retry": Request("import", ATTIC, blocks=((TWO, 1),)),
    "after undoing": Request("head", ATTIC),
}


def play(folder, steps=SCRIPT, name="script"):
    (folder / "record").mkdir(exist_ok=True)
    recorder = Recorder(folder / "record" / f"{name}.calls")
    client = Client(Target(str(folder / "store")), recorder)
    for step, request in steps.items():
        writes = request.kind in ("create", "pin", "delete", *MOVES)
        client.once(replace(request, op_id=step) if writes else request)
    recorder.close()


def broken(violations):
    return {int(str(violation).split()[1].rstrip(":")) for violation in violations}


def verdict(folder):
    return judge(Target(str(folder / "store")), folder / "record")


@pytest.fixture(scope="module")
def honest(tmp_path_factory):
    folder = tmp_path_factory.mktemp("honest")
    play(folder)
    found = verdict(folder)
    assert found.violations == []
    return folder / "record"


def lie(step, **fields):
    """Changes the reply to a step, and every repetition of that reply."""

    def plant(calls, by_step):
        old = by_step[step].reply
        new = replace(
            old, **{name: value(by_step) if callable(value) else value for name, value in fields.items()}
        )
        for call in calls:
            if call.reply == old:
                call.reply = new

    return plant


def lie_once(kind, change):
    """Changes the last reply of a kind that it can."""

    def plant(calls, by_step):
        call = next(c for c in reversed(calls) if c.request.kind == kind and change(c) not in (None, c.reply))
        call.reply = change(call)

    return plant


def stale_head(calls, by_step):
    by_step["late head"].reply = by_step["early head"].reply


def head_from_the_future(calls, by_step):
    by_step["early head"].reply = by_step["late head"].reply


def other_key(by_step):
    return (("p/a", 8, samples.checksum(ONE, "p/a", 2)), by_step["read"].reply.columns[-1])


def shorter_log(ref):
    return lie_once(
        "log", lambda c: replace(c.reply, commits=c.reply.commits[-1:]) if c.request.ref == ref else None
    )


def ancestry(change):
    return lambda by_step: change(by_step["ancestry"].reply.commits)


def other_bytes(call, way):
    return replace(call.reply, fingerprints=((way, 0),)) if call.request.ref == PIN else None


LIES = {
    "a commit leaves a garden's log": (1, shorter_log(GARDEN)),
    "a commit leaves the log": (1, shorter_log(TRUNK)),
    "a result is forgotten": (1, lie_once("result", lambda c: record.Reply(absent=True))),
    "a pin leaves the list": (1, lie_once("names", lambda c: replace(c.reply, names=(TRUNK, GARDEN)))),
    "a replay makes a new commit": (2, lie_once("merge", lambda c: replace(c.reply, id="other"))),
    "a replay has another time": (2, lie_once("merge", lambda c: replace(c.reply, signed="other"))),
    "a replay revives a branch": (
        2,
        lie_once("names", lambda c: replace(c.reply, names=(*c.reply.names, WORK))),
    ),
    "a key has the losing value": (3, lie("read", columns=other_key)),
    "a key is dropped": (3, lie("read", columns=lambda steps: steps["read"].reply.columns[1:])),
    "a garden refuses rows": (3, lie("plant", error="Conflict")),
    "enrich leaves a gap": (3, lie("harvest", columns=())),
    "enrich commits twice": (3, lie("enrich", added=301)),
    "a head is stale": (4, stale_head),
    "a head is from the future": (4, head_from_the_future),
    "refs() has a stale head": (4, lie("listed head", id=lambda steps: steps["seed"].reply.id)),
    "a pin's bytes change": (4, lie_once("read", lambda c: replace(c.reply, digest="other"))),
    "a pin moves": (4, lie("read", id=lambda steps: steps["seed"].reply.id)),
    "a row is duplicated": (5, lie("read", rows=9)),
    "a conflict is miscounted": (5, lie("conflict", total=4)),
    "a conflict names the wrong cell": (5, lie("conflict", cells=(("1", "p/a"),))),
    "a pin dangles": (6, lie("read", error="NotFound")),
    "orphans remain": (6, lie_once("check", lambda c: replace(c.reply, orphaned=1))),
    "a copy stays damaged": (1, lie_once("check", lambda c: replace(c.reply, unrepaired=1))),
    "a merged commit leaves the log": (1, lie("ancestry", commits=ancestry(lambda log: log[:1] + log[2:]))),
    "a commit is logged twice": (1, lie("ancestry", commits=ancestry(lambda log: log + log[-1:]))),
    "a log is out of order": (1, lie("ancestry", commits=ancestry(lambda log: log[:1] + log[:0:-1]))),
    "exist_ok is refused": (2, lie_once("ensure", lambda c: record.Reply(error="AlreadyExists"))),
    "a listing misses a ref": (4, lie_once("list", lambda c: replace(c.reply, names=c.reply.names[1:]))),
    "a listing is stale": (4, lie_once("list", lambda c: replace(c.reply, names=(*c.reply.names, WORK)))),
    "a delete finds an old head": (4, lie("delete", last_head=lambda steps: steps["import"].reply.id)),
    "a diff misses a change": (4, lie("diff", columns=())),
    "a scan's bytes change": (4, lie_once("read", lambda c: other_bytes(c, "scan"))),
    "a shuffle changes": (4, lie_once("study", lambda c: other_bytes(c, "shard 0, shuffle 7"))),
    "a removal forgets the keys": (5, lie("remove", removed=3)),
    "a detach miscounts": (5, lie("detach", removed=0)),
    "a removed row stays": (5, lie("after undoing", rows=8)),
    "a refusal misses a removed row": (5, lie("retry", total=2)),
    "a merge suppresses what stands": (5, lie("merge", suppressed=1)),
    "a dry run miscounts": (5, lie("dry run", added=4)),
    "a conflict swaps its sides": (
        5,
        lie("conflict", sides=lambda steps: tuple(pair[::-1] for pair in steps["conflict"].reply.sides)),
    ),
    "values of one type become text": (
        5,
        lie("conflict", sides=lambda steps: tuple(tuple(map(str, p)) for p in steps["conflict"].reply.sides)),
    ),
}


@pytest.mark.parametrize("name", LIES)
def test_a_lie_in_the_record_is_caught(honest, name):
    promise, plant = LIES[name]
    calls = record.load(honest)
    plant(calls, dict(zip(SCRIPT, calls, strict=False)))
    assert promise in broken(check(calls))


def test_values_that_are_text_beside_a_conflict_of_rows_are_checked(tmp_path):
    steps = {step: SCRIPT[step] for step in ("trunk", "seed", "branch", "import", "theirs", "ours")}
    steps |= {"other rows": Request("import", TRUNK, blocks=((TWO, 2),)), "conflict": SCRIPT["conflict"]}
    play(tmp_path, steps)
    assert verdict(tmp_path).violations == []
    calls = record.load(tmp_path / "record")
    by_step = dict(zip(steps, calls, strict=False))
    sides = by_step["conflict"].reply.sides
    assert {type(value) for pair in sides for value in pair} == {str, type(None)}
    lie("conflict", sides=tuple(pair[::-1] for pair in sides))(calls, by_step)
    assert 5 in broken(check(calls))


@pytest.mark.parametrize("force", [True, False], ids=["forced", "merged"])
def test_a_fork_of_a_deleted_branch_is_held_to_one_answer(tmp_path, force):
    fork = "run/space/fork"
    play(tmp_path, {step: SCRIPT[step] for step in ("trunk", "branch", "import")})
    steps = {"fork": Request("create", fork, record.load(tmp_path / "record")[-1].reply.id)}
    steps |= {} if force else {"merge": Request("merge", TRUNK, WORK)}
    steps |= {"delete": Request("delete", WORK, force=force), "delete fork": Request("delete", fork)}
    play(tmp_path, steps, "later")
    calls = record.load(tmp_path / "record")
    assert check(calls) == []
    calls[-1].reply = record.Reply(error=None if force else "NotMerged")
    assert broken(check(calls)) == {1 if force else 5}


@pytest.mark.parametrize("is_merged", [True, False], ids=["merged", "never had"])
def test_a_revert_is_denied_just_if_the_branch_lacks_its_commit(tmp_path, is_merged):
    play(tmp_path, {step: SCRIPT[step] for step in ("trunk", "branch", "import")})
    revert = Request("revert", TRUNK, record.load(tmp_path / "record")[-1].reply.id)
    steps = {"merge": Request("merge", TRUNK, WORK)} if is_merged else {}
    play(tmp_path, {**steps, "revert": revert}, "later")
    calls = record.load(tmp_path / "record")
    assert calls[-1].is_denied != is_merged
    assert verdict(tmp_path).violations == []
    landed = record.Reply(id="other", parents=calls[2].reply.parents, op_id="revert")
    calls[-1].reply = record.Reply(error="InvalidInput") if is_merged else landed
    assert 5 in broken(check(calls))


def test_a_denied_revert_that_has_a_result_is_caught(tmp_path):
    play(tmp_path, {step: SCRIPT[step] for step in ("trunk", "branch", "import")})
    made = record.load(tmp_path / "record")[-1].reply
    steps = {"revert": Request("revert", TRUNK, made.id), "result": Request("result", TRUNK, about="revert")}
    play(tmp_path, steps, "later")
    calls = record.load(tmp_path / "record")
    assert check(calls) == []
    calls[-1].reply = made
    assert broken(check(calls)) == {2}


@pytest.mark.parametrize("is_merged", [True, False], ids=["merged since", "never had"])
def test_a_denied_revert_is_sent_again_and_judged_anew(tmp_path, is_merged):
    play(tmp_path, {step: SCRIPT[step] for step in ("trunk", "branch", "import")})
    revert = Request("revert", TRUNK, record.load(tmp_path / "record")[-1].reply.id)
    play(
        tmp_path,
        {"revert": revert} | ({"merge": Request("merge", TRUNK, WORK)} if is_merged else {}),
        "later",
    )
    assert verdict(tmp_path).violations == []
    calls = record.load(tmp_path / "record")
    first, again = (call for call in calls if call.request.kind == "revert")
    assert first.is_denied and again.is_denied != is_merged
    again.reply = first.reply
    assert bool(check(calls)) == is_merged


def test_a_stall_counts_whenever_it_falls():
    episodes = [Episode(start=0, end=10), Episode(start=15, end=25)]
    assert _longest_gaps(episodes, [(11, 14), (26, 30)]) == [3, 4]
    assert _longest_gaps(episodes, [(9, 22)]) == [6, 13]


def test_only_the_time_without_a_majority_is_left_out_of_a_stall():
    episodes = [Episode(start=0, end=30, no_majority=(10, 14))]
    assert _longest_gaps(episodes, [(9, 19)]) == [5]
    assert _longest_gaps(episodes, [(4, 15)]) == [6]
    assert _longest_gaps(episodes, [(20, 27)]) == [7]


def test_a_store_that_goes_back_in_time_is_caught(tmp_path):
    steps = list(SCRIPT.items())
    play(tmp_path, dict(steps[:9]))
    shutil.copytree(tmp_path / "store", tmp_path / "old" / "store")
    play(tmp_path, dict(steps[9:12]), "later")
    shutil.move(tmp_path / "record", tmp_path / "old")
    assert 1 in broken(verdict(tmp_path / "old").violations)


def test_a_store_that_ignores_op_ids_is_caught(tmp_path, monkeypatch):
    play(tmp_path, dict(list(SCRIPT.items())[:10]))
    merge = hedgerow.Store.merge
    monkeypatch.setattr(hedgerow.Store, "merge", lambda *args, op_id, **options: merge(*args, **options))
    assert 2 in broken(verdict(tmp_path).violations)


def test_a_store_that_tells_requests_apart_by_their_layout_is_caught(tmp_path, monkeypatch):
    import_rows, layouts = hedgerow.Branch.import_rows, {}

    def fussy(branch, data, op_id):
        layout = data.column_names, [len(batch) for batch in data.to_batches()]
        if layouts.setdefault(op_id, layout) != layout:
            raise hedgerow.OpIdReused(op_id)
        return import_rows(branch, data, op_id=op_id)

    monkeypatch.setattr(hedgerow.Branch, "import_rows", fussy)
    play(tmp_path)
    assert 2 in broken(verdict(tmp_path).violations)


def scanning(**changes):
    """Changes each of these arguments of a scan, where it is given."""
    scan = hedgerow.Snapshot.scan

    def wrong(snapshot, *columns, **options):
        return scan(
            snapshot,
            *columns,
            **options | {name: changes[name](options[name]) for name in changes & options.keys()},
        )

    return hedgerow.Snapshot, "scan", wrong


def spoiling(owner, name, spoil):
    method = getattr(owner, name)
    return owner, name, lambda *args, **options: spoil(method(*args, **options))


def in_reverse_order_of_columns():
    scan = hedgerow.Snapshot.scan

    def wrong(snapshot, columns=None, **options):
        return scan(snapshot, columns or snapshot.schema.names[::-1], **options)

    return hedgerow.Snapshot, "scan", wrong


def with_chosen_columns_out_of_order():
    scan = hedgerow.Snapshot.scan

    def wrong(snapshot, columns=None, **options):
        return scan(snapshot, columns, **options | ({"shuffle": 1} if columns else {}))

    return hedgerow.Snapshot, "scan", wrong


WRONG_READS = {
    "shards do not add up": scanning(shard=lambda shard: (0, shard[1])),
    "shards differ by more": scanning(shard=lambda shard: (shard[0], 3) if shard[0] else (0, 1)),
    "a resumed scan": scanning(start=lambda start: start - 1),
    "a filtered scan": scanning(where=lambda where: ~where),
    "columns are out of order": in_reverse_order_of_columns(),
    "a scan of one key": with_chosen_columns_out_of_order(),
    "take()": spoiling(hedgerow.Snapshot, "take", lambda table: table.sort_by("n")),
    "keys()": spoiling(hedgerow.Snapshot, "keys", lambda keys: {}),
    "history()": spoiling(hedgerow.Store, "history", lambda origins: origins * 2),
}


@pytest.mark.parametrize("flaw", WRONG_READS)
def test_a_store_that_reads_wrongly_in_one_way_is_caught(tmp_path, monkeypatch, flaw):
    monkeypatch.setattr(*WRONG_READS[flaw])
    monkeypatch.setattr(hedgerow.Snapshot, "digest", lambda snapshot: "")  # It would notice first.
    play(tmp_path)
    assert any(flaw in violation.what for violation in check(record.load(tmp_path / "record")))


def test_a_store_that_misses_the_wrong_ids_is_caught(tmp_path, monkeypatch):
    def as_many_others(snapshot, producer, key, ids=None):
        reader = missing(snapshot, producer, key, ids)
        return reader if ids else snapshot.scan(["id"]).read_all()[: len(reader.read_all())].to_reader()

    missing = hedgerow.Snapshot.missing
    monkeypatch.setattr(hedgerow.Snapshot, "missing", as_many_others)
    steps = {step: SCRIPT[step] for step in ("trunk", "seed", "ours")}
    steps |= {"more": Request("import", TRUNK, blocks=((TWO, 1),)), "study": Request("study", TRUNK)}
    play(tmp_path, steps)
    [violation] = check(record.load(tmp_path / "record"))
    assert "missing() repeats an id, or names one" in violation.what


@pytest.mark.parametrize("step", ["read", "harvest"])
def test_a_digest_of_other_rows_than_the_scans_is_caught_in_one_read(tmp_path, monkeypatch, step):
    monkeypatch.setattr(*spoiling(hedgerow.Snapshot, "digest", lambda digest: digest[::-1]))
    steps = ("trunk", "seed", "pin", "garden", "plant", "enrich", step)
    play(tmp_path, {step: SCRIPT[step] for step in steps})
    [violation] = check(record.load(tmp_path / "record"))
    assert "digest() is not that of the scan" in violation.what


@pytest.mark.parametrize(
    ("spoiled", "promises"),
    [((), set()), (("scan", "digest"), {3, 4}), (("digest",), {4})],
    ids=["honest", "spoiled", "spoiled between the scans"],
)
def test_scattered_values_are_read_from_bundles_and_a_wrong_one_is_caught(
    tmp_path, monkeypatch, spoiled, promises
):
    """A read scans twice, the second time for its digest. A bundle can appear between the two."""
    client = Client(Target(str(tmp_path / "store")), Recorder(tmp_path / "scattered.calls"))
    plan = Plan("run", time.monotonic(), seconds=120, seed=0, rate=0, rows=0, processes=0)
    actor = Actor(plan, client, 0)
    client.insist(actor.request("create", plan.scattered_trunk))
    client.insist(scattered.big_import(plan, 0))
    for _ in range(50):
        scattered.attach(actor, imports=1)

    bundle, bundled = Bundler.round, threading.Event()

    async def announced(bundler):
        await bundle(bundler)
        bundled.set()

    monkeypatch.setattr(Bundler, "round", announced)
    client.insist(Request("read", plan.scattered_trunk))
    assert bundled.wait(plan.seconds - plan.elapsed), "the scan started no bundler"
    time.sleep(bundles._LIST_SECONDS)  # No list of bundles is cached for longer.
    client.insist(
        scattered.scatter(actor, plan.scattered_trunk, imports=1)
    )  # A commit that is read only once

    pages_near, digest = bundles.Bundles._pages_near, hedgerow.Snapshot.digest
    stages, served = ["scan"], set()

    def backwards(page):
        values = page.values.take(pa.array(range(len(page.values))[::-1]))
        return type(page)(page.rows, page.numbers, values)

    async def watched(*args):
        """Only reads come this way. The bundler's own merges decode pages too."""
        if pages := await pages_near(*args):
            served.add(stages[-1])
        return [backwards(page) if stages[-1] in spoiled else page for page in pages]

    monkeypatch.setattr(bundles.Bundles, "_pages_near", watched)
    monkeypatch.setattr(hedgerow.Snapshot, "digest", lambda it: stages.append("digest") or digest(it))
    client.insist(Request("read", plan.scattered_trunk))
    assert served == {"scan", "digest"}
    assert broken(check(record.load(tmp_path))) == promises


def test_a_collection_that_never_ends_is_caught(tmp_path, monkeypatch):
    play(tmp_path)
    judged = threading.Event()
    monkeypatch.setattr(inquest, "GC_LIMIT_S", 0)
    monkeypatch.setattr(hedgerow.Store, "gc", lambda store: judged.wait())
    violations = verdict(tmp_path).violations
    judged.set()
    assert any("gc() on an idle store" in violation for violation in violations)


def test_a_store_that_settles_conflicts_silently_is_caught(tmp_path, monkeypatch):
    merge = hedgerow.Store.merge
    monkeypatch.setattr(
        hedgerow.Store, "merge", lambda *args, prefer, **options: merge(*args, prefer="into", **options)
    )
    play(tmp_path)
    assert 5 in broken(verdict(tmp_path).violations)


def test_a_store_that_loses_a_reachable_object_is_caught(tmp_path):
    play(tmp_path)
    objects = [path for path in (tmp_path / "store" / "objects").rglob("*") if path.is_file()]
    max(objects, key=lambda path: path.stat().st_size).unlink()
    play(tmp_path, {"check": Request("check")}, "later")
    assert 6 in broken(check(record.load(tmp_path / "record")))
