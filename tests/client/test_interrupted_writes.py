"""Once a call has ended, by any exception, the store has the values that it was given, or none."""

import asyncio
import threading

import numpy as np
import pytest

import hedgerow
from hedgerow.engine.writing import writes
from hedgerow.folder.embedded import Watch


@pytest.mark.parametrize("error", [KeyboardInterrupt, SystemExit, TimeoutError])
def test_an_interrupted_write_does_not_go_on_with_the_callers_array(tmp_path, monkeypatch, error):
    store, array = hedgerow.connect(tmp_path), np.array([1])
    (main := store.create_branch("main")).import_rows({"id": ["a"]})
    attach, (is_hashed, is_reused) = writes.attach, (threading.Event() for _ in range(2))

    async def held_up(*arguments):
        is_hashed.set()
        await asyncio.to_thread(is_reused.wait)
        return await attach(*arguments)

    def interrupt(*_):
        if is_hashed.is_set():
            raise error

    with monkeypatch.context() as patched, pytest.raises(error):
        patched.setattr(writes, "attach", held_up)
        patched.setattr(Watch, "look", interrupt)
        main.attach("p", {"id": ["a"], "k": array}, op_id="once")
    array[0] = 2
    is_reused.set()
    main.attach("p", {"id": ["a"], "k": [1]}, op_id="once")
    assert store.snapshot("main").get(["a"])["p/k"].to_pylist() == [1]
