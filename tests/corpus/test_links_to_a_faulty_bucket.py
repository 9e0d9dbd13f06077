"""What a server, or a proxy before it, leaves out of an answer is never taken for the end."""

import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

from hedgerow.client.links.sources import Bucket, Retries


class Answering(BaseHTTPRequestHandler):
    def do_GET(self):
        self.server.asked.append(self.path)
        status, headers, body = self.server.answer
        self.send_response(status)
        for each in headers.items():
            self.send_header(*each)
        self.end_headers()
        self.wfile.write(body)


@pytest.fixture
def server(monkeypatch):
    with HTTPServer(("127.0.0.1", 0), Answering) as made:
        made.asked, made.url = [], f"http://127.0.0.1:{made.server_port}"
        settings = {"ENDPOINT_URL_S3": made.url, "ACCESS_KEY_ID": "id", "SECRET_ACCESS_KEY": "key"}
        for name, value in settings.items():
            monkeypatch.setenv(f"AWS_{name}", value)
        threading.Thread(target=made.serve_forever, args=[0.01]).start()
        yield made
        made.shutdown()


def listing(more):
    entry = "<Contents><Key>a+%41</Key><Size>1</Size></Contents>"
    return 200, {}, f"<ListBucketResult>{entry}{more}</ListBucketResult>".encode()


@pytest.mark.parametrize(("range", "body"), [("2-5/9", b"23"), ("2-3/9", b"23"), ("0-3/9", b"0123")])
def test_another_part_than_was_asked_for_is_refused(server, range, body):
    server.answer = 206, {"Content-Range": f"bytes {range}"}, body
    with pytest.raises(OSError, match="other bytes than were asked for"):
        Bucket("b", Retries(0)).read("k", 2, 4)


def test_a_read_is_short_where_the_object_ends(server):
    for server.answer in (206, {"Content-Range": "bytes 2-3/4"}, b"23"), (200, {}, b"0123"):
        assert Bucket("b", Retries(0)).read("k", 2, 4) == b"23"


def test_a_listing_that_cannot_go_on_is_refused(server):
    server.answer = listing("<IsTruncated>true</IsTruncated>")
    with pytest.raises(OSError, match="only some"):
        list(Bucket("b", Retries(0)).listing(""))


@pytest.mark.parametrize(("said", "key"), [("", "a+%41"), ("<EncodingType>url</EncodingType>", "a A")])
def test_keys_are_decoded_only_if_the_server_encoded_them(server, said, key):
    server.answer = listing(said)
    assert list(Bucket("b", Retries(0)).listing("")) == [(key, 1, "")]


def test_a_redirect_is_not_followed(server):
    server.answer = 307, {"Location": f"{server.url}/other/k"}, b""
    with pytest.raises(OSError, match="307"):
        Bucket("b", Retries(0)).read("k", 0, 1)
    assert server.asked == ["/b/k"]


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("SESSION_TOKEN", "hush\nhush"),
        ("ACCESS_KEY_ID", "\u201chush\u201d"),
        ("REGION", "hush\r"),
        ("ENDPOINT_URL_S3", "http://[hush"),
    ],
)
def test_a_mangled_setting_is_refused_and_not_shown(server, monkeypatch, name, value):
    monkeypatch.setenv(f"AWS_{name}", value)
    with pytest.raises(OSError, match="AWS_") as caught:
        Bucket("b", Retries(0)).read("k", 0, 1)
    assert "hush" not in str(caught.value) and not server.asked
