"""Protected branches, as an administrator or a folder's owner meets them. `test_access_table` has the tokens."""

from concurrent.futures import ThreadPoolExecutor
from itertools import count

import pytest
from lab import table

from hedgerow import InvalidInput, NotFound, Unauthorized


def test_a_protected_branch_changes_only_by_merges_reverts_and_enrich(store, n, main, fork):
    head = store.snapshot(n.main).id
    store.protect(n.main)
    for refused in (
        lambda: main.import_rows(table("d"), op_id=n.op),
        lambda: main.attach("p", table("a", k=[1])),
        lambda: main.remove(["a"]),
        lambda: store.delete_branch(n.main, force=True),
    ):
        with pytest.raises(Unauthorized, match="is protected"):
            refused()
    assert store.snapshot(n.main).id == head
    fork(n.job).remove(["a"])
    store.revert(store.merge(n.job, n.main).id, n.main)
    assert (
        store.enrich(n.main, "p", ["k"], lambda rows: rows.append_column("k", rows["id"]), []).committed == 3
    )
    assert n.among(ref.name for ref in store.refs() if ref.protected) == ["main"]
    store.unprotect(n.main)
    assert main.import_rows(table("d"), op_id=n.op).added == 1


def test_a_replay_does_not_protect_again(store, n, main):
    assert store.protect(n.main, n.op) == store.result(n.op) == main
    store.unprotect(n.main)
    store.protect(n.main, n.op)
    assert main.import_rows(table("d")).added == 1


def test_only_a_branch_can_be_protected(store, n, main):
    with pytest.raises(NotFound):
        store.protect(n.nothing)
    store.pin(n.main, n.pin)
    with pytest.raises(InvalidInput, match="is a pin"):
        store.protect(n.pin)


def test_no_write_lands_on_a_busy_branch_once_it_is_protected(store, n, main):
    numbers = count()

    def write_until_refused():
        with pytest.raises(Unauthorized):
            while True:
                main.import_rows(table([f"row {next(numbers)}"]))

    with ThreadPoolExecutor(8) as pool:
        writers = [pool.submit(write_until_refused) for _ in range(8)]
        while store.snapshot(n.main).count() < 40:
            pass
        store.protect(n.main)
        head = store.snapshot(n.main).id
        for writer in writers:
            writer.result()
    assert store.snapshot(n.main).id == head
