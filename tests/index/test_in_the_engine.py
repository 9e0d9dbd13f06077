"""What users see of twins, and of ids whose hashes agree in all the bits that the index keeps."""

import numpy as np
import pytest

import hedgerow
from hedgerow.engine.cells import lookup
from hedgerow.format import _native, _scattered
from hedgerow.format.claims import Claims, Matches
from hedgerow.index import chain
from hedgerow.index.shard import Shard

IDS = [f"s{number}" for number in range(100)]


def test_reads_and_merges_meet_twins_of_every_state(store, n):
    main = store.create_branch(n.main)
    store.pin(n.main, n.empty)
    rows = {"id": [n[id] for id in IDS], "x": range(100)}
    for job in range(4):
        store.create_branch(n[f"job{job}"], source=n.empty).import_rows(rows)
    store.delete_branch(n.job0, force=True)
    store.gc()
    main.import_rows({name: column[:70] for name, column in rows.items()})
    assert [store.merge(n[f"job{job}"], into=n.main).added for job in (2, 1, 3)] == [30, 0, 0]
    for round in range(5):
        main.attach("p", {"id": rows["id"], "v": [round] * 100}, replace=True)
        main.attach("p", {"id": rows["id"], f"k{round}": [-round] * 100})
    store.create_branch(n.other, source=n.main).attach("p", {"id": rows["id"], "v": [9] * 100}, replace=True)
    found = store.snapshot(n.main).get(rows["id"], ["x", "p/v", "p/k1", "p/k3"])
    assert found.to_pydict() == {
        "x": list(range(100)),
        "p/v": [4] * 100,
        "p/k1": [-1] * 100,
        "p/k3": [-3] * 100,
    }
    assert store.check().findings == []


def test_a_read_spreads_its_matches_to_one_twin_of_many(tmp_path, monkeypatch):
    store = hedgerow.connect(tmp_path)
    main = store.create_branch("main")
    for round in range(20):
        main.import_rows({"id": IDS})
        main.attach("p", {"id": IDS, "v": [round] * 100}, replace=True)
    counts, noted, live, note = [], [], lookup._live, _scattered.note_held

    async def counted(version, matches, kinds):
        found = await live(version, matches, kinds)
        counts.append((len(matches.queries), len(found[0].queries)))
        return found

    monkeypatch.setattr(lookup, "_live", counted)
    monkeypatch.setattr(_scattered, "note_held", lambda *args: noted.append(len(args[0])) or note(*args))
    assert store.snapshot("main").get(IDS, ["p/v"])["p/v"].to_pylist() == [19] * 100
    assert (noted, counts) == ([100], [(2, 2)])


def test_reruns_with_other_cuts_merge_from_among_a_crowd(tmp_path, monkeypatch):
    listed, search = [], chain.search

    def noted(*args):
        listed.append(len((found := search(*args)).holders()))
        return found

    monkeypatch.setattr(chain, "CROWD", 1)
    monkeypatch.setattr(chain, "search", noted)
    store = hedgerow.connect(tmp_path)
    store.create_branch("main")
    jobs = [store.create_branch(f"job{cut}", source="main") for cut in range(8)]
    for cut, job in enumerate(jobs):
        ids = [f"s{number}" for number in range(cut * 50, cut * 50 + 1500)]
        job.import_rows({"id": ids})
        job.attach("p", {"id": ids, "x": ids})
    added = [store.merge(f"job{cut}", into="main").added for cut in (7, 2, 5, 0)]
    assert added == [3000, 500, 0, 200]
    merged = store.snapshot("main").scan().read_all()
    assert sorted(merged["id"].to_pylist()) == sorted(f"s{number}" for number in range(1850))
    assert merged["p/x"].to_pylist() == merged["id"].to_pylist()
    assert 0 < max(listed) <= 4


def test_twins_from_shards_with_different_holders_give_each_match_once():
    """The first query's shard takes 3 for the holder. The second's lacks 3, and keeps the claims of 5 and of 8."""
    addresses = np.array([3 << 16, 5 << 16 | 1, 8 << 16 | 1])
    twins = np.array([[3, 3, 3, 5], [5, 8, 9, 9]])
    found = Matches(np.array([0, 1, 1]), np.ones(3, np.uint64), addresses, twins).spread()
    assert sorted(zip(found.queries.tolist(), found.numbers().tolist(), strict=True)) == [
        *((0, number) for number in (3, 5, 8, 9)),
        *((1, number) for number in (5, 8, 9)),
    ]


@pytest.fixture
def colliding(tmp_path, monkeypatch):
    """A store whose index takes the ids "a" and "b" for each other."""
    hash_strings, probe, hashes = _native.hash_strings, Shard.matches, {}

    def noted(secret, bounds, text):
        for id in b"a", b"b":
            hashes.setdefault(
                id, np.frombuffer(hash_strings(secret, np.array([0, 1], np.int32), id), np.uint64)
            )
        return hash_strings(secret, bounds, text)

    async def mistaken(self, claims, upto):
        others = Claims(
            *(half ^ hashes[b"a"][at] ^ hashes[b"b"][at] for at, half in enumerate(claims[:2])), True
        )
        answers = [(await probe(self, each, upto))[:3] for each in (claims, others)]
        return Matches(*map(np.concatenate, zip(*answers, strict=True)))

    monkeypatch.setattr(_native, "hash_strings", noted)

    async def met(self, number, segment, claims, upto):
        return (await mistaken(self, claims, upto)).segments().tolist()

    monkeypatch.setattr(Shard, "matches", mistaken)
    monkeypatch.setattr(Shard, "met", met)
    return hedgerow.connect(tmp_path)


@pytest.mark.parametrize("is_removed", [False, True])
@pytest.mark.parametrize("how", ["import", "replace", "merge"])
def test_a_collision_refuses_the_row_and_loses_nothing(colliding, is_removed, how):
    main, job = colliding.create_branch("main"), colliding.create_branch("job", source="main")
    main.import_rows({"id": ["a"], "x": [1]})
    if is_removed:
        main.remove(["a"])
    before = colliding.snapshot("main").scan().read_all()

    def bring():
        (job if how == "merge" else main).import_rows({"id": ["b"], "x": [1]}, replace=how == "replace")
        colliding.merge("job", into="main")

    with pytest.raises(hedgerow.InvalidInput, match="for 'a'"):
        bring()
    assert colliding.snapshot("main").scan().read_all() == before
