"""`gc` and `check` bear an outage of a minute, whatever the timeout, though every request is refused meanwhile."""

from types import SimpleNamespace

import pytest

import hedgerow
from hedgerow.client import session
from hedgerow.folder.embedded import Embedded


@pytest.fixture
def outage(monkeypatch):
    """It begins at the first request of its `kind`. The session's clock moves only as the session sleeps."""
    outage, send = SimpleNamespace(now=0.0, kind="", seconds=0, has_begun=False), Embedded.send

    def sleep(seconds):
        outage.now += seconds

    def sending(transport, request, *rest):
        outage.has_begun |= type(request).__name__ == outage.kind
        if outage.has_begun and outage.now < outage.seconds:
            raise hedgerow.Unavailable("the refs have no leader")
        return send(transport, request, *rest)

    monkeypatch.setattr(session, "time", SimpleNamespace(monotonic=lambda: outage.now, sleep=sleep))
    monkeypatch.setattr(Embedded, "send", sending)
    return outage


CALLS = [("gc", "GetEpoch"), ("gc", "Collect"), ("check", "Check")]


@pytest.mark.parametrize("timeout", [0, 5, 60])
@pytest.mark.parametrize(("call", "kind"), CALLS)
def test_they_outlast_a_minute(tmp_path, outage, call, kind, timeout):
    store = hedgerow.connect(tmp_path, timeout=timeout)
    outage.kind, outage.seconds = kind, 65
    getattr(store, call)()
    assert outage.now >= 65


@pytest.mark.parametrize(("timeout", "borne"), [(5, 75), (200, 200)])
@pytest.mark.parametrize(("call", "kind"), CALLS)
def test_they_do_not_wait_for_ever(tmp_path, outage, call, kind, timeout, borne):
    store = hedgerow.connect(tmp_path, timeout=timeout)
    outage.kind, outage.seconds = kind, 1000
    with pytest.raises(hedgerow.Unavailable, match=f"within {borne} s: the refs have no leader"):
        getattr(store, call)()
    assert outage.now == pytest.approx(borne)


def test_other_calls_keep_their_timeout(tmp_path, outage):
    store = hedgerow.connect(tmp_path, timeout=5)
    outage.kind, outage.seconds = "ListRefs", 65
    with pytest.raises(hedgerow.Unavailable, match="within 5 s"):
        store.branches()
