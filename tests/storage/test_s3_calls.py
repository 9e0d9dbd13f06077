"""What the S3 client sends, and to whom, as seen by servers on loopback."""

import asyncio
import contextlib
import os
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from hedgerow.errors import Unavailable
from hedgerow.storage import reachability
from hedgerow.storage.objects import Absent, Damaged, Lost, Span, object_name

s3 = pytest.importorskip("hedgerow.storage.s3")

SHIPPED_HEDGE_SECONDS = s3.HEDGE_SECONDS
DATA = b"some bytes"
NAME = object_name(1, DATA)


class Handler(BaseHTTPRequestHandler):
    def do_PUT(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.heard.append((self.path, self.headers))
        time.sleep(self.server.delay)
        with contextlib.suppress(OSError):
            self.wfile.write(
                b'HTTP/1.1 200 OK\r\nETag: "1"\r\nContent-Length: 0\r\nConnection: close\r\n\r\n'
            )

    do_GET = do_PUT


@contextlib.contextmanager
def listening():
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.heard, server.delay, server.url = [], 0, f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture
def bucket():
    with listening() as server:
        yield server


@pytest.fixture
def other():
    with listening() as server:
        yield server


@pytest.fixture
def connect(tmp_path, bucket, monkeypatch):
    monkeypatch.setattr(s3, "HEDGE_SECONDS", 600)  # Most tests count the requests.
    (keys := tmp_path / "s3.toml").write_text('access_key_id = "ours"\nsecret_access_key = "hush"')
    return lambda **more: s3.S3Objects(bucket.url, "samples", "lab", "here", keys, **more)


@pytest.mark.parametrize(
    "variables",
    [
        {"http_proxy": "OTHER"},
        {"HTTP_PROXY": "OTHER"},
        {"ALL_PROXY": "OTHER"},
        {"AWS_PROXY_URL": "OTHER"},
        {"AWS_ENDPOINT_URL": "OTHER", "AWS_ENDPOINT_URL_S3": "OTHER"},
        {"AWS_SKIP_SIGNATURE": "true"},
        {"AWS_UNSIGNED_PAYLOAD": "true"},
        {"AWS_VIRTUAL_HOSTED_STYLE_REQUEST": "true"},
        {"AWS_SERVER_SIDE_ENCRYPTION": "aws:kms", "AWS_REQUEST_PAYER": "true"},
        {"AWS_ACCESS_KEY_ID": "theirs", "AWS_SECRET_ACCESS_KEY": "x", "AWS_SESSION_TOKEN": "y"},
    ],
    ids=",".join,
)
def test_the_environment_changes_nothing(connect, bucket, other, monkeypatch, variables):
    for name in "no_proxy", "NO_PROXY":
        monkeypatch.delenv(name, raising=False)
    for name, value in variables.items():
        monkeypatch.setenv(name, value.replace("OTHER", other.url))
    asyncio.run(connect().put(NAME, DATA))
    [(path, headers)] = bucket.heard
    assert path == f"/samples/lab/00000001/{NAME}"
    assert "Credential=ours/" in headers["Authorization"]
    assert len(headers["x-amz-content-sha256"]) == 64
    assert {name for name in headers if name.startswith("x-amz")} == {"x-amz-date", "x-amz-content-sha256"}
    assert not other.heard
    assert variables.keys() <= os.environ.keys()


def test_a_proxy_that_the_cluster_file_names_is_used(connect, bucket, other):
    asyncio.run(connect(proxy=other.url).put(NAME, DATA))
    assert [path for path, _ in other.heard] == [f"{bucket.url}/samples/lab/00000001/{NAME}"]
    assert not bucket.heard


def test_the_listing_for_foreign_keys_takes_that_proxy_and_no_other(connect, bucket, other, monkeypatch):
    for name in "no_proxy", "NO_PROXY":
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("http_proxy", other.url)
    for proxy, heard in (None, 0), (other.url, 1):
        with pytest.raises(OSError, match="a listing failed"):  # An empty answer is no empty list.
            asyncio.run(connect(proxy=proxy)._raw.entries())
        assert (len(bucket.heard), len(other.heard)) == (1, heard)


def test_an_upload_outlasts_the_silence_that_ends_a_read(connect, bucket, monkeypatch):
    monkeypatch.setattr(s3, "SILENT_SECONDS", 0.1)
    monkeypatch.setattr(s3, "RETRY_SECONDS", 0)
    objects, bucket.delay = connect(), 1
    asyncio.run(objects.put(NAME, DATA))
    assert len(bucket.heard) == 1
    with pytest.raises(Unavailable, match=r"timed out|error sending"):
        asyncio.run(objects.get(NAME))


def test_a_larger_upload_has_longer(connect, bucket, monkeypatch):
    monkeypatch.setattr(s3, "UPLOAD_SECONDS", {len(DATA): 0.1, float("inf"): 60})
    monkeypatch.setattr(s3, "RETRY_SECONDS", 0)
    objects, bucket.delay = connect(), 1
    asyncio.run(objects.put(object_name(1, DATA * 2), DATA * 2))
    with pytest.raises(Unavailable):
        asyncio.run(objects.put(NAME, DATA))


def test_an_upload_fails_once_small_reads_get_no_answer_either(connect, bucket, monkeypatch):
    monkeypatch.setattr(reachability, "TICK_SECONDS", 0.01)
    answering = threading.Event()
    monkeypatch.setattr(Handler, "do_PUT", lambda _: answering.wait())
    monkeypatch.setattr(Handler, "do_GET", lambda _: answering.wait())
    try:
        with pytest.raises(Unavailable, match="does not answer"):
            asyncio.run(asyncio.wait_for(connect().put(NAME, DATA), 60))
    finally:
        answering.set()


def test_a_link_that_carries_only_small_requests_passes_for_no_bucket(connect, bucket, monkeypatch):
    def put(handler, small=Handler.do_PUT):
        answering.wait() if int(handler.headers["Content-Length"]) > 1400 else small(handler)

    monkeypatch.setattr(reachability, "TICK_SECONDS", 0.05)
    monkeypatch.setattr(Handler, "do_PUT", put)
    monkeypatch.setattr(s3.S3Objects, "_delete", lambda *_: asyncio.sleep(0))
    answering = threading.Event()
    try:
        with pytest.raises(Unavailable, match="does not answer"):
            asyncio.run(asyncio.wait_for(connect().put(NAME, bytes(50_000)), 60))
        with pytest.raises((TimeoutError, Unavailable)):
            asyncio.run(asyncio.wait_for(connect().try_write("trial"), 0.5))
    finally:
        answering.set()


def test_a_call_goes_on_for_as_long_as_small_reads_are_answered_and_none_is_sent_when_idle(monkeypatch):
    monkeypatch.setattr(reachability, "TICK_SECONDS", 0)
    asked, is_cut = [], False

    async def ask():
        async with check.over_call():
            asked.append(1)
            if is_cut:
                raise Unavailable("it refuses connections")

    async def call(probes):
        wanted = len(asked) + probes
        async with check.over_call():
            while len(asked) < wanted:
                await asyncio.sleep(0)

    async def main():
        nonlocal is_cut
        await call(100)
        is_cut = True
        with pytest.raises(Unavailable, match="the bucket does not answer"):
            await call(100)
        is_cut = False
        await call(100)
        await asyncio.sleep(0.01)
        before = len(asked)
        await asyncio.sleep(0.01)
        assert len(asked) == before

    check = reachability.Reachability("the bucket", ask)
    asyncio.run(main())


def answer(handler, status=200, body=DATA, sent=None):
    head = f'HTTP/1.1 {status} X\r\nETag: "1"\r\nContent-Length: {len(body)}\r\nConnection: close\r\n'
    if "Range" in handler.headers and status == 200:
        head = head.replace("200", "206", 1) + f"Content-Range: bytes 0-{len(body) - 1}/{len(body)}\r\n"
    with contextlib.suppress(OSError):
        handler.wfile.write(head.encode() + b"\r\n" + body[:sent])


@pytest.fixture
def script(connect, monkeypatch):
    """What the bucket does with each request in turn. The last step repeats, and one that returns True hangs."""
    steps, ended = [], threading.Event()

    def serve(handler):
        handler.rfile.read(int(handler.headers.get("Content-Length", 0)))
        if (steps.pop(0) if steps[1:] else steps[0])(handler):
            ended.wait()

    for method in "do_PUT", "do_GET", "do_HEAD":
        monkeypatch.setattr(Handler, method, serve, raising=False)
    monkeypatch.setattr(s3, "HEDGE_SECONDS", 0.05)
    monkeypatch.setattr(s3, "SILENT_SECONDS", 600)
    monkeypatch.setattr(reachability, "TICK_SECONDS", 600)
    yield steps
    ended.set()


def run(call):
    return asyncio.run(asyncio.wait_for(call, 20))


each_call = pytest.mark.parametrize(
    ("call", "result"),
    [
        (lambda objects: objects.put(NAME, DATA), None),
        (lambda objects: objects.get(NAME), DATA),
        (lambda objects: objects.get(NAME, Span(0, len(DATA), bool)), DATA),
        (lambda objects: objects.put_mark("mark"), None),
        (lambda objects: objects.has_mark("mark"), True),
    ],
    ids=["put", "get", "span", "put_mark", "has_mark"],
)


@each_call
def test_requests_that_get_no_answer_do_not_hold_up_their_call(connect, script, call, result):
    script += [lambda _: True, lambda _: True, answer]
    assert run(call(connect())) == result


def test_an_upload_outlasts_a_fault_that_swallows_its_first_three_tries(connect, script):
    script += [*[lambda _: True] * 3, answer]
    run(connect().put(NAME, DATA))


class SteppedLoop(asyncio.SelectorEventLoop):
    """Its time passes only when a test says so, however busy the machine is."""

    now = 0.0

    def time(self):
        return self.now


def run_stepped(story, monkeypatch):
    with asyncio.Runner(loop_factory=SteppedLoop) as runner:
        monkeypatch.setattr(s3, "HEDGE_SECONDS", SHIPPED_HEDGE_SECONDS)
        monkeypatch.setattr(s3, "monotonic", runner.get_loop().time)
        return runner.run(story(runner.get_loop()))


async def let_pass(loop, seconds):
    for _ in range(round(seconds * 8)):
        loop.now += 1 / 8
        for _ in range(10):
            await asyncio.sleep(0)


@each_call
def test_a_timely_call_is_sent_once(connect, script, monkeypatch, call, result):
    heard, arrived, is_time = [], threading.Event(), threading.Event()
    script.append(lambda handler: heard.append(1) or arrived.set() or (is_time.wait(20) and answer(handler)))

    async def story(loop):
        calling = asyncio.ensure_future(call(connect()))
        assert await asyncio.to_thread(arrived.wait, 20)
        await let_pass(loop, 0.75)
        await asyncio.to_thread(time.sleep, 0.1)  # For a second request to arrive.
        is_time.set()
        return await calling

    assert (run_stepped(story, monkeypatch), heard) == (result, [1])


@pytest.mark.parametrize("is_refused", [False, True])
def test_the_pauses_between_tries_grow(connect, script, monkeypatch, is_refused):
    async def story(loop):
        times = []

        async def call():
            times.append(int(loop.now))
            if is_refused and times[1:]:
                raise ConnectionRefusedError
            await asyncio.Event().wait()

        calling = asyncio.ensure_future(connect()._hedged(call))
        await let_pass(loop, 120)
        assert calling.cancel()
        return times

    assert run_stepped(story, monkeypatch) == [0, 1, 4, 16, 64]


def test_first_tries_that_hang_do_not_lengthen_the_wait_for_the_second(connect, script, monkeypatch):
    async def story(loop):
        objects = connect()
        for _ in range(40):
            tries = [asyncio.Event().wait, lambda: asyncio.sleep(0)]
            calling = asyncio.ensure_future(objects._hedged(lambda tries=tries: tries.pop(0)()))
            await let_pass(loop, 2)
            assert calling.done()

    run_stepped(story, monkeypatch)


def test_an_answer_that_stops_half_way_does_not_hold_up_its_call(connect, script):
    script += [lambda handler: answer(handler, sent=3) or True, answer]
    assert run(connect().get(NAME)) == DATA


def test_a_second_try_can_tell_that_an_object_is_absent(connect, script):
    script += [lambda _: True, lambda handler: answer(handler, 404, b"<Code>NoSuchKey</Code>")]
    with pytest.raises(Absent):
        run(connect().get(NAME))


def test_further_tries_that_are_refused_do_not_fail_a_slow_upload(connect, script, monkeypatch):
    refused = threading.Semaphore(0)

    def slow(handler):
        refused.acquire(), refused.acquire(), answer(handler)

    script += [slow, lambda handler: answer(handler, 403) or refused.release()]
    run(connect().put(NAME, DATA))


@pytest.mark.parametrize("is_the_object", [True, False], ids=["one object", "every object"])
def test_reads_that_break_off_show_damage_only_if_other_objects_are_sent(connect, script, is_the_object):
    other = object_name(1, b"another")

    def serve(handler):
        if "list-type" in handler.path:
            item = f"<Key>lab/00000001/{other}</Key><Size>7</Size><LastModified>2020-01-01T00:00:00Z</LastModified>"
            answer(handler, body=f"<ListBucketResult><Contents>{item}</Contents></ListBucketResult>".encode())
        elif other in handler.path:
            answer(handler, body=b"a", sent=None if is_the_object else 0)
        else:
            answer(handler, sent=0)

    script.append(serve)
    with pytest.raises(Unavailable, match=NAME) as raised:
        run(connect().get(NAME))
    assert isinstance(raised.value, Damaged) == isinstance(raised.value, Lost) == is_the_object


@pytest.mark.parametrize("status", [400, 403, 404, 405, 501])
def test_a_server_without_bulk_deletes_gets_them_one_by_one(connect, monkeypatch, status):
    names, bulk, deleted = [object_name(1, bytes([number])) for number in range(3)], [], []

    def refuse(handler):
        bulk.append(handler.rfile.read(int(handler.headers["Content-Length"])))
        answer(handler, status, b"<Error><Code>NotImplemented</Code></Error>")

    monkeypatch.setattr(Handler, "do_POST", refuse, raising=False)
    monkeypatch.setattr(
        Handler, "do_DELETE", lambda it: deleted.append(it.path) or answer(it, 204, b""), raising=False
    )

    run(connect().delete(names))

    assert len(bulk) == 1 and sorted(path.rpartition("/")[2] for path in deleted) == sorted(names)


def test_a_server_that_deletes_nothing_fails_the_call(connect, monkeypatch):
    for method in "do_POST", "do_DELETE":
        monkeypatch.setattr(Handler, method, lambda it: answer(it, 403, b""), raising=False)

    with pytest.raises(Unavailable, match="403"):
        run(connect().delete([NAME]))
