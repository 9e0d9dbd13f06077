"""A reply that the store did not make says nothing of what the store did."""

import http.client
import socketserver
import threading
from contextlib import contextmanager
from urllib.parse import urlsplit

import pytest

import hedgerow
from hedgerow import Unauthorized, Unavailable
from hedgerow.api.outcomes import Failure
from hedgerow.service import wire


def reply(status, body=b"<html></html>", version="1.1"):
    return f"HTTP/{version} {status} Whatever\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body


FOREIGN = {
    **{str(status): reply(status) for status in (200, 302, 400, 401, 403, 413, 429, 500, 502, 503, 504)},
    "empty": reply(200, b""),
    "five letters": reply(200, b"hello"),
    "json": reply(502, b'{"error": "InvalidInput"}'),
    "old": reply(504, version="1.0"),
    "chunked": b"HTTP/1.1 504 Late\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n",
    "huge": b"HTTP/1.1 200 OK\r\nContent-Length: 99999999999999999\r\n\r\n",
    "upgrade": b"HTTP/1.1 101 Other\r\nConnection: upgrade\r\nUpgrade: other\r\n\r\n",
    "not http": b"SSH-2.0-OpenSSH\r\n\r\n",
}


@contextmanager
def proxy(cluster, replies):
    """Passes each request on. It answers with `replies` while they last, and then with what the node said."""
    node = urlsplit(cluster["nodes"][0]["url"])

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            path = self.rfile.readline().split()[1].decode()
            headers = http.client.parse_headers(self.rfile)
            onward = http.client.HTTPConnection(node.hostname, node.port)
            onward.request("POST", path, self.rfile.read(int(headers["Content-Length"])), dict(headers))
            answer = onward.getresponse()
            body = answer.read()
            onward.close()
            self.wfile.write(next(replies, None) or reply(answer.status, body, "1.0"))

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"hedgerow://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


@pytest.fixture
def direct(shared_cluster):
    return hedgerow.connect(shared_cluster["url"], shared_cluster["token"])


@pytest.mark.parametrize("foreign", FOREIGN.values(), ids=FOREIGN)
def test_the_write_is_sent_again_under_its_op_id(shared_cluster, direct, n, foreign):
    with proxy(shared_cluster, iter([foreign] * 2)) as url:
        hedgerow.connect(url, shared_cluster["token"]).create_branch(n.main)
    assert n.among(direct.branches()) == ["main"]


def test_the_outcome_is_unknown_when_no_reply_is_the_stores(shared_cluster, direct, n):
    with proxy(shared_cluster, iter(lambda: reply(504), None)) as url, pytest.raises(Unavailable) as caught:
        hedgerow.connect(url, shared_cluster["token"], timeout=1).create_branch(n.main)
    assert direct.create_branch(n.main, op_id=caught.value.op_id).name == n.main


def test_a_refused_retry_does_not_say_that_nothing_was_written(shared_cluster, direct, n):
    revoked = reply(403, wire.encode(Failure.of(Unauthorized("revoked")), None))
    replies = iter([reply(504), revoked, revoked])  # A revoked token cannot bar the first try either.
    with proxy(shared_cluster, replies) as url, pytest.raises(Unavailable, match="revoked") as caught:
        hedgerow.connect(url, shared_cluster["token"]).create_branch(n.main)
    assert direct.result(caught.value.op_id).name == n.main


def test_a_dead_address_does_not_hide_a_wrong_token(shared_cluster, n):
    with proxy(shared_cluster, iter([])) as dead:
        pass
    for attempt in range(12):
        url = f"{dead},{shared_cluster['nodes'][0]['url'].removeprefix('hedgerow://')}"
        with pytest.raises(Unauthorized):
            hedgerow.connect(url, f"wrong{attempt}").create_branch(n.main)
