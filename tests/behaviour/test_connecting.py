"""Slips in naming a cluster are refused or forgiven, and never send data elsewhere."""

import errno
import os
import socketserver
import threading
import time
from contextlib import ExitStack, nullcontext, suppress

import pytest

import hedgerow
from hedgerow.client.http import nodes, remote
from hedgerow.cluster.settings import secrets
from hedgerow.service import wire
from hedgerow.service.messages import GetRef


@pytest.mark.parametrize(
    "target", ["127.0.0.1:7400", "a:7400,b:7400/", "a:7400,b", "[::1]:7400", "hedgerow:/a"]
)
def test_an_address_without_its_scheme_makes_no_folder(target, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(hedgerow.InvalidInput, match="hedgerow://"):
        hedgerow.connect(target)
    assert not list(tmp_path.iterdir())


def test_a_folder_may_have_such_a_name(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    hedgerow.connect("./run:1").create_branch("mine")
    assert "mine" in hedgerow.connect("run:1").branches()


@pytest.fixture
def hanging_up():
    """The URL of a server that closes each connection unanswered, as one with TLS does, and the bytes that it got."""
    received = []

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            received.append(self.request.recv(1 << 16))

    with socketserver.TCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"hedgerow://127.0.0.1:{server.server_address[1]}", received
        server.shutdown()


def test_a_server_that_hangs_up_on_plain_text_brings_a_hint_of_the_ca(hanging_up, monkeypatch):
    monkeypatch.setattr(nodes, "SILENCE_SECONDS", 60)
    url, received = hanging_up
    with pytest.raises(hedgerow.Unavailable, match="HEDGEROW_CA"):
        remote.Remote(url.removeprefix("hedgerow://"), "secret\r\n", None).send(
            GetRef("main"), None, time.monotonic() + 60
        )
    assert b"Bearer secret\r\nContent" in received[0]


def test_a_token_of_two_lines_is_refused(hanging_up):
    with pytest.raises(hedgerow.Unauthorized, match="one line"):
        hedgerow.connect(hanging_up[0], token="a\r\nb").branches()


@pytest.mark.parametrize("flaw", ["authority", "host name"])
def test_a_node_that_is_not_trusted_never_gets_the_token(tmp_path, flaw):
    ours, theirs = (secrets.create(tmp_path / name, []) for name in ("ours", "theirs"))
    context, received = (theirs if flaw == "authority" else ours).server_context(), []

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with suppress(OSError), context.wrap_socket(self.request, server_side=True) as connection:
                received.append(connection.recv(1 << 16))

    host = "127.0.0.1" if flaw == "authority" else "127.0.0.2"
    with socketserver.TCPServer((host, 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        store = hedgerow.connect(
            f"hedgerow://{host}:{server.server_address[1]}", "secret", ca_file=ours.ca_path
        )
        try:
            with pytest.raises(hedgerow.Unauthorized, match="is not trusted"):
                store.branches()
        finally:
            server.shutdown()
    assert not any(received)


@pytest.mark.parametrize("is_one_sound", [False, True])
def test_bad_certificates_refuse_a_call_only_if_no_node_is_left(tmp_path, monkeypatch, is_one_sound):
    ours, theirs = (secrets.create(tmp_path / name, []) for name in ("ours", "theirs"))
    shown, body = [theirs, theirs, ours if is_one_sound else theirs], wire.encode(None, None)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            context = shown.pop(0).server_context()
            with suppress(OSError), context.wrap_socket(self.request, server_side=True) as connection:
                connection.recv(1 << 16)
                connection.sendall(
                    b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%b"
                    % (len(body), body)
                )
                while connection.recv(1 << 16):
                    pass

    monkeypatch.setattr(nodes, "SILENCE_SECONDS", 60)
    monkeypatch.setattr(nodes, "QUIET_SECONDS", 60)
    monkeypatch.setattr(nodes, "_CHECK_SECONDS", 600)
    with ExitStack() as stack:
        servers = [stack.enter_context(socketserver.TCPServer(("127.0.0.1", 0), Handler)) for _ in shown]
        for server in servers:
            threading.Thread(target=server.serve_forever).start()
            stack.callback(server.shutdown)
        hosts = ",".join(f"127.0.0.1:{each.server_address[1]}" for each in servers)
        with nullcontext() if is_one_sound else pytest.raises(hedgerow.Unauthorized, match="is not trusted"):
            assert (
                hedgerow.connect(f"hedgerow://{hosts}", "secret", ca_file=ours.ca_path).result("op") is None
            )
    assert not shown


@pytest.mark.parametrize("number", [errno.EROFS, errno.ENAMETOOLONG, errno.ELOOP, errno.ENOENT])
def test_a_folder_that_cannot_be_made_is_refused_without_a_retry(tmp_path, monkeypatch, number):
    def mkdir(path, *_, **__):
        raise OSError(number, os.strerror(number), path)

    monkeypatch.setattr(os, "mkdir", mkdir)
    with pytest.raises(hedgerow.InvalidInput, match=f"cannot hold a store: {os.strerror(number)}"):
        hedgerow.connect(tmp_path / "store", timeout=1)
