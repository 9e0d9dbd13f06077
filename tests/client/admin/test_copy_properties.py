"""Random histories with copies are exact, leak nothing, arrive, and keep withdrawn samples out."""

import json
import os
import tarfile

import pytest

import hedgerow
from tests.client.admin.copy_histories import PLACES, History, RevertedMerges, fixture_of

SEEDS = range(int(os.environ.get("HEDGEROW_MODEL_SEEDS", "8")))
RARE = 16, 32, 54, 84, 5040
"""They reach the exceptions that the first seeds do not."""


def run(history, steps=40):
    tally = history.run(steps).tally
    print(tally)
    assert tally["copies"] and tally["secrets sent"]


@pytest.mark.parametrize("seed", sorted({*SEEDS, *RARE}))
def test_in_folders(tmp_path, seed):
    run(History([hedgerow.connect(tmp_path / at) for at in PLACES], seed, types=seed % 2))


@pytest.mark.parametrize("seed", sorted({*SEEDS[:2], 10002, 10024, 10036, 10057, 10074, 10092, 11012, 11021}))
def test_with_reverted_merges(tmp_path, seed):
    run(RevertedMerges([hedgerow.connect(tmp_path / at) for at in PLACES], seed))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its row conflicts with that of an older copy")
def test_a_sample_that_is_sent_anew_for_one_value_arrives_on_every_earlier_pin(tmp_path):
    test_in_folders(tmp_path, 97)


def test_its_detaches_cannot_so_its_copy_is_refused(tmp_path):
    lab, laptop = (hedgerow.connect(tmp_path / at) for at in PLACES[:2])
    (main := lab.create_branch("main")).import_rows({"id": ["a"]})
    main.attach("p", {"id": ["a"], "text": ["wrong"]})
    lab.pin("main", "v1"), lab.copy("v1", laptop)
    main.attach("p", {"id": ["a"], "k": [0]})
    main.detach("p")
    lab.pin("main", "v2"), lab.copy("v2", laptop)
    laptop.create_branch("work", "v2").attach("p", {"id": ["a"], "k": [0]})
    laptop.pin("work", "back")
    with pytest.raises(hedgerow.LeftBehind, match="the detach of 'p/text' from 'a'"):
        laptop.copy("back", lab)


@pytest.mark.parametrize("place", [0, 1], ids=PLACES[:2])
def test_with_a_cluster(shared_cluster, tmp_path, n, place):
    stores = [hedgerow.connect(tmp_path / at) for at in PLACES]
    stores[place] = hedgerow.connect(shared_cluster["url"], shared_cluster["token"])
    run(History(stores, place, prefix=n.history), 30)


@pytest.mark.parametrize("seed", range(3))
def test_after_copies_and_subsets_that_format_4_made(tmp_path, seed):
    with tarfile.open(fixture_of(4)) as packed:
        packed.extractall(tmp_path, filter="data")
    state, digests = json.loads((tmp_path / f"{seed}/state.json").read_text())
    for at in PLACES:
        hedgerow.restore(tmp_path / str(seed) / at, tmp_path / at)
    history = History([hedgerow.connect(tmp_path / at) for at in PLACES], seed, saved=state)
    assert history.digests() == digests
    run(history, 30)
