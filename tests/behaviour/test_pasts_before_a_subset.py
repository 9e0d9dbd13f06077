"""The branches of a subset know what gave way in the rows that it lacks.

Those are the rows that its filter rejects and, if it was made before format 5, the removed ones.
"""

import pytest

import hedgerow
from hedgerow import Conflict, InvalidInput
from hedgerow.engine.branching import subsets
from hedgerow.engine.cells import lookup
from hedgerow.engine.merging import bulk

ROWS = {"id": ["a", "b", "gone"], "payload": [b"A", b"B", b"G"]}


@pytest.fixture
def store(tmp_path, monkeypatch):
    """A folder that makes subsets as format 4 did. Tests that open their own make today's."""
    revisions = subsets._Subset._revisions

    async def of_chosen_rows(self, live):
        matches = await lookup.probe(
            self._engine, self._source, await self._engine.segments.claims(live.segment)
        )
        return await revisions(self, live) & (
            await lookup.find_rows(self._source, matches, live.segment.size) != 0
        )

    monkeypatch.setattr(subsets._Subset, "_revisions", of_chosen_rows)
    return hedgerow.connect(tmp_path)


def ids(store, ref):
    return sorted(store.snapshot(ref).scan(["id"]).read_all()["id"].to_pylist())


def with_a_removal(store, n):
    """Returns the removal. `n.job` is older, and `n.team` comes from a later subset."""
    store.create_branch(n.main).import_rows(ROWS)
    store.create_branch(n.job, n.main).attach("p", {"id": ROWS["id"], "k": [1, 2, 3]})
    removal = store.branch(n.main).remove(["gone"])
    store.create_branch(n.team, store.pin(n.main, n.part, where="id != 'b'").id)
    return removal


@pytest.mark.parametrize("prefer", [None, "into", "source"])
def test_an_older_job_is_refused_until_the_branch_has_the_removal(store, n, prefer):
    removal = with_a_removal(store, n)
    with pytest.raises(Conflict, match="'gone' was removed before") as refusal:
        store.merge(n.job, n.team, prefer)
    assert refusal.value.cells.select(["id", "into_commit"]).to_pylist() == [
        {"id": "gone", "into_commit": removal.id}
    ]
    store.merge(removal.id, n.team)
    store.merge(n.job, n.team, prefer)
    assert ids(store, n.team) == ["a", "b"]


def test_a_job_that_has_removed_the_sample_too_merges(store, n):
    with_a_removal(store, n)
    store.branch(n.job).remove(["gone"])
    store.merge(n.job, n.team)
    assert ids(store, n.team) == ["a", "b"]


def test_a_rerun_of_the_import_is_refused_and_only_a_restore_restores(store, n):
    with_a_removal(store, n)
    team = store.branch(n.team)
    for rows in ROWS, {"id": ["gone"], "payload": [b"G"]}:
        with pytest.raises(Conflict, match="'gone' was withdrawn"):
            team.import_rows(rows)
    team.import_rows(ROWS, restore=True)
    assert ids(store, n.team) == ["a", "b", "gone"]


def test_a_rejected_row_is_new_and_another_row_for_the_removed_id_is_not(store, n):
    with_a_removal(store, n)
    assert store.branch(n.team).import_rows({"id": ["b"], "payload": [b"other"]}).added == 1
    with pytest.raises(Conflict, match="'gone' was withdrawn"):
        store.branch(n.team).import_rows({"id": ["gone"], "payload": [b"new"]})


def test_what_was_restored_since_comes_with_the_rest(store, n):
    store.revert(with_a_removal(store, n).id, n.main)
    store.merge(n.main, n.team)
    assert ids(store, n.team) == ["a", "b", "gone"]


def test_the_subset_takes_nothing_from_an_older_branch(store, n):
    with_a_removal(store, n)
    assert store.merge(n.part, n.job).removed == 0


def test_it_holds_behind_another_subset_and_many_forks(store, n):
    with_a_removal(store, n)
    name = store.pin(n.team, n.smaller, where="id == 'a'").id
    for number in range(10):
        store.create_branch(fork := f"{n.fork}-{number}", name).import_rows({"id": [f"x{number}"]})
        with pytest.raises(Conflict, match="removed before"):
            store.merge(n.job, name := fork)


def test_a_reverted_correction_of_a_row_that_was_left_out_stays_out(store, n):
    main = store.create_branch(n.main)
    main.import_rows(ROWS)
    wrong = main.import_rows({"id": ["b"], "payload": [b"wrong"]}, replace=True)
    store.revert(wrong.id, n.main)
    store.create_branch(n.team, store.pin(n.main, n.part, where="id == 'a'").id)
    with pytest.raises(Conflict, match="'b' was removed before"):
        store.merge(wrong.id, n.team)


@pytest.mark.parametrize("is_twin", [False, True])
def test_a_large_merge_is_refused_too(store, monkeypatch, n, is_twin):
    monkeypatch.setattr(bulk, "LEAST_SEGMENTS", 1)
    store.create_branch(n.twin).import_rows({name: column[2:] for name, column in ROWS.items()})
    with_a_removal(store, n)
    with pytest.raises(Conflict, match="removed before"):
        store.merge(n.twin if is_twin else n.job, n.team)


def with_keys(store, n):
    """`gone` had another payload before, with a key of its own. Returns its removal."""
    main = store.create_branch(n.main)
    main.import_rows(ROWS | {"payload": [b"A", b"B", b"first"]})
    main.attach("p", {"id": ["gone"], "k": [0]})
    main.import_rows({"id": ["gone"], "payload": [b"G"]}, restore=True)
    main.attach("p", {"id": ROWS["id"], "k": [1, 2, 3]})
    return main.remove(["gone"])


def team_of(store, n, where="id == 'a'"):
    return store.create_branch(n.team, store.pin(n.main, n.part, where=where).id)


def gone(store, ref):
    return tuple(store.snapshot(ref).get(["gone"], ["payload", "p/k"]).to_pylist()[0].values())


KEYLESS = "1 conflict; the row of 'gone' would be restored without its keys"


@pytest.mark.parametrize("how", ["revert", "revert of what is back", "replace", "import with a new column"])
def test_a_restore_there_is_refused_until_the_branch_has_the_keys(store, n, how):
    removal = with_keys(store, n)
    if how == "revert of what is back":
        store.revert(removal.id, n.main)
    team = team_of(store, n)

    def restore():
        if how == "replace":
            return team.import_rows({"id": ["gone"]}, restore=True)
        if how == "import with a new column":
            return team.import_rows({"id": ["gone"], "payload": [b"G"], "lang": ["cy"]}, restore=True)
        return store.revert(removal.id, n.team)

    with pytest.raises((Conflict, InvalidInput), match="whole commit" if "revert" in how else KEYLESS):
        restore()
    assert ids(store, n.team) == ["a"]
    store.merge(n.main, n.team)
    store.merge(restore().id, n.main)
    assert gone(store, n.team) == gone(store, n.main) == (b"G", 3)


def test_a_row_with_no_keys_is_restored_with_its_columns_and_outlasts_the_removal(store, n):
    removal = with_a_removal(store, n)
    store.branch(n.team).import_rows({"id": ["gone"]}, restore=True)
    store.merge(removal.id, n.team)
    assert store.snapshot(n.team).get(["gone"])["payload"].to_pylist() == [b"G"]


def test_reverting_a_new_payload_there_takes_no_key_from_the_source(store, n):
    removal = with_keys(store, n)
    recut = team_of(store, n).import_rows({"id": ["gone"], "payload": [b"cut again"]}, restore=True)
    store.revert(recut.id, n.team)
    store.revert(removal.id, n.main)
    assert store.merge(n.team, n.main, "into").removed == 0
    assert gone(store, n.main) == (b"G", 3)


@pytest.mark.parametrize("is_nested", [False, True])
def test_a_new_payload_there_does_not_let_an_old_one_return_without_its_keys(store, n, is_nested):
    with_keys(store, n)
    branch = team_of(store, n)
    branch.import_rows({"id": ["gone"], "payload": [b"cut again"]}, restore=True)
    if is_nested:
        branch.remove(["gone"])
        branch = store.create_branch(n.fork, store.pin(n.team, n.smaller, where="id == 'a'").id)
    with pytest.raises(Conflict, match=KEYLESS):
        branch.import_rows({"id": ["gone"], "payload": [b"first"]}, restore=True)


def test_a_restore_there_does_not_bring_back_what_the_branch_detached(store, n):
    with_keys(store, n)
    (team := team_of(store, n)).detach("p")
    with pytest.raises(Conflict, match=KEYLESS):
        team.import_rows({"id": ["gone"]}, restore=True)


def test_the_branch_may_undo_its_own_removal_of_a_row_that_was_left_out(store, n):
    with_keys(store, n)
    (team := team_of(store, n)).import_rows({"id": ["b"], "payload": [b"B"]})
    assert store.revert(team.remove(["b"]).id, n.team).added == 1


def test_reverting_a_removal_there_is_refused_if_the_row_had_changed_again(store, n):
    removal = with_keys(store, n)
    store.branch(n.main).import_rows({"id": ["gone"], "payload": [b"third"]}, restore=True)
    team_of(store, n)
    with pytest.raises(InvalidInput, match="whole commit"):
        store.revert(removal.id, n.team)


def test_reverting_a_merge_there_is_refused_for_the_keys_that_it_changed(store, n):
    store.revert(with_keys(store, n).id, n.main)
    job = store.create_branch(n.job, n.main)
    job.detach("p", ids=["gone"])
    job.attach("p", {"id": ["gone"], "j": [9]})
    job.remove(["gone"])
    merge = store.merge(n.job, n.main)
    team_of(store, n)
    with pytest.raises(InvalidInput, match="whole commit"):
        store.revert(merge.id, n.team)


@pytest.mark.parametrize("is_large", [False, True])
@pytest.mark.parametrize("is_twin", [False, True])
@pytest.mark.parametrize(
    ("change", "refusal"),
    [
        (
            lambda main: main.import_rows({"id": ["b"], "lang": ["cy"]}, replace=True),
            "row of 'b' was replaced",
        ),
        (lambda main: main.attach("p", {"id": ["b"], "k": [9]}, replace=True), "p/k of 'b' was replaced"),
        (lambda main: main.detach("p", ids=["b"]), "p/k of 'b' was removed"),
    ],
)
def test_an_older_job_does_not_bring_what_gave_way_in_a_row_that_was_left_out(
    tmp_path, monkeypatch, n, change, refusal, is_twin, is_large
):
    monkeypatch.setattr(bulk, "LEAST_SEGMENTS", 1 if is_large else bulk.LEAST_SEGMENTS)
    store = hedgerow.connect(tmp_path)
    for name in n.main, n.twin:
        store.create_branch(name).import_rows(ROWS)
        store.branch(name).attach("p", {"id": ROWS["id"], "k": [1, 2, 3]})
    job = n.twin if is_twin else store.create_branch(n.job, n.main).name
    change(store.branch(n.main))
    team_of(store, n)
    with pytest.raises(Conflict, match=f"1 conflict; (the )?{refusal} before the subset"):
        store.merge(job, n.team, prefer="source")
    store.merge(n.main, n.team)
    store.merge(job, n.team)
    assert store.diff(n.main, n.team).read_all().num_rows == 0


@pytest.mark.parametrize("cell", ["row", "key"])
def test_it_stays_out_though_a_job_has_brought_an_earlier_part_of_its_past(store, n, cell):
    main = store.create_branch(n.main)
    main.import_rows({"id": ["a", "b"]})
    for job, data in (n.first, {"id": ["b"], "v": [1]}), (n.second, {"id": ["b"], "v": [2]}):
        written = main.import_rows(data, restore=True) if cell == "row" else main.attach("p", data)
        removal = main.remove(["b"]) if cell == "row" else main.detach("p")
        store.create_branch(job, removal.id if job == n.first else written.id)
    team = team_of(store, n)
    store.merge(n.first, n.team)
    with pytest.raises(Conflict, match="'b' was removed before"):
        store.merge(n.second, n.team)
    if cell == "row":
        with pytest.raises(Conflict, match="'b' was withdrawn"):
            team.import_rows(data)
        store.create_branch(n.job, n.team).import_rows(data, restore=True)
        store.branch(n.job).attach("p", data)
        assert store.merge(n.job, n.team).added == 2


def test_a_restore_is_refused_though_a_job_has_brought_its_own_removal(store, n):
    store.create_branch(n.job).import_rows(ROWS)
    store.branch(n.job).remove(["gone"])
    with_keys(store, n)
    team = team_of(store, n)
    store.merge(n.job, n.team)
    with pytest.raises(Conflict, match=KEYLESS):
        team.import_rows({"id": ["gone"]}, restore=True)
    store.merge(n.main, n.team, "source")
    team.import_rows({"id": ["gone"]}, restore=True)
    assert gone(store, n.team) == (b"G", 3)


@pytest.mark.parametrize("is_direct", [True, False])
def test_a_restore_on_a_job_of_the_branch_merges(store, n, is_direct):
    with_a_removal(store, n)
    store.branch(n.team).attach("p", {"id": ["a"], "k": [1]})
    job = store.create_branch(n.restoring, n.team)
    job.import_rows({"id": ["gone"], "payload": [b"G"]}, restore=True)
    job.attach("p", {"id": ["gone"], "k": [3]})
    if not is_direct:
        store.merge(job.name, (job := store.create_branch(n.staging)).name)
    store.merge(job.name, n.team)
    assert ids(store, n.team) == ["a", "gone"]


def test_a_job_of_the_branch_may_write_anything_for_a_row_that_was_left_out(store, n):
    with_keys(store, n)
    store.branch(n.main).detach("p")
    store.branch(n.main).import_rows({"id": ["b"], "lang": ["cy"]}, replace=True)
    team_of(store, n)
    job = store.create_branch(n.job, n.team)
    job.import_rows({"id": ["b"], "payload": [b"B"]})
    job.attach("p", {"id": ["b"], "k": [2]})
    assert store.merge(n.job, n.team).added == 2


@pytest.mark.parametrize("is_nested", [False, True])
def test_the_advice_on_a_refused_restore_works_and_keeps_the_held_out_rows_apart(store, n, is_nested):
    def split(name):
        ref = store.pin(n.main, f"{name}-pin", where="id != 'b'").id
        if is_nested:
            store.create_branch(f"{name}-outer", ref)
            ref = store.pin(f"{name}-outer", f"{name}-inner", where="id != 'a'").id
        return store.create_branch(name, ref)

    with_keys(store, n)
    with pytest.raises(Conflict, match="restore it on the branch that the subset was made from, and make"):
        split(n.team).import_rows({"id": ["gone"]}, restore=True)
    store.branch(n.main).import_rows({"id": ["gone"]}, restore=True)
    split(n.fork)
    assert gone(store, n.fork) == (b"G", 3) and "b" not in ids(store, n.fork)
    assert store.merge(n.team, n.main).removed == store.merge(n.fork, n.main).removed == 0


def test_the_advice_on_a_refused_merge_works_and_keeps_the_held_out_rows_apart(store, n):
    with_a_removal(store, n)
    with pytest.raises(Conflict, match="merge into the branch that the subset was made from, and make"):
        store.merge(n.job, n.team)
    store.merge(n.job, n.main)
    store.create_branch(n.fork, store.pin(n.main, n.smaller, where="id != 'b'").id)
    assert store.snapshot(n.fork).scan(["id", "p/k"]).read_all().to_pylist() == [{"id": "a", "p/k": 1}]
    assert store.merge(n.fork, n.main).removed == 0
