"""Merges, restores and reverts go by a cell's revisions, where its contents alone would mislead them."""

import pyarrow as pa
import pytest

from hedgerow import Conflict

A = {"id": "a", "payload": b"A", "lang": "en"}
REDACTED = {"id": "a", "payload": b"bleeped", "lang": "en"}
JUNK = {"id": "x", "payload": b"junk", "lang": "junk"}


def put(branch, row, **how):
    return branch.import_rows(pa.Table.from_pylist([row]), **how)


def row(store, ref, id="a"):
    [found] = store.snapshot(ref).get([id]).to_pylist()
    return {name: value for name, value in found.items() if value is not None}


def restored(store, name, id="a"):
    return row(store, put(store.branch(name), {"id": id}, restore=True).id, id)


def reverted_job(store, name, *rows):
    job = store.create_branch(name)
    for commit in reversed([put(job, each, replace=True) for each in rows]):
        store.revert(commit.id, name)
    return name


@pytest.fixture(params=["lang", "p/k"])
def column(request):
    return request.param


@pytest.fixture
def write(column):
    """Sets that column of the sample a."""
    if column == "lang":
        return lambda branch, value: put(branch, {"id": "a", "lang": value}, replace=True)
    return lambda branch, value: branch.attach("p", {"id": ["a"], "k": [value]}, replace=True)


@pytest.mark.parametrize(("into", "source"), [("main", "fix"), ("fix", "main")])
def test_what_both_sides_show_does_not_vanish(store, n, main, fork, write, column, into, source):
    job = fork(n.job)
    write(main, "x")
    mistake = write(main, "y")
    fork(n.fix)
    store.revert(write(job, "x").id, n.job)
    store.merge(n.job, n.main, prefer="into")
    if column == "lang":  # `prefer` made a revision that the fork lacks.
        store.delete_branch(n.main, force=True)
        fork(n.main, mistake.id)
        store.merge(reverted_job(store, n.empty, A | {"lang": "x"}), n.main)
    store.revert(mistake.id, n.fix)
    with pytest.raises(Conflict, match="though both sides have"):
        store.merge(n[source], n[into])
    assert row(store, store.merge(n[source], n[into], prefer="source").id) == row(store, n[source])


@pytest.mark.parametrize("was_replaced", [False, True])
@pytest.mark.parametrize("harm", ["replace", "revert", "take"])
def test_work_that_a_reverted_fork_had_undone_is_counted(
    store, n, main, fork, write, column, harm, was_replaced
):
    if was_replaced:
        write(main, "old")
    work = write(fork(n.job), "good")
    tidy = fork(n.tidy, n.job)
    if harm == "replace":
        write(tidy, "junk")
    elif harm == "revert":
        store.revert(work.id, n.tidy)
    else:
        tidy.remove(["a"]) if column == "lang" else tidy.detach("p")
    revert = store.revert(store.merge(n.tidy, n.main).id, n.main)
    store.revert(revert.id, fork(n.redone).name)
    assert [store.merge(n.job, into).suppressed for into in (n.main, n.main, n.redone)] == [1, 0, 0]


@pytest.mark.parametrize("harm", [lambda it: it.remove(["x"]), lambda it: put(it, JUNK, replace=True)])
def test_so_is_a_new_row_with_its_keys(store, n, fork, harm):
    put(job := fork(n.job), {"id": "x", "payload": b"X"})
    job.attach("p", {"id": ["x"], "k": [1]})
    harm(fork(n.tidy, n.job))
    store.revert(store.merge(n.tidy, n.main).id, n.main)
    assert store.merge(n.job, n.main).suppressed == 2


@pytest.mark.parametrize("is_reinstated", [False, True])
def test_a_revert_does_not_overrule_a_later_write_of_the_same(store, n, main, write, column, is_reinstated):
    _, bad, *later = (write(main, value) for value in "xyzy")
    if is_reinstated:
        store.revert(write(main, "w").id, n.main)
    with pytest.raises(Conflict, match="changed again"):
        store.revert(bad.id, n.main)
    for commit in *reversed(later), bad:
        store.revert(commit.id, n.main)
    assert row(store, n.main)[column] == "x"


def test_nor_is_it_refused_for_one_whose_merge_was_reverted(store, n, main, fork, write, column):
    _, bad = (write(main, value) for value in "xy")
    job = fork(n.job)
    for value in "zyw":
        write(job, value)
    store.revert(store.merge(n.job, n.main).id, n.main)
    assert row(store, store.revert(bad.id, n.main).id)[column] == "x"


def test_the_revert_of_a_detach_does_not_undo_a_later_one(store, n, main):
    commits = []
    for _ in range(2):
        commits += main.attach("p", {"id": ["a"], "k": [1]}, replace=True), main.detach("p")
    with pytest.raises(Conflict, match="changed again"):
        store.revert(commits[1].id, n.main)
    for commit in reversed(commits[1:]):
        store.revert(commit.id, n.main)
    assert row(store, n.main)["p/k"] == 1


@pytest.mark.parametrize("how", ["replace", "restore"])
def test_another_row_takes_nothing_from_a_reverted_one(store, n, main, fork, how):
    wrong = put(main, JUNK)
    main.attach("p", {"id": ["x"], "k": [1]})
    store.revert(wrong.id, n.main)
    assert row(store, put(fork(n.same), JUNK, **{how: True}).id, "x") == JUNK | {"p/k": 1}
    assert row(store, put(main, other := {"id": "x", "text": "hello"}, **{how: True}).id, "x") == other


def test_a_restore_passes_over_a_reverted_row_on_the_withdrawals_way(store, n, main, fork):
    reverted_job(store, n.team, JUNK | {"id": "a"})
    fork(n.consent).remove(["a"])
    store.merge(n.consent, n.team)
    store.merge(n.team, n.main)
    assert restored(store, n.main) == restored(store, n.team) == A


def test_and_over_a_restore_that_was_reverted(store, n, main):
    main.remove(["a"])
    store.revert(put(main, JUNK | {"id": "a"}, restore=True).id, n.main)
    assert restored(store, n.main) == A


@pytest.mark.parametrize("way", ["prefer source", "prefer into", "redacted by the remover"])
def test_a_restore_undoes_no_correction(store, n, main, fork, way):
    consent = fork(n.consent)
    put(consent if way == "redacted by the remover" else main, REDACTED, replace=True)
    consent.remove(["a"])
    if way == "prefer into":
        store.merge(n.main, n.consent, prefer="into")
    store.merge(n.consent, n.main, prefer="source")
    main.remove(["a"])
    assert restored(store, n.main) == REDACTED


@pytest.mark.parametrize("way", ["a reverted job", "a reverted merge", "a reverted correction"])
def test_reverted_audio_gives_a_row_no_right_to_displace_audio(store, n, main, way):
    texts, junk = store.create_branch(n.texts), [{"id": "a", "payload": each} for each in (b"1", b"2")]
    for lang in "cy", "de":
        put(texts, {"id": "a", "lang": lang}, replace=True)
    if way == "a reverted job":
        store.merge(reverted_job(store, n.job, junk[0]), n.texts)
    elif way == "a reverted merge":
        job = store.create_branch(n.job, source=n.texts)
        for each in junk:
            put(job, each, replace=True)
        store.revert(store.merge(n.job, n.texts).id, n.texts)
    else:
        store.revert(put(texts, junk[0], replace=True).id, n.texts)
    for merge in (n.texts, n.main, "source"), (n.main, n.texts, "into"):
        with pytest.raises(Conflict):
            store.merge(*merge)


def test_prefer_brings_nothing_outdated_into_a_subset(store, n, main, fork, write):
    write(main, "old")
    fork(n.old)
    write(main, "new")
    store.pin(n.main, n.part, where="id != 'a'")
    put(team := fork(n.team, n.part), A | {"lang": row(store, n.main)["lang"]})
    write(team, "new")
    with pytest.raises(Conflict, match="was replaced before the subset"):
        store.merge(n.old, n.team, prefer="source")
    assert row(store, store.merge(n.old, n.team, prefer="into").id) == row(store, n.main)


@pytest.mark.parametrize("where", ["main", "early"])
def test_an_id_whose_only_remove_was_reverted_is_not_withdrawn(store, n, main, fork, where):
    wrong = put(main, JUNK)
    fork(n.early)
    undone = store.revert(main.remove(["x"]).id, n.main)
    store.revert(undone.id, (again := fork(n.again)).name)
    with pytest.raises(Conflict, match="was withdrawn"):
        put(again, {"id": "x"})
    store.merge(store.revert(wrong.id, n[where]).id, n.main)
    assert put(main, {"id": "x"}).added == 1


@pytest.mark.parametrize("replaces", [False, True])
def test_what_a_reverted_merge_brought_undone_counts_though_each_side_imported_the_row(store, n, replaces):
    left, right = store.create_branch(n.left), store.create_branch(n.right)
    put(left, A)
    put(right, A)
    left.attach("p", {"id": ["a"], "k": [0]})
    store.pin(n.left, n.earlier)
    if replaces:
        left.attach("p", {"id": ["a"], "k": [1]}, replace=True)
    else:
        left.detach("p")
    store.revert(store.merge(n.left, into=n.right).id, on=n.right)
    merged = store.merge(n.earlier, into=n.right)
    assert (merged.added, merged.suppressed) == (0, 1)
