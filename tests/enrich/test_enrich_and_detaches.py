"""A detach keeps out the results in hand for the cells that it names, and no others."""

import asyncio

import numpy as np
import pytest
from enrich_rig import double, ids, load, missing, once

from hedgerow import EnrichmentReport
from hedgerow.engine.drafting.draft import Draft
from hedgerow.format import change
from hedgerow.format.change import Detached


@pytest.fixture
def main(store, n):
    """Its first sample has the keys, and the other five lack them."""
    load(store, n.main, 6)
    branch = store.branch(n.main)
    for producer in "p", "q":
        branch.attach(producer, {"id": ids(1), "y": [0], "z": [0]})
    return branch


@pytest.mark.parametrize(
    ("producer", "keys", "named", "dropped"),
    [
        ("p", None, None, ids(5, 1)),
        ("p", ["y"], None, ids(5, 1)),
        ("p", None, ids(6)[1::2], ids(6)[1::2]),
        ("p", ["y", "z"], ids(2, 2), ids(2, 2)),
        ("p", ["y"], ids(1), []),
        ("p", ["y"], [], []),
        ("p", ["z"], None, []),
        ("q", None, None, []),
    ],
)
def test_only_the_named_cells_stay_empty(store, n, main, producer, keys, named, dropped):
    def meanwhile():
        main.detach("q", ["z"], ids(1, 4))
        main.detach(producer, keys, named)
        main.attach("r", {"id": ids(1), "y": [0]})
        main.detach("r")

    report = store.enrich(n.main, "p", ["y"], once(meanwhile), ["x"])

    assert [each for each in missing(store, n.main) if each != ids(1)[0]] == dropped
    assert (report.committed, report.skipped) == (5 - len(dropped), len(dropped))
    store.enrich(n.main, "p", ["y"], double)
    assert missing(store, n.main) == []


def test_a_key_that_no_sample_has_yet_is_among_all_of_the_producers(store, n, main):
    main.detach("p", ["y"])
    store.enrich(n.main, "p", ["y"], once(lambda: main.detach("p")))
    assert missing(store, n.main) == ids(6)


def test_a_row_is_known_though_it_was_corrected_around_the_detach(store, n, main):
    def meanwhile():
        main.import_rows({"id": ids(1, 2), "note": ["before"]}, replace=True)
        main.detach("p", ids=ids(1, 2))
        main.import_rows({"id": ids(1, 2), "note": ["after"]}, replace=True)

    report = store.enrich(n.main, "p", ["y"], once(meanwhile), ["x"])
    assert report == EnrichmentReport(6, 5)  # It is a new row, and so is read and computed again.


def test_on_a_fork_only_its_own_detaches_count(store, n, main):
    main.detach("p", ids=ids(1, 1))
    fork = store.create_branch(n.fork, n.main)

    def meanwhile():
        main.detach("p")
        fork.detach("p", ids=ids(1, 3))

    store.enrich(n.fork, "p", ["y"], once(meanwhile))
    assert missing(store, n.fork) == ids(1, 3)


@pytest.mark.parametrize("address", ["folder"], indirect=True)
def test_a_detach_may_come_while_the_result_is_on_its_way_to_the_queue(store, n, main, monkeypatch):
    land = Draft.land

    async def overtaken(draft, *args):
        monkeypatch.setattr(Draft, "land", land)
        await asyncio.to_thread(main.detach, "p", ids=ids(1, 2))
        return await land(draft, *args)

    monkeypatch.setattr(Draft, "land", overtaken)
    store.enrich(n.main, "p", ["y"], double)
    assert missing(store, n.main) == ids(1, 2)


def test_a_record_that_is_cut_short_only_covers_more(monkeypatch):
    rows = np.arange(200)
    anchors = np.array([3, 4, 5, 7, 50, 52, 150])
    assert rows[Detached.of("p", None, anchors).covers(rows)].tolist() == anchors.tolist()
    monkeypatch.setattr(change, "MOST_RANGES", 3)
    assert rows[Detached.of("p", None, anchors).covers(rows)].tolist() == [3, 4, 5, 6, 7, 50, 51, 52, 150]


@pytest.mark.parametrize("named", [None, ids(2, 2)])
@pytest.mark.parametrize("route", ["alone", "among writes", "by a fork", "by a sibling", "made earlier"])
def test_a_detach_may_come_by_a_merge(store, n, main, route, named):
    fork = store.create_branch(n.fork, n.main)
    if route == "made earlier":
        fork.detach("p", ids=named)

    def meanwhile():
        if route != "made earlier":
            fork.detach("p", ids=named)
        if route == "among writes":
            fork.detach("q", ids=ids(1, 4))
            fork.attach("r", {"id": ids(1), "y": [0]})
        if route.startswith("by"):
            store.create_branch(n.other, n.fork if route == "by a fork" else n.main)
            store.merge(n.fork, n.other)
        store.merge(n.other if route.startswith("by") else n.fork, n.main)
        store.delete_branch(n.fork, force=True)

    report = store.enrich(n.main, "p", ["y"], once(meanwhile), ["x"])

    assert missing(store, n.main) == (named or ids(6))
    assert report.skipped == len(named or ids(5))


def test_a_detach_that_the_branch_had_before_drops_nothing_when_it_comes_again(store, n, main):
    main.detach("p", ids=ids(1, 1))
    fork = store.create_branch(n.fork, n.main)
    fork.detach("p", ids=ids(1, 2))
    store.create_branch(n.other, n.fork).attach("r", {"id": ids(1), "y": [0]})
    fork.detach("p", ids=ids(1, 3))
    store.merge(n.fork, n.main)
    main.detach("p", ids=ids(1, 4))

    def meanwhile():
        store.merge(n.other, n.main)
        fork.detach("p", ids=ids(1, 5))
        store.merge(n.fork, n.main)

    store.enrich(n.main, "p", ["y"], once(meanwhile))
    assert missing(store, n.main) == ids(1, 5)


@pytest.mark.parametrize("catches_up", [False, True])
def test_a_merged_detach_of_all_ids_spares_the_rows_that_it_never_had(store, n, main, catches_up):
    fork = store.create_branch(n.fork, n.main)
    fork.import_rows({"id": ids(1, 6), "x": [6]})
    main.import_rows({"id": ids(2, 6), "x": [6, 7]})
    fork.detach("p")
    main.import_rows({"id": ids(2, 8), "x": [8, 9]})
    if catches_up:
        store.merge(n.main, n.fork)

    report = store.enrich(n.main, "p", ["y"], once(lambda: store.merge(n.fork, n.main)), ["x"])

    assert missing(store, n.main) == ids(7)
    assert (report.committed, report.skipped) == (3, 6)


def test_a_detach_of_all_ids_covers_a_row_that_was_away_at_the_time(store, n, main):
    def meanwhile():
        removal = main.remove(ids(1, 2))
        main.detach("p")
        store.revert(removal.id, n.main)

    store.enrich(n.main, "p", ["y"], once(meanwhile), ["x"])
    assert missing(store, n.main) == ids(6)
