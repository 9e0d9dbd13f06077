"""An id that `remove` took comes back only through someone who saw that, and said so."""

import pyarrow as pa
import pytest

import hedgerow
from hedgerow import Conflict
from hedgerow.service import messages, questions

NEXT_RELEASE = {"id": ["a"], "payload": [b"A"], "lang": ["cy"]}


def ids(store, ref):
    return "".join(sorted(store.snapshot(ref).scan(["id"]).read_all()["id"].to_pylist()))


def withdrawn(store, ref):
    request = questions.FindWithdrawn(store.snapshot(ref).id)
    return "".join(store.session.fetch(request, pa.table({"id": list("abcx")}))["id"].to_pylist())


@pytest.mark.parametrize("replace", [False, True])
@pytest.mark.parametrize(
    "row", [NEXT_RELEASE, {"id": ["a"], "text": ["hello"]}, {"id": ["a"], "payload": [b"2"]}]
)
def test_no_import_brings_it_back(store, n, main, row, replace):
    main.remove(["a"])
    with pytest.raises(Conflict, match=r"'a' was withdrawn.*restore=True") as refusal:
        main.import_rows(row, replace=replace)
    assert refusal.value.total == 1
    assert (ids(store, n.main), withdrawn(store, n.main)) == ("bc", "a")


def test_a_restore_corrects_and_brings_it_back_with_its_keys(store, n, main, fork):
    main.attach("p", {"id": ["a"], "k": [1]})
    main.remove(["a"])
    fork(n.job).import_rows({"id": ["a", "b"], "lang": ["cy", "cy"]}, restore=True)
    store.branch(n.job).import_rows({"id": ["a"], "text": ["later"]}, replace=True)
    store.merge(n.job, n.main)
    assert store.snapshot(n.main).get(["a"]).to_pylist() == [
        {"id": "a", "payload": b"A", "lang": "cy", "text": "later", "p/k": 1}
    ]
    assert withdrawn(store, n.main) == ""


def test_a_restore_is_another_request_than_a_replace(n, main):
    main.import_rows(NEXT_RELEASE, n.op, replace=True)
    with pytest.raises(hedgerow.OpIdReused):
        main.import_rows(NEXT_RELEASE, n.op, restore=True)


@pytest.mark.parametrize("work", ["correction", "import elsewhere"])
@pytest.mark.parametrize("keeps", ["removal", "row"])
@pytest.mark.parametrize("is_removal_first", [False, True])
def test_a_merge_with_a_row_that_did_not_know_is_a_conflict(
    store, n, main, fork, work, keeps, is_removal_first
):
    job = fork(n.row) if work == "correction" else store.create_branch(n.row)
    job.import_rows(NEXT_RELEASE, replace=True)
    fork(n.removal).remove(["a"])
    into, source = (n.removal, n.row) if is_removal_first else (n.row, n.removal)
    with pytest.raises(Conflict, match="'a' was withdrawn on one side"):
        store.merge(source, into)

    store.merge(source, into, prefer="into" if into == n[keeps] else "source")
    store.merge(source, into)
    store.merge(into, source)
    assert ids(store, into) == ids(store, source) == ("bc" if keeps == "removal" else "abc")


def test_a_further_correction_conflicts_again(store, n, main, fork):
    (job := fork(n.job)).import_rows(NEXT_RELEASE, replace=True)
    main.remove(["a"])
    store.merge(n.job, n.main, prefer="into")
    job.import_rows({"id": ["a"], "lang": ["de"]}, replace=True)
    with pytest.raises(Conflict, match="withdrawn on one side"):
        store.merge(n.job, n.main)


def test_reverting_a_restore_withdraws_it_again(store, n, main, fork):
    main.remove(["a"])
    restore = main.import_rows(NEXT_RELEASE, restore=True)
    fork(n.job).import_rows({"id": ["a"], "lang": ["de"]}, replace=True)
    store.revert(restore.id, n.main)
    assert withdrawn(store, n.main) == "a"
    with pytest.raises(Conflict, match="withdrawn on one side"):
        store.merge(n.job, n.main)


@pytest.mark.parametrize("by", ["revert", "a removal that does not withdraw"])
def test_a_reverted_job_can_be_run_again_corrected(store, n, main, fork, by):
    fork(n.bad).import_rows({"id": ["x"], "lang": ["wrong"]})
    fork(n.early).import_rows({"id": ["x"], "lang": ["right"]})
    merge = store.merge(n.bad, n.main)
    if by == "revert":
        store.revert(merge.id, n.main)
    else:
        store.session.call(messages.Remove(n.main, withdraws=False, op_id=n.op), pa.table({"id": ["x"]}))
    assert withdrawn(store, n.main) == ""
    assert fork(n.late).import_rows({"id": ["x"], "lang": ["right"]}).added == 1
    assert [store.merge(job, n.main).added for job in (n.early, n.late)] == [1, 0]


def test_a_remove_withdraws_what_only_a_revert_had_taken(store, n, main, fork):
    revert = store.revert(main.import_rows({"id": ["x"], "lang": ["wrong"]}).id, n.main)
    fork(n.rerun).import_rows({"id": ["x"], "lang": ["right"]})
    removal = main.remove(["x"])
    assert (removal.removed, removal.unchanged, withdrawn(store, n.main)) == (0, 1, "x")
    for refused in (
        lambda: store.merge(n.rerun, n.main),
        lambda: store.merge(n.main, n.rerun),
        lambda: store.revert(revert.id, n.main),
    ):
        with pytest.raises(Conflict, match="'x' was withdrawn"):
            refused()

    taken_back = store.revert(removal.id, n.main)
    assert withdrawn(store, n.main) == ""
    store.revert(taken_back.id, fork(n.again).name)
    assert withdrawn(store, n.again) == "x"
    assert store.merge(n.rerun, n.main).added == 1


@pytest.mark.parametrize(("source", "into"), [("consent", "main"), ("main", "consent")])
def test_a_second_remove_is_news_to_whoever_restored_after_the_first(store, n, main, fork, source, into):
    main.remove(["a"])
    again = fork(n.consent).remove(["a"])
    assert (again.removed, again.unchanged) == (0, 1)
    main.import_rows({"id": ["a"]}, restore=True)
    with pytest.raises(Conflict, match="'a' was withdrawn on one side"):
        store.merge(getattr(n, source), getattr(n, into))


@pytest.mark.parametrize("was_restored", [False, True])
def test_the_revert_of_a_mistaken_remove_does_not_undo_a_later_one(store, n, main, was_restored):
    mistake = main.remove(["a", "b"])
    if was_restored:
        main.import_rows({"id": ["a"]}, restore=True)
    consent = main.remove(["a"])
    with pytest.raises(Conflict, match="'a' was withdrawn since that commit; revert the later") as refusal:
        store.revert(mistake.id, n.main)
    assert (refusal.value.total, refusal.value.cells["into_commit"].to_pylist()) == (1, [consent.id])

    store.revert(consent.id, n.main)
    store.revert(mistake.id, n.main)
    assert ids(store, n.main) == "abc"


def test_each_of_several_removes_is_reverted_and_redone_by_itself(store, n, main):
    store.revert(main.import_rows({"id": ["x"]}).id, n.main)
    first, second = main.remove(["x"]), main.remove(["x"])
    undone = store.revert(second.id, n.main)
    assert withdrawn(store, n.main) == "x"
    redone = store.revert(undone.id, n.main)
    store.revert(first.id, n.main)
    assert withdrawn(store, n.main) == "x"
    store.revert(redone.id, n.main)
    assert withdrawn(store, n.main) == ""


def test_many_ids_are_ruled_on_together(store, n, fork, main):
    many = [f"s{number}" for number in range(500)]
    store.revert(main.import_rows({"id": many[:200]}).id, n.main)
    main.import_rows({"id": many[200:]})
    fork(n.job).import_rows({"id": many, "lang": ["cy"] * 500}, replace=True)
    main.remove(many[100:400])
    with pytest.raises(Conflict) as refusal:
        store.merge(n.job, n.main)
    assert sorted(refusal.value.cells["id"].to_pylist()) == sorted(many[100:400])
    assert store.merge(n.job, n.main, prefer="into").added == 200
    assert main.import_rows({"id": many}, restore=True).added == 300


@pytest.mark.parametrize("is_merged", [False, True])
def test_removing_the_same_ids_again_stores_no_more_each_time(tmp_path, is_merged):
    store, many, sizes = hedgerow.connect(tmp_path), [f"s{number}" for number in range(1000)], []
    (main := store.create_branch("main")).import_rows({"id": many})
    for day in range(12):
        (store.create_branch(f"day{day}", "main") if is_merged else main).remove(many)
        if is_merged:
            store.merge(f"day{day}", "main")
        sizes.append(sum(each.stat().st_size for each in (tmp_path / "objects").rglob("*") if each.is_file()))
    assert sizes[-1] - sizes[-2] <= 1.5 * (sizes[2] - sizes[1])


def test_each_removal_of_a_list_that_grows_keeps_its_ids_out(store, n, main, fork):
    many = [f"s{number}" for number in range(120)]
    main.import_rows({"id": many})
    removals = [main.remove(many[: 30 * day]) for day in range(1, 4)]
    fork(n.job).import_rows({"id": many[:90]}, restore=True)
    removals.append(main.remove(many[30:]))
    with pytest.raises(Conflict, match="withdrawn on one side") as refusal:
        store.merge(n.job, n.main)
    assert refusal.value.total == 60
    with pytest.raises(Conflict, match="withdrawn since"):
        store.revert(removals[0].id, n.main)
    assert [store.revert(each.id, n.main).added for each in removals[::-1]] == [30] * 4
