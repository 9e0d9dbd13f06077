"""Keys that others put under the prefix, and that obstore cannot parse, do not stop a listing."""

import asyncio
from http.server import BaseHTTPRequestHandler, HTTPServer
from threading import Thread
from urllib.parse import parse_qsl, urlsplit

import pytest

from hedgerow.storage.objects import object_name

s3 = pytest.importorskip("hedgerow.storage.s3")

NAMES = {epoch: sorted(object_name(epoch, bytes([n])) for n in range(5)) for epoch in (1, 2, 0xAB)}
MARK = "0123456789abcdef.0123456789abcdef.1.0123456789abcdef"
OWN = [f"p/marks/{MARK}", *(f"p/{name[:8]}/{name}" for names in NAMES.values() for name in names)]


class Listings(BaseHTTPRequestHandler):
    """ListObjectsV2, in one page."""

    def do_GET(self):
        query = dict(parse_qsl(urlsplit(self.path).query))
        prefix, entries = query["prefix"], {}
        for key in sorted(self.server.keys):
            if key.startswith(prefix) and key > query.get("start-after", ""):
                folder, slash, _ = key.removeprefix(prefix).partition("/")
                if slash and "delimiter" in query:
                    entries[folder] = f"<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>"
                else:
                    time = "<LastModified>2020-01-01T00:00:00Z</LastModified>"
                    entries[key] = f"<Contents><Key>{key}</Key><Size>0</Size>{time}</Contents>"
        body = f"<ListBucketResult>{''.join(sorted(entries.values()))}</ListBucketResult>".encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


@pytest.mark.parametrize(
    "foreign",
    [
        ["p//README"],
        ["p//README", "p/0.txt", "p/README", "p/notes/a"],
        ["p/./README", "p/../README"],
        ["p/notes//README"],
        ["p/00000002//README"],
        ["p/marks//README"],
        ["p/00000002/old//README", "p/00000002/old/../README", "p/marks/old//README"],
        ["p/00000002/old//README"],
        ["p/00000002/old//README", "p/00000002//README"],
        ["p//README", "p/00000002/old//README", "p/00000002/../README"],
        ["p/marks/old//README", "p/marks/./README"],
    ],
    ids=" ".join,
)
def test_all_of_the_store_is_listed(foreign, tmp_path):
    (keys := tmp_path / "s3.toml").write_text('access_key_id = "a"\nsecret_access_key = "b"')

    async def run(objects):
        assert {epoch: await objects.names(epoch) for epoch in await objects.epochs()} == NAMES
        assert await objects.marks() == [MARK]

    with HTTPServer(("127.0.0.1", 0), Listings) as server:
        server.keys = OWN + foreign
        Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            asyncio.run(run(s3.S3Objects(f"http://127.0.0.1:{server.server_port}", "b", "p", "r", keys)))
        finally:
            server.shutdown()
