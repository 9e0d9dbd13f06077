"""However many links are dead, a run reaches the sound samples."""

import pytest
from linked import Linked

from hedgerow import SourceChanged
from hedgerow.client.enrich import worker
from hedgerow.enrich.run import Run


def test_the_only_worker_goes_on_past_a_stretch_of_dead_links(tmp_path, n, monkeypatch):
    monkeypatch.setattr(worker, "_MOST_DEAD_BATCHES", 1)
    (lab := Linked((str(tmp_path / "store"), None), tmp_path, n)).load()
    lab.store.branch(n.main).import_rows({"id": ["sound"], "payload": [b"stored"]})
    lab.lose_source()
    with pytest.raises(SourceChanged):
        lab.store.enrich(n.main, "p", ["k"], lambda rows: {"id": rows["id"], "k": [1]}, batch_size=1)
    assert lab.at().count("p/k") == 1


def test_one_of_several_leaves_before_it_has_spent_a_samples_tries(tmp_path, n, monkeypatch):
    given_up = []
    monkeypatch.setattr(worker.Link, "workers", property(lambda _: 2, lambda *_: None), raising=False)
    monkeypatch.setattr(Run, "_give_up", lambda _, address, reason: given_up.append(address))
    (lab := Linked((str(tmp_path / "store"), None), tmp_path, n)).load()
    lab.lose_source()
    with pytest.raises(SourceChanged):
        lab.store.enrich(n.main, "p", ["k"], lambda rows: {"id": rows["id"], "k": [1]}, batch_size=1)
    assert not given_up
