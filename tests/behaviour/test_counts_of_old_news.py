"""A merge does not count again what the target has already."""


def test_a_hidden_value_is_counted_once_though_its_source_merges_a_twin(store):
    store.create_branch("base").import_rows({"id": ["x"], "payload": [b"x"]})
    for name, value in ("left", 1), ("right", 1), ("rival", 0):
        store.create_branch(name, source="base").attach("p", {"id": ["x"], "a": [value]})
    store.pin("right", "twin")
    store.branch("right").remove(["x"])
    store.merge("rival", into="left", prefer="source")
    assert store.merge("left", into="right").suppressed == 1

    store.merge("twin", into="left")
    again = store.merge("left", into="right")
    assert (again.added, again.removed, again.suppressed) == (0, 0, 0)
