"""One score orders the peers of every role."""

import asyncio

import pytest

from hedgerow.cluster.calls import link, peers
from hedgerow.cluster.settings import setup


@pytest.mark.parametrize(
    ("role", "troubled", "recovered"),
    [("blobs", "edcba", "bedca"), ("journal", "decba", "bdeca"), ("home", "cdeba", "bcdea")],
)
def test_each_role_heeds_the_troubles_that_concern_it(tmp_path, monkeypatch, role, troubled, recovered):
    """a is suspect, b avoided, c has another process that is suspect, and d is behind."""
    now = 1000.0
    for module in link, peers:
        monkeypatch.setattr(module, "monotonic", lambda: now)
    monkeypatch.setattr(link.Link, "longest_wait", lambda self: self.name == "d")
    described = [
        {"name": n, "host": "127.0.0.1", "port": 7400 + 10 * at, "data": n} for at, n in enumerate("abcde")
    ]
    a, b, c, d, e = nodes = (cluster := setup.create(tmp_path, {"cores": 1}, described)).nodes

    def order(known):
        return "".join(node.name for node in known.healthy_first(nodes, role))

    async def main():
        nonlocal now
        known = peers.Peers(cluster, e)
        known._link(a, role, b"").give_up("does not answer")
        known.avoid(b, role, 30)
        known._link(c, "journal" if role == "blobs" else "blobs", b"").give_up("does not answer")
        known._link(d, role, b"")
        now += 29
        assert order(known) == troubled
        now += 2
        assert order(known) == recovered
        await known.close()

    asyncio.run(main())
