"""The client's HTTP connection, against a server that says what each test tells it to."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from hedgerow.client.http.connection import Connection

ALIVE = b"HTTP/1.1 100 Continue\r\n\r\n"
ANSWER = b"HTTP/1.1 200 OK\r\nContent-Length: 8\r\n\r\nab\r\n\r\ncd"


def post(parts, body=b""):
    """The server sends these parts once the request begins, and then closes without reading the rest."""

    def serve():
        with server.accept()[0] as caller:
            caller.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            caller.recv(1000)
            for part in parts:
                caller.sendall(part)
                time.sleep(0.001)

    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor(1) as pool:
        connection = Connection(server.getsockname(), None, 60)
        pool.submit(serve)
        try:
            status, answer = connection.post("/", "token", body, time.monotonic() + 60)
        finally:
            connection.close()
    return status, bytes(answer), connection.reusable


def test_an_answer_after_signs_of_life_divided_at_any_byte():
    stream = ALIVE * 2 + ANSWER
    for cut in range(len(stream)):
        assert post([stream[:cut], stream[cut:]]) == (200, b"ab\r\n\r\ncd", True)


def test_an_answer_cut_short_is_never_returned():
    for cut in range(len(ANSWER)):
        with pytest.raises(ConnectionError):
            post([ALIVE, ANSWER[:cut]])


def test_a_refusal_before_the_end_of_an_upload():
    refusal = b"HTTP/1.1 403 Forbidden\r\nContent-Length: 2\r\n\r\nno"
    assert post([refusal], bytes(64 << 20)) == (403, b"no", False)


@pytest.mark.parametrize("answer", [b"hello\r\n\r\n", b"HTTP/1.1 200 OK\r\n\r\n", b"x" * 100_000], ids=len)
def test_another_kind_of_server(answer):
    with pytest.raises(ConnectionError, match="not a hedgerow node"):
        post([answer])


def test_a_connection_that_is_sent_on_dials_the_same_node_again():
    def serve():
        for answer in ANSWER.replace(b"OK", b"OK\r\nConnection: close"), ANSWER:
            with server.accept()[0] as caller:
                caller.recv(1000)
                caller.sendall(answer)

    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor(1) as pool:
        connection = Connection(server.getsockname(), None, 60)
        pool.submit(serve)
        for _ in range(2):
            assert connection.is_idle()
            status, answer = connection.post("/", "token", b"", time.monotonic() + 60)
            assert (status, answer, connection.reusable) == (200, b"ab\r\n\r\ncd", True)
        connection.close()
