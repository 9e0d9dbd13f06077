"""A process frees the folder stores that it has finished with, and only those."""

import gc
import weakref

import hedgerow
from hedgerow.folder import embedded


def test_finished_stores_are_freed_and_open_again(tmp_path):
    def write(name):
        (store := hedgerow.connect(tmp_path / name)).create_branch("main").import_rows({"id": [name]})
        return store, weakref.ref(store.session._transport()._open.engine.index)

    kept, its_index = write("kept")
    indexes = [write(str(number))[1] for number in range(10)]
    gc.collect()

    assert sum(index() is not None for index in indexes) <= embedded.KEPT_OPEN + 1
    assert kept.snapshot("main").get(["kept"]).num_rows == 1
    assert kept.session._transport()._open.engine.index is its_index()
    assert hedgerow.connect(tmp_path / "0").branch("main").import_rows({"id": ["0", "new"]}).added == 1
