"""No ordinary pickle holds a token, yet a program's own children need no change."""

import copy
import io
import multiprocessing
import os
import pickle
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor

import pyarrow.compute as pc
import pytest

import hedgerow
from hedgerow import Snapshot, Unauthorized

METHODS = ["fork", "spawn", "forkserver"]


@pytest.fixture
def store(shared_cluster, monkeypatch):
    monkeypatch.delenv("HEDGEROW_TOKEN", raising=False)
    return hedgerow.connect(shared_cluster["url"], shared_cluster["token"])


@pytest.fixture
def pin(store, n):
    store.create_branch(n.main).import_rows({"id": list("abcd"), "x": [0, 1, 2, 3]})
    pin = store.pin(n.main, n.pin)
    pin.scan(where=pc.field("x") > 0, shuffle=1).read_all()  # It now holds all that it caches.
    return pin


def elsewhere(saved, before="", **environment):
    program = (
        f"import hedgerow, pickle, sys; pin = pickle.load(sys.stdin.buffer); {before}\nprint(pin.digest())"
    )
    done = subprocess.run(
        [sys.executable, "-c", program], input=saved, capture_output=True, env=os.environ | environment
    )
    return (done.stdout + done.stderr).decode().strip()


def digest_of_pickle(saved):
    return pickle.loads(saved).digest()


@pytest.mark.parametrize("protocol", [0, 2, pickle.HIGHEST_PROTOCOL])
def test_a_pickle_holds_no_token_and_works_where_it_was_made(shared_cluster, store, n, pin, protocol):
    saved = pickle.dumps((store, store.branch(n.main), pin), protocol)
    assert shared_cluster["token"].encode() not in saved
    for its_store, branch, its_pin in pickle.loads(saved), copy.deepcopy((store, store.branch(n.main), pin)):
        assert its_store == store
        assert branch.import_rows({"id": ["a"], "x": [0]}).unchanged == 1
        assert its_pin.digest() == pin.digest()


def test_another_program_uses_its_own_token_or_says_how(shared_cluster, pin):
    saved, url, token = pickle.dumps(pin), shared_cluster["url"], shared_cluster["token"]
    assert "Unauthorized: a pickle holds no token: set HEDGEROW_TOKEN" in elsewhere(saved)
    assert elsewhere(saved, HEDGEROW_TOKEN=token) == pin.digest()
    connecting = f"import os; hedgerow.connect({url!r}, os.environ['OWN'])"
    assert elsewhere(saved, connecting, OWN=token) == pin.digest()


def test_a_token_is_lent_to_nothing_that_had_another_or_none(shared_cluster, store):
    for token in "wrong", None:
        other = hedgerow.connect(shared_cluster["url"], token)
        hedgerow.connect(shared_cluster["url"], shared_cluster["token"])
        for each in other, copy.deepcopy(other), pickle.loads(pickle.dumps(other)):
            with pytest.raises(Unauthorized):
                each.branches()


@pytest.mark.parametrize("method", METHODS)
def test_children_keep_working(shared_cluster, pin, method):
    with ProcessPoolExecutor(1, multiprocessing.get_context(method)) as pool:
        assert pool.submit(digest_of_pickle, pickle.dumps(pin)).result() == pin.digest()
        url = shared_cluster["nodes"][METHODS.index(method)]["url"] + "/"  # New to the running child.
        later = hedgerow.connect(url, shared_cluster["token"]).snapshot(pin.id)
        assert pool.submit(Snapshot.digest, later).result() == pin.digest()
        assert shared_cluster["token"].encode() not in pool.submit(pickle.dumps, later).result()


@pytest.mark.parametrize("method", METHODS)
def test_a_checkpoint_holds_no_token_and_its_dataset_feeds_loader_workers(shared_cluster, pin, method):
    torch = pytest.importorskip("torch")
    from hedgerow.torch import IterableDataset, MapDataset

    torch.save([IterableDataset(pin, ["id"]), MapDataset(pin, ["id"])], file := io.BytesIO())
    assert shared_cluster["token"].encode() not in file.getvalue()
    datasets = torch.load(io.BytesIO(file.getvalue()), weights_only=False)
    for dataset in datasets if method == "fork" else datasets[:1]:
        loader = torch.utils.data.DataLoader(dataset, None, num_workers=1, multiprocessing_context=method)
        assert [row["id"] for row in loader] == list("abcd")
