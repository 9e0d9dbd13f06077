"""Dead links keep `enrich` from no sound sample."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from linked import CLIPS, Linked

import hedgerow
from hedgerow import SourceChanged
from hedgerow.client.enrich import worker
from hedgerow.client.session import Session
from hedgerow.enrich.protocol import ReadGaps, Sync

WAIT_SECONDS = 60


def ones(rows):
    return {"id": rows["id"], "k": [1] * len(rows)}


def test_the_only_worker_goes_on_past_a_stretch_of_dead_links(tmp_path, n):
    (lab := Linked((str(tmp_path / "store"), None), tmp_path, n)).load()
    for name in "small", "large", "huge":
        (lab.folder / f"wavs/{name}.wav").unlink()
    with pytest.raises(SourceChanged):
        lab.store.enrich(n.main, "p", ["k"], ones, batch_size=1)
    assert lab.at().count("p/k") == 1


@pytest.mark.parametrize("reads", [0, 3])
def test_a_worker_that_loses_its_mount_costs_the_others_no_sample(tmp_path, n, monkeypatch, reads):
    """The sound worker stays in its `fn` until the other has tried all that it is given."""
    lab = Linked((str(tmp_path / "store"), None), tmp_path, n)
    (lab.folder / "all.jsonl").unlink()
    for number in range(8):
        (lab.folder / f"wavs/{number}.wav").write_bytes(CLIPS["small"])
    lab.load()
    unmounted, left = hedgerow.connect(*lab.address), iter(range(reads))
    has_begun, is_idle, exchange = threading.Event(), threading.Event(), Session.exchange

    def on_its_host(session, request, data=None):
        is_cut_off = session is unmounted.session
        reads_audio = isinstance(request, ReadGaps) and "payload" in request.columns
        if is_cut_off and reads_audio and next(left, None) is None:
            raise SourceChanged("no mount", "", "")
        answer, rows = exchange(session, request, data)
        gets_nothing = is_cut_off and isinstance(request, Sync) and not answer.task
        if gets_nothing and request.want and not request.holding:
            is_idle.set()
        return answer, rows

    def slow(rows):
        if not has_begun.is_set():
            has_begun.set()
            is_idle.wait(WAIT_SECONDS)
        return ones(rows)

    monkeypatch.setattr(Session, "exchange", on_its_host)
    monkeypatch.setattr(
        worker, "fetch", lambda wanted, _: [SourceChanged("no mount", it.id, "") for it in wanted]
    )
    with ThreadPoolExecutor(2) as pool:
        sound = pool.submit(lab.store.enrich, n.main, "p", ["k"], slow, batch_size=1)
        assert has_begun.wait(WAIT_SECONDS)
        other = pool.submit(unmounted.enrich, n.main, "p", ["k"], ones, batch_size=1)
        other.add_done_callback(lambda _: is_idle.set())
        assert [each.result(WAIT_SECONDS).committed for each in (sound, other)] == [12 - reads, reads]
    assert lab.at().count("p/k") == 12
