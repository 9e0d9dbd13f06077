"""However many links are dead, a run reaches the sound samples."""

import pytest
from linked import Linked

from hedgerow import SourceChanged
from hedgerow.client.enrich import worker


def test_the_only_worker_goes_on_past_a_stretch_of_dead_links(tmp_path, n, monkeypatch):
    monkeypatch.setattr(worker, "_MOST_DEAD_BATCHES", 1)
    (lab := Linked((str(tmp_path / "store"), None), tmp_path, n)).load()
    lab.store.branch(n.main).import_rows({"id": ["sound"], "payload": [b"stored"]})
    lab.lose_source()
    with pytest.raises(SourceChanged):
        lab.store.enrich(n.main, "p", ["k"], lambda rows: {"id": rows["id"], "k": [1]}, batch_size=1)
    assert lab.at().count("p/k") == 1
