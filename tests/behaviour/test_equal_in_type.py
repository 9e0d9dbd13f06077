"""`diff`, `history`, removals and merges agree on whether two values are equal."""

import pyarrow as pa
import pytest
from lab import refused, table

import hedgerow
from hedgerow import Conflict


def changed(store, old, new):
    return store.diff(old, new).read_all()["id"].to_pylist()


def test_attached_nulls_of_clashing_types_differ(store, n, main, fork):
    numbers, texts = fork(n.numbers), fork(n.texts)
    numbers.attach("p", table("a", k=pa.nulls(1, pa.int64())))
    numbers.attach("p", table("b", k=pa.nulls(1)))
    texts.attach("p", table("ab", k=pa.nulls(2, pa.string())))
    refused(store, n.texts, n.numbers)
    assert changed(store, n.numbers, n.texts) == changed(store, n.texts, n.numbers) == ["a"]
    numbers.detach("p")
    numbers.attach("p", table("a", k=pa.nulls(1, pa.string())))
    states = [each.state for each in store.history(n.numbers, "a") if each.key]
    assert states == ["current", "superseded", "superseded"]


def test_a_row_is_the_same_whatever_the_types_of_its_nulls(store, n, main, fork):
    fork(n.numbers).import_rows(table("d", x=pa.nulls(1, pa.int64())))
    fork(n.texts).import_rows(table("d", x=pa.nulls(1, pa.string())))
    assert changed(store, n.numbers, n.texts) == []


def namesake(who, unknown=None):
    """Values that differ only in the types of fields in which they are null."""
    struct = pa.struct({"who": who, "count": pa.int64(), "unknown": unknown or pa.null()})
    return table("a", k=pa.array([{"count": 1}], struct))


def who(store, ref):
    """The type of that field, if the value shows."""
    snapshot = store.snapshot(ref)
    if "p/k" not in snapshot.schema.names or not snapshot.count("p/k"):
        return None
    return snapshot.get(["a"])["p/k"].type.field("who").type


NUMBER, TEXT = pa.int64(), pa.string()


@pytest.fixture
def detached(store, n, main, fork):
    """`numbers` has detached what `stale` still has."""
    fork(n.numbers).attach("p", namesake(NUMBER))
    store.create_branch(n.stale, n.numbers)
    store.branch(n.numbers).detach("p")


@pytest.mark.parametrize("unknown", [None, pa.bool_()], ids=str)
@pytest.mark.parametrize("is_source", [True, False])
def test_a_detach_keeps_out_no_value_whose_type_clashes_only_where_it_is_null(
    store, n, fork, detached, is_source, unknown
):
    fork(n.texts).attach("p", namesake(TEXT, unknown))
    source, into = (n.texts, n.numbers) if is_source else (n.numbers, n.texts)
    merge = store.merge(source, into)
    assert (merge.added, merge.removed, merge.suppressed, who(store, into)) == (is_source, 0, 0, TEXT)
    store.merge(into, n.stale)
    assert who(store, n.stale) == TEXT


def test_it_still_keeps_out_its_own_type_beside_the_other(store, n, fork):
    store.create_branch(n.root).import_rows(table("a"))
    for name, value in (
        (n.numbers, namesake(NUMBER)),
        (n.wider, namesake(NUMBER, TEXT)),
        (n.texts, namesake(TEXT)),
    ):
        store.create_branch(name, n.root).attach("p", value)
    store.branch(n.numbers).detach("p")
    store.merge(n.texts, n.numbers)
    assert (store.merge(n.wider, n.numbers).suppressed, who(store, n.numbers)) == (1, TEXT)


@pytest.mark.parametrize("unknown", [None, pa.bool_()], ids=str)
def test_the_value_that_came_is_kept_out_once_it_is_detached_too(store, n, fork, detached, unknown):
    fork(n.texts).attach("p", namesake(TEXT))
    fork(n.twin).attach("p", namesake(TEXT, unknown))
    store.merge(n.texts, n.numbers)
    store.branch(n.numbers).detach("p")
    assert (store.merge(n.twin, n.numbers).suppressed, who(store, n.numbers)) == (1, None)


def test_its_producer_can_correct_it(store, n, fork, detached):
    fork(n.texts).attach("p", namesake(TEXT))
    store.merge(n.texts, n.numbers)
    corrected = pa.array([{"who": "me"}], namesake(TEXT)["k"].type)
    store.branch(n.texts).attach("p", table("a", k=corrected), replace=True)
    store.merge(n.texts, n.numbers)
    assert store.snapshot(n.numbers).get(["a"])["p/k"][0]["who"].as_py() == "me"


def test_a_detach_that_came_by_a_merge_keeps_out_no_more(store, n, fork, detached):
    fork(n.trunk).attach("p", table("a", k=[5]))
    store.branch(n.trunk).detach("p")
    store.merge(n.numbers, n.trunk)
    fork(n.texts).attach("p", namesake(TEXT))
    assert (store.merge(n.texts, n.trunk).added, who(store, n.trunk)) == (1, TEXT)


def test_an_attach_after_it_is_refused_only_for_its_own_type(store, n, detached):
    with pytest.raises(Conflict):
        store.branch(n.numbers).attach("p", namesake(NUMBER, TEXT))
    store.branch(n.numbers).attach("p", namesake(TEXT))
    store.merge(n.numbers, n.stale)
    assert who(store, n.numbers) == who(store, n.stale) == TEXT


def test_a_replacement_by_such_a_value_is_merged(store, n, main, fork):
    fork(n.stale).attach("p", namesake(NUMBER))
    branch = store.create_branch(n.texts, n.stale)
    branch.detach("p")
    branch.attach("p", namesake(TEXT), replace=True)
    store.merge(n.texts, n.stale)
    assert who(store, n.stale) == TEXT


def test_the_revert_of_one_does_not_take_the_other(store, n, main, fork):
    fork(n.texts).attach("p", namesake(TEXT))
    attach = fork(n.numbers).attach("p", namesake(NUMBER))
    with pytest.raises(Conflict):
        store.revert(attach.id, n.texts)
    assert who(store, n.texts) == TEXT


@pytest.mark.parametrize("count", [1, 40])
@pytest.mark.parametrize("empty", [None, []])
@pytest.mark.parametrize("ahead", ["typed", "untyped"])
@pytest.mark.parametrize("shared", [0, 1])
def test_a_replacement_is_one_revision_whether_or_not_it_is_typed(store, n, count, empty, ahead, shared):
    ids, type = [f"s{number}" for number in range(count)], pa.list_(pa.int64())

    def put(name, value, type=None):
        return store.branch(n[name]).attach(
            "p", {"id": ids, "k": pa.array([value] * count, type)}, replace=True
        )

    store.create_branch(n.typed).import_rows({"id": ids})
    store.create_branch(n.untyped, put("typed", [1]).id)
    for name in "typed", "untyped":
        assert put(name, empty, type if name == "typed" else None).added == count
        for _ in range(shared):
            put(name, [2])
    put(ahead, [3])
    for source, target in (store.snapshot(n.typed).id, n.untyped), (store.snapshot(n.untyped).id, n.typed):
        assert store.snapshot(store.merge(source, target).id).get(ids)["p/k"].to_pylist() == [[3]] * count


def test_so_is_one_that_enrich_makes(tmp_path):
    def compute(branch, text, value, type):
        store.branch(branch).import_rows({"id": ["a"], "text": [text]}, replace=True)
        store.enrich(branch, "p", ["k"], lambda rows: {"id": rows["id"], "k": pa.array([value], type)})

    (store := hedgerow.connect(tmp_path)).create_branch("main")
    compute("main", "one", 1, pa.int64())
    compute(store.create_branch("fork", "main").name, "two", None, pa.null())
    compute("main", "two", None, pa.int64())
    compute("main", "three", 3, pa.int64())
    assert store.merge("fork", "main").added == 0


@pytest.mark.xfail(strict=True, raises=Conflict, reason="a revert gives the null no type")
def test_and_one_that_a_revert_makes(tmp_path):
    def put(branch, value, type):
        return store.branch(branch).attach("p", {"id": ["a"], "k": pa.array([value], type)}, replace=True)

    (store := hedgerow.connect(tmp_path)).create_branch("main").import_rows({"id": ["a"]})
    store.create_branch("fork", put("main", 0, pa.int64()).id)
    for branch, type in ("main", pa.int64()), ("fork", pa.null()):
        put(branch, None, type)
        store.revert(put(branch, 1, pa.int64()).id, branch)
    put("main", 3, pa.int64())
    assert store.merge("fork", "main").added == 0
