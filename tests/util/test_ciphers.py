"""A reader of clips and a front use ChaCha20 only if it is the quicker cipher for both."""

import ssl
from contextlib import suppress

import pytest

from hedgerow.client.http import range_connection
from hedgerow.client.http.nodes import Nodes
from hedgerow.cluster.calls import transports
from hedgerow.cluster.settings import secrets
from hedgerow.util import tls as util_tls


@pytest.mark.skipif(not transports.IS_NATIVE, reason="this Python's OpenSSL cannot be reached")
@pytest.mark.parametrize("for_front", [False, True])
@pytest.mark.parametrize("for_client", [False, True])
def test_both_ends_must_find_chacha_quicker(tmp_path, monkeypatch, for_front, for_client):
    keys = secrets.create(tmp_path / "secrets", [])
    monkeypatch.setattr(util_tls, "_is_chacha_quicker", lambda: for_front)
    front, up, down = (
        util_tls.granting_quicker_cipher(keys.server_context()),
        ssl.MemoryBIO(),
        ssl.MemoryBIO(),
    )
    monkeypatch.setattr(util_tls, "_is_chacha_quicker", lambda: for_client)
    tls = range_connection._tls_of(Nodes([], ssl.create_default_context(cafile=keys.ca_path)))
    client = tls.wrap_bio(down, up, server_hostname="localhost")
    for end in [client, front.wrap_bio(up, down, server_side=True)] * 2:
        with suppress(ssl.SSLWantReadError):
            end.do_handshake()
    assert client.getpeercert() and ("CHACHA20" in client.cipher()[0]) == (for_front and for_client)
