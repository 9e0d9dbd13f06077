"""A column's type follows from what its branch holds and declares."""

import asyncio

import pyarrow as pa
import pytest
from lab import column, refused, table
from test_plain_writers import plain  # noqa: F401

import hedgerow
from hedgerow import InvalidInput
from hedgerow.engine.drafting import column_types, draft
from hedgerow.engine.landing import batch
from hedgerow.engine.merging import bulk
from hedgerow.service import messages

EMPTY_FLOATS = pa.array([], pa.float64())
PREFIXES = pytest.mark.parametrize("prefix", ["", "p/"], ids=["row", "key"])


def type_of(store, ref, name):
    schema = store.snapshot(ref).schema
    return schema.field(name).type if name in schema.names else None


def write(branch, prefix, ids, array):
    """Gives new samples the column `x`, or the key `p/x`."""
    if not prefix:
        return branch.import_rows(table(ids, x=array))
    branch.import_rows(table(ids))
    return branch.attach("p", table(ids, x=array))


def uuids(*letters):
    return pa.array([letter * 16 for letter in letters], pa.uuid())


@PREFIXES
@pytest.mark.parametrize(
    ("old", "wide"),
    [
        (pa.array([b"a" * 16], pa.binary(16)), uuids(b"b")),
        (pa.nulls(1), pa.array([[1.0, 2.0]], pa.list_(pa.float32(), 2))),
        (pa.array([[]]), pa.array([["word"]])),
    ],
    ids=["extension", "null", "nested"],
)
def test_a_revert_takes_back_the_type_that_its_commit_widened(store, n, main, fork, prefix, old, wide):
    write(main, prefix, "d", old)
    before = column(store, n.main, prefix + "x")
    write(fork(n.job), prefix, "e", wide)
    undo = store.revert(store.merge(n.job, n.main).id, n.main)
    assert type_of(store, n.main, prefix + "x") == old.type
    assert column(store, n.main, prefix + "x") == before
    store.revert(undo.id, n.main)
    assert type_of(store, n.main, prefix + "x") == wide.type


@PREFIXES
def test_a_revert_leaves_the_type_that_later_values_need(store, n, main, prefix):
    write(main, prefix, "d", pa.nulls(1))
    first = write(main, prefix, "e", [1])
    write(main, prefix, "f", [2])
    store.revert(first.id, n.main)
    assert column(store, n.main, prefix + "x")["f"] == 2


@PREFIXES
def test_a_revert_is_planned_again_if_a_value_of_the_wide_type_lands_first(tmp_path, monkeypatch, prefix):
    store = hedgerow.connect(tmp_path)
    main = store.create_branch("main")
    write(main, prefix, "d", pa.nulls(1))
    first, needed, waiting = write(main, prefix, "e", [1]), column_types.needed, ["f"]

    async def overtaken(*arguments):
        found = await needed(*arguments)
        if waiting:
            await asyncio.to_thread(write, main, prefix, waiting.pop(), [2])
        return found

    monkeypatch.setattr(column_types, "needed", overtaken)
    store.revert(first.id, "main")
    assert column(store, "main", prefix + "x")["f"] == 2


@PREFIXES
def test_a_revert_takes_back_a_declaration(store, n, main, prefix):
    undo = store.revert(write(main, prefix, "", EMPTY_FLOATS).id, n.main)
    assert type_of(store, n.main, prefix + "x") is None
    again = store.revert(undo.id, n.main)
    with pytest.raises(InvalidInput, match="double"):
        write(main, prefix, "d", ["text"])
    store.revert(again.id, n.main)
    write(main, prefix, "d", ["text"])


def test_a_detach_frees_a_key_that_was_only_declared(store, n, main, fork):
    main.attach("p", table("", x=EMPTY_FLOATS, y=EMPTY_FLOATS))
    fork(n.job).detach("p")
    store.merge(n.job, n.main)
    main.detach("p", ["x"])
    assert [type_of(store, n.main, name) for name in ("p/x", "p/y")] == [None, pa.float64()]
    main.attach("p", table("a", x=["text"]))


@PREFIXES
@pytest.mark.parametrize("least_in_bulk", [1, 512])
def test_untyped_nulls_bring_no_freed_type_back(tmp_path, monkeypatch, prefix, least_in_bulk):
    monkeypatch.setattr(bulk, "LEAST_SEGMENTS", least_in_bulk)
    store = hedgerow.connect(tmp_path)
    main = store.create_branch("main")
    write(main, prefix, "a", [1])
    write(store.create_branch("job", "main"), prefix, "b", pa.nulls(1))
    main.remove(["a"])
    write(store.create_branch("retyped", "main"), prefix, "c", [0.5])
    for target, type in ("main", pa.null()), ("retyped", pa.float64()):
        store.merge("job", target)
        assert type_of(store, target, prefix + "x") == type


@PREFIXES
def test_a_declared_type_refuses_a_merge_in_neither_direction(store, n, main, fork, prefix):
    write(fork(n.declared), prefix, "", EMPTY_FLOATS)
    write(fork(n.filled), prefix, "d", ["text"])
    store.merge(n.declared, n.filled, dry_run=True)
    merge = store.merge(n.filled, n.declared)
    assert column(store, n.declared, prefix + "x")["d"] == "text"
    store.revert(merge.id, n.declared)
    assert prefix + "x" not in store.snapshot(n.declared).schema.names


@PREFIXES
@pytest.mark.parametrize("least_in_bulk", [1, bulk.LEAST_SEGMENTS])
def test_a_type_that_only_untyped_nulls_are_left_in_refuses_a_merge_in_neither_direction(
    tmp_path, monkeypatch, prefix, least_in_bulk
):
    monkeypatch.setattr(bulk, "LEAST_SEGMENTS", least_in_bulk)
    store = hedgerow.connect(tmp_path)
    nulls, text = store.create_branch("nulls"), store.create_branch("text")
    write(nulls, prefix, "a", [1])
    write(nulls, prefix, "b", pa.nulls(1))
    write(text, prefix, "c", ["text"])
    for sides in ("text", "nulls"), ("nulls", "text"):
        assert "clash of types" in str(refused(store, *sides))

    nulls.detach("p", ids=["a"]) if prefix else nulls.remove(["a"])
    store.merge("nulls", "text", dry_run=True)
    merge = store.merge("text", "nulls")
    assert column(store, "nulls", prefix + "x").items() >= {"b": None, "c": "text"}.items()
    store.revert(merge.id, "nulls")
    assert type_of(store, "nulls", prefix + "x") == pa.int64()


def test_a_large_merge_is_refused_for_a_clash_in_leaves_that_no_tail_touches(tmp_path, monkeypatch):
    monkeypatch.setattr(bulk, "LEAST_SEGMENTS", 1)
    monkeypatch.setattr(batch, "PRIVATE_TAIL", 0)
    store = hedgerow.connect(tmp_path)
    write(store.create_branch("numbers"), "", "a", [1])
    write(store.create_branch("text"), "", "b", ["text"])
    for sides in ("text", "numbers"), ("numbers", "text"):
        assert "clash of types" in str(refused(store, *sides))


@PREFIXES
@pytest.mark.parametrize("is_emptied", [False, True])
def test_a_hidden_value_that_was_given_without_its_extension_returns_in_no_other_shape(
    store, n, main, fork, prefix, is_emptied
):
    flat = pa.array([range(6)], pa.list_(pa.int64(), 6))
    wide, tall = (pa.fixed_shape_tensor(pa.int64(), shape) for shape in ((2, 3), (3, 2)))
    write(fork(n.job), prefix, "g", pa.ExtensionArray.from_storage(tall, flat))
    write(main, prefix, "d", pa.ExtensionArray.from_storage(wide, flat))
    write(main, prefix, "e", flat)
    if not is_emptied:
        write(main, prefix, "f", pa.nulls(1))
    main.remove(["d"])
    removal = main.remove(["e"])
    with pytest.raises(hedgerow.Conflict, match="clash of types"):
        store.merge(n.job, n.main)
        store.revert(removal.id, n.main)


def test_an_untyped_null_does_not_bring_the_type_of_the_value_that_it_replaces(store, n, main, fork):
    main.attach("p", table("ab", k=["x", "x"]))
    job = fork(n.job)
    job.detach("p")
    job.attach("p", table("a", k=[1]))
    job.attach("p", table("b", k=pa.nulls(1)))
    store.merge(n.job, n.main)
    assert type_of(store, n.main, "p/k") == pa.int64()


def test_a_clash_of_types_is_listed_with_the_other_conflicts(store, n, main, fork):
    fork(n.job).attach("p", table("ab", k=[1, 2]))
    store.branch(n.job).attach("q", table("a", k=[1]))
    main.attach("p", table("ab", k=[3, 4]))
    main.attach("q", table("b", k=["one"]))
    conflict = refused(store, n.job, n.main)
    cells = conflict.cells.select(["id", "producer", "into_value", "source_value"]).to_pylist()
    assert conflict.total == 3
    expected = [(None, "q", "string", "int64"), ("a", "p", "3", "1"), ("b", "p", "4", "2")]
    assert [tuple(cell.values()) for cell in cells] == expected


def test_a_plan_whose_schema_does_not_hold_its_values_does_not_land(tmp_path, monkeypatch):
    store = hedgerow.connect(tmp_path)
    main = store.create_branch("main")
    last = write(main, "p/", "a", pa.nulls(1))
    monkeypatch.setattr(draft.Draft, "_settle_types", lambda self, change: None)
    with pytest.raises(hedgerow.HedgerowError, match="fault in hedgerow: it stores int64 in 'p/x'"):
        main.attach("p", table("a", x=[1]), replace=True)
    assert store.snapshot("main").id == last.id


@pytest.mark.parametrize("address", ["cluster"], indirect=True)
def test_a_plain_writer_cannot_change_how_a_protected_branch_reads(n, fork, plain):  # noqa: F811
    fork(n.first).import_rows(table("d", x=pa.array([b"a" * 16], pa.binary(16)), y=pa.nulls(1)))
    plain.merge(n.first, n.main)
    fork(n.job).import_rows(table("e", x=uuids(b"b")))
    with pytest.raises(hedgerow.Unauthorized):
        plain.merge(n.job, n.main)
    fork(n.other).import_rows(table("f", y=[1]))
    assert plain.merge(n.other, n.main).added == 1


FLAT = pa.array([range(6)], pa.list_(pa.int64(), 6))


def tensor(*shape):
    return pa.ExtensionArray.from_storage(pa.fixed_shape_tensor(pa.int64(), shape), FLAT)


@PREFIXES
def test_a_revert_takes_back_the_extension_that_a_merge_gave_to_nulls(store, n, main, fork, prefix):
    write(fork(n.job), prefix, "g", tensor(2, 3))
    write(main, prefix, "d", pa.array(["text"]))
    write(main, prefix, "e", pa.nulls(1))
    removal = main.remove(["d"])
    store.revert(store.merge(n.job, n.main).id, n.main)
    assert type_of(store, n.main, prefix + "x") == pa.string()
    store.revert(removal.id, n.main)
    assert store.snapshot(n.main).get(["d"])[prefix + "x"].to_pylist() == ["text"]


@PREFIXES
@pytest.mark.parametrize("is_plain", [False, True])
def test_a_hidden_value_brings_back_the_extension_that_a_revert_took(store, n, main, prefix, is_plain):
    write(main, prefix, "f", pa.nulls(1))
    first = write(main, prefix, "d", wide := tensor(2, 3))
    write(main, prefix, "e", FLAT if is_plain else wide)
    removal = main.remove(["e"])
    store.revert(first.id, n.main)
    assert type_of(store, n.main, prefix + "x") == pa.null()
    store.revert(removal.id, n.main)
    assert type_of(store, n.main, prefix + "x") == wide.type


@PREFIXES
def test_so_it_does_in_a_struct_whose_fields_come_in_another_order(store, n, main, prefix):
    def struct(**fields):
        return pa.StructArray.from_arrays(list(fields.values()), list(fields))

    write(main, prefix, "f", pa.nulls(1))
    first = write(main, prefix, "d", wide := struct(n=pa.array([1]), t=tensor(2, 3)))
    write(main, prefix, "e", struct(t=FLAT, n=pa.array([1])))
    removal = main.remove(["e"])
    store.revert(first.id, n.main)
    store.revert(removal.id, n.main)
    assert type_of(store, n.main, prefix + "x") == wide.type


@PREFIXES
@pytest.mark.parametrize("frees", ["removal", "revert"])
@pytest.mark.parametrize("how", ["revert", "replace", "merge", "after another payload"])
@pytest.mark.parametrize(
    "later", [None, FLAT, tensor(2, 3), tensor(3, 2)], ids=["none", "plain", "same", "other"]
)
def test_a_plain_value_returns_as_it_was_read_or_as_it_was_given(
    store, n, main, fork, prefix, frees, how, later
):
    main.import_rows(table("e", payload=[b"E"], **({} if prefix else {"x": FLAT})))
    if prefix:
        main.attach("p", table("e", x=FLAT))
    first = write(main, prefix, "d", wide := tensor(2, 3))
    if how == "after another payload" and prefix:
        main.import_rows(table("e", payload=[b"cut again"]), replace=True)
    removal = main.remove(["e"])
    if how == "merge":
        store.revert(removal.id, fork(n.job).name)
    main.remove(["d"]) if frees == "removal" else store.revert(first.id, n.main)
    if later is not None:
        write(main, prefix, "g", later)

    def restore():
        if how == "merge":
            return store.merge(n.job, n.main)
        if how == "revert":
            return store.revert(removal.id, n.main)
        return main.import_rows(table("e", payload=[b"E"]), restore=True)

    if later is not None and later.type == tensor(3, 2).type:
        with pytest.raises(hedgerow.Conflict, match="clash of types"):
            restore()
    else:
        restore()
        assert column(store, n.main, prefix + "x")["e"] == list(range(6))
        assert type_of(store, n.main, prefix + "x") in (wide.type, FLAT.type)
        if how != "merge" and later is None and frees == "removal":
            assert type_of(store, n.main, prefix + "x") == wide.type


@pytest.mark.parametrize("how", ["detached", "came hidden", "on a job"])
def test_nor_does_a_plain_key_take_another_shape_by_other_ways(store, n, main, fork, how):
    first, job = main.attach("p", table("a", x=tensor(2, 3))), fork(n.job)
    writer = job if how in ("came hidden", "on a job") else main
    writer.attach("p", table("b", x=FLAT))
    undone = (
        None
        if how == "on a job"
        else main.detach("p", ids=["b"])
        if how == "detached"
        else main.remove(["b"])
    )
    if how == "came hidden":
        store.merge(n.job, n.main)
    store.revert(first.id, n.main)
    main.attach("p", table("c", x=tensor(3, 2)))
    with pytest.raises(hedgerow.Conflict, match="clash of types"):
        store.revert(undone.id, n.main) if undone else store.merge(n.job, n.main)


@PREFIXES
@pytest.mark.parametrize("how", ["merge", "restore"])
def test_the_advice_brings_a_plain_value_that_was_last_read_under_a_mistaken_extension(
    store, n, main, fork, prefix, how
):
    mistake = write(main, prefix, "d", tensor(2, 3))
    written = write(fork(n.job) if how == "merge" else main, prefix, "e", FLAT)
    removal = main.remove(["e"]) if how == "restore" else None
    store.revert(mistake.id, n.main)
    write(main, prefix, "g", right := tensor(3, 2))
    with pytest.raises(hedgerow.Conflict, match=r"clash of types.* on a fork of the source.* replace=True"):
        store.revert(removal.id, n.main) if removal else store.merge(n.job, n.main)
    if how == "merge":
        store.revert(mistake.id, store.create_branch(n.fork, n.job).name)
        store.merge(n.fork, n.main)
    else:
        plain_values = store.snapshot(written.id).get(["e"])[prefix + "x"].combine_chunks().storage
        if prefix:
            main.detach("p", ["x"], ["e"])
        main.import_rows(table("e") if prefix else table("e", x=plain_values), restore=True)
        if prefix:
            main.attach("p", table("e", x=plain_values), replace=True)
    assert column(store, n.main, prefix + "x")["e"] == list(range(6))
    assert type_of(store, n.main, prefix + "x") == right.type


def test_the_reverts_of_both_values_take_the_extension_back(store, n, main):
    write(main, "", "f", pa.nulls(1))
    first, second = write(main, "", "d", tensor(2, 3)), write(main, "", "e", FLAT)
    store.revert(second.id, n.main)
    store.revert(first.id, n.main)
    assert type_of(store, n.main, "x") == pa.null()


@PREFIXES
def test_later_plain_values_return_with_their_column_to_its_plain_type(store, n, main, prefix):
    write(main, prefix, "d", FLAT)
    wrong = write(main, prefix, "e", tensor(2, 3))
    write(main, prefix, "f", FLAT)
    write(main, prefix, "g", FLAT)
    main.remove(["g"])
    store.revert(wrong.id, n.main)
    assert type_of(store, n.main, prefix + "x") == FLAT.type


@pytest.mark.parametrize("has_a_value", [False, True])
def test_the_null_of_a_row_that_the_source_has_stored_in_a_new_type_gives_way(store, n, has_a_value):
    """So a later copy frees a column: it writes each row again, though some do not change."""
    (main := store.create_branch(n.main)).import_rows({"id": ["a", "b"], "note": [1, None]})
    main.attach("p", {"id": ["b"], "k": [1]})
    store.create_branch(n.copy, n.main)
    for op_id, more in (n.free, {}), (n.write, {"note": ["x", None]}):
        request = messages.ImportRows(n.copy, restore=True, are_whole=True, moves=True, op_id=op_id)
        store.session.operate(request, pa.table({"id": ["a", "b"], **more}))
    main.attach("p", {"id": ["b"], "j": [2]})
    if has_a_value:
        main.import_rows({"id": ["c"], "note": [2]})
        with pytest.raises(hedgerow.Conflict, match="clash of types"):
            store.merge(n.copy, n.main)
        return
    merge = store.merge(n.copy, n.main)
    assert (merge.added, merge.removed) == (1, 0)
    store.merge(n.main, n.copy)
    for ref in n.main, n.copy:
        assert store.snapshot(ref).get(["a", "b"]).to_pylist() == [
            {"id": "a", "note": "x", "p/j": None, "p/k": None},
            {"id": "b", "note": None, "p/j": 2, "p/k": 1},
        ]


def notes(store, ref):
    return {row["id"]: row["note"] for row in store.snapshot(ref).scan().read_all().to_pylist()}


@pytest.mark.parametrize(
    "old",
    [pa.array([1, None]), pa.array([[1], None]), tensor(2, 3).take([0, None])],
    ids=["int", "list", "tensor"],
)
@pytest.mark.parametrize("nulls_are_offered", [False, True])
def test_a_row_column_with_only_nulls_gives_way_on_either_side(store, n, old, nulls_are_offered):
    (nulls := store.create_branch(n.nulls)).import_rows({"id": ["gone", "a"], "note": old})
    nulls.import_rows({"id": ["b"], "note": pa.nulls(1, old.type)})
    removal = nulls.remove(["gone"])
    store.create_branch(n.texts).import_rows({"id": ["c"], "note": ["x"]})
    source, target = (n.nulls, n.texts) if nulls_are_offered else (n.texts, n.nulls)
    before, merge, whole = notes(store, target), store.merge(source, target), {"a": None, "b": None, "c": "x"}
    assert notes(store, target) == whole

    store.merge(target, store.create_branch(n.third).name)
    store.revert(store.branch(n.third).remove(list(whole)).id, n.third)
    store.branch(n.third).import_rows({"id": list(whole), "lang": ["cy"] * 3}, replace=True)
    assert notes(store, n.third) == whole

    with pytest.raises(hedgerow.Conflict, match="clash of types"):
        store.revert(removal.id, target)
    store.revert(merge.id, target)
    assert notes(store, target) == before
    assert type_of(store, target, "note") == (pa.string() if nulls_are_offered else old.type)


def test_a_copy_with_a_retyped_column_merges_into_a_branch_that_corrected_a_row(store, n, tmp_path):
    lab = hedgerow.connect(tmp_path / "lab")
    (main := lab.create_branch("main")).import_rows({"id": ["a"], "text": ["wrong"]})
    main.import_rows({"id": ["x"], "note": [1]})
    lab.copy(lab.pin("main", n.first) and n.first, store)
    store.create_branch(n.work, n.first).import_rows({"id": ["a"], "text": ["right"]}, replace=True)
    main.remove(["x"])
    main.import_rows({"id": ["y"], "note": ["one"]})
    lab.copy(lab.pin("main", n.second) and n.second, store)
    store.merge(n.second, n.work)
    assert notes(store, n.work) == {"a": None, "y": "one"}
    assert store.snapshot(n.work).get(["a"])["text"].to_pylist() == ["right"]


@pytest.mark.parametrize("note", [None, "x"])
@pytest.mark.parametrize("restored", ["ac", "ca"])
def test_rows_whose_nulls_gave_way_are_restored_after_their_column_is_gone(store, n, note, restored):
    (nulls := store.create_branch(n.nulls)).import_rows({"id": ["a"], "note": pa.nulls(1, pa.int64())})
    store.create_branch(n.texts).import_rows({"id": ["c", "gone"], "note": [note, "y"]})
    store.merge(n.texts, n.nulls)
    nulls.remove(["a", "c", "gone"])
    assert nulls.import_rows({"id": list(restored)}, restore=True).added == 2
    assert notes(store, n.nulls) == {"a": None, "c": note}
