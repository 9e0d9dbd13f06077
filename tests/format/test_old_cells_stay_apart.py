"""A store that only this format has written never runs the code for the cells of earlier formats."""

import inspect

import pytest
from test_stored_forgetfully import unpacked

import hedgerow
from hedgerow.engine.cells.old import dating, marks, reverts, row_types, twins


@pytest.fixture
def entered(monkeypatch):
    """The names of the modules whose functions have been called."""
    names = set()

    def noting(module, function):
        def call(*args, **options):
            names.add(module.__name__.rpartition(".")[2])
            return function(*args, **options)

        return call

    for module in dating, marks, reverts, row_types, twins:
        for name, function in inspect.getmembers(module, inspect.isfunction):
            if function.__module__ == module.__name__:
                monkeypatch.setattr(module, name, noting(module, function))
    return names


def revise_in_every_way(store):
    """Rows and values are replaced, removed, restored and reverted on two sides, which then meet."""
    ids = ["u", "v", "w"]
    trunk = store.create_branch("revised")
    trunk.import_rows({"id": ids, "words": ["first"] * 3})
    trunk.attach("p", {"id": ids, "k": [0] * 3})
    side = store.create_branch("revised-too", "revised")
    for branch in trunk, side:
        branch.attach("p", {"id": ids, "k": [1] * 3}, replace=True)
        branch.import_rows({"id": ["u"], "words": [branch.name]}, replace=True)
        store.revert(branch.remove(["v"]).id, branch.name)
    side.attach("p", {"id": ["v"], "k": [2]}, replace=True)
    side.remove(["w"])
    merge = store.merge(side.name, trunk.name, prefer="source")
    trunk.import_rows({"id": ["w"], "words": ["first"]}, restore=True)
    trunk.detach("p", ids=["u"])
    store.pin(trunk.name, "some", where="id != 'u'")
    store.merge(trunk.name, store.create_branch("of-some", "some").name)
    assert merge.removed and store.snapshot(trunk.name).count() == 3


def test_a_new_store_enters_none_of_it(tmp_path, entered):
    revise_in_every_way(hedgerow.connect(tmp_path))
    assert entered == set()


def test_nor_does_a_new_trunk_of_an_old_store(tmp_path, entered):
    revise_in_every_way(unpacked("v1-twins", tmp_path))
    assert entered == set()


def test_an_old_trunk_enters_all_of_it(tmp_path, entered):
    store = unpacked("v1-twins", tmp_path)
    store.branch("one").attach("p", {"id": ["a"], "k": [2]}, replace=True)
    store.merge("other", "one")
    store.branch("one").remove(["a"])
    store.branch("one").import_rows({"id": ["a"]}, restore=True)
    assert entered == {"dating", "marks", "reverts", "row_types", "twins"}
