"""A node refuses each malformed or explosive request as the caller's mistake, and keeps serving."""

import random
import socket
import time

import msgspec
import numpy as np
import pyarrow as pa
import pytest

import hedgerow
from hedgerow.api.outcomes import Failure
from hedgerow.client.http.connection import Connection
from hedgerow.enrich import protocol
from hedgerow.filters import parse
from hedgerow.service import changes, messages, old_requests, questions, wire

ROUNDS = 400
NUMBERS = [0, -1, 1, 2, 2**16, 2**31, 2**47, 2**48, 2**62, 2**63 - 1, 2**63, 2**64 - 1, -(2**63)]
TEXTS = ["", "/", "id", "p/", "p/k", "\0", "0" * 50, "f" * 50, "x" * 5000]


class Node:
    def __init__(self, cluster, branch):
        self.token, self.branch = cluster["token"], branch
        host, port = cluster["nodes"][0]["url"].removeprefix("hedgerow://").split(":")
        self.address = host, int(port)
        self.store = hedgerow.connect(cluster["nodes"][0]["url"], self.token)
        main = self.store.create_branch(branch)
        main.import_rows(pa.table({"id": ["a", "b", "c"], "payload": [b"A", b"B", b"C"]}))
        self.head = main.attach("p", pa.table({"id": ["a"], "k": ["v"]})).id

    def post(self, kind, body):
        """The refusal, if there is one."""
        connection = Connection(self.address, None, 60)
        try:
            status, answer = connection.post(
                wire.PATH + kind.__name__, self.token, body, time.monotonic() + 60
            )
        finally:
            connection.close()
        failure = None if status == 200 else wire.decode(answer, Failure)[0]
        assert status in (200, 400), (failure, bytes(body[:300]))
        return failure

    def write(self):
        return messages.ImportRows(self.branch, op_id=random.randbytes(8).hex())


@pytest.fixture
def node(shared_cluster, n):
    node = Node(shared_cluster, n.main)
    with pytest.raises(hedgerow.NotFound):  # It waits until the nodes are whole, and can tell.
        node.store.snapshot("0" * 50)
    yield node
    assert node.store.snapshot(n.main).get(["b"], ["payload"])["payload"].to_pylist() == [b"B"]


def reads(node):
    """A good request of each kind that names numbers, with its data."""
    head, call = node.head, node.store.session.call
    pieces = call(messages.ListPieces(head, 0, 3))
    first = call(messages.ListCommits([head], 5, False)).commits[-1].id
    scope = call(protocol.GetScope(node.branch, "p", ("k",)))
    job = protocol.Job(node.branch, scope.line, "p", ("k",), b"")
    samples = protocol.Samples.of(np.arange(3) + (pieces[0][0] << 16))
    ids, columns = pa.table({"id": ["a", "c"]}), ["id", "payload", "p/k"]
    timed = (
        node.store.create_branch(node.branch + "-timed").import_rows({"id": ["a", "b"], "d": [1.0, 2.0]}).id
    )
    passes = questions.Passes(head, parse("id not in ['a'] and payload > b'A'").encode())
    return [
        (messages.ListPieces(head, 0, 3, columns), None),
        (messages.Read(head, pieces, columns), None),
        (messages.Get(head, columns), ids),
        (messages.Take(head, columns), pa.table({"position": [2, 0]})),
        (messages.MissingIn(head, "p", "k", pieces), None),
        (messages.CountMissing(head, "p", "k", pieces), None),
        (messages.SampleMissing(head, "p", "k", pieces), None),
        (messages.MissingAmong(head, "p", "k"), ids),
        (old_requests.ListRemoved(head), ids),
        (questions.FindWithdrawn(head), ids),
        (questions.PageRemoved(head), None),
        (questions.PageDetached(head, first), None),
        (questions.TraceRemoved(head), ids),
        (questions.FindRecordings(head), pa.table({"hash": [1, 2]})),
        (questions.SubsetSources(head), None),
        (questions.GetLineage(head, [0]), None),
        (questions.NamePayloads(head), ids),
        (questions.PastRows(head, ["text"]), ids),
        (questions.FindLeftOver(head, [0]), None),
        (named := questions.NameShown(head, "p", "k", True), ids),
        (questions.FindKeptOut(head, "p", "k"), names := node.store.session.fetch(named, ids)),
        (old_requests.NameCells(head, "p", "k", True), ids),
        (old_requests.KeptOut(head, "p", "k"), names),
        (questions.Tally(passes, [0]), None),
        (questions.GetParts(passes, [0]), None),
        (questions.Sift(head, 0, b"\xa0", columns), None),
        (questions.Tally(questions.Spills([(timed, 5)], 2, "0", "d", 60.0, 9, 1), [0]), None),
        (questions.Locate(head), ids),
        (messages.ListCommits([head], 5, True), None),
        (messages.ListWaypoints(head), None),
        (messages.ListRefs("", False), None),
        (messages.Describe(head), None),
        (messages.TryMerge(head, node.branch, "merge"), None),
        (changes.ListParts(first, head, 0), None),
        (changes.Compare(first, head, call(changes.ListParts(first, head, 0))), None),
        (changes.ReviewMerge(head, node.branch, "merge"), None),
        (changes.GetChanged(first, head, None, changes.Merging("a", "b", "source", False)), ids),
        (changes.GetHistory(head, "a"), None),
        (protocol.GetScope(node.branch, "p", ("k",)), None),
        (protocol.FindGaps(job, protocol.Survey(1, head, 0, 3), columns, columns), None),
        (protocol.ReadGaps(job, samples, columns), None),
        (protocol.FindStale(head, "p", ("k",), 0, True), None),
        (protocol.GetStops(job), None),
        (protocol.NoteStop(job, "ValueError"), None),
    ]


def variants(value):
    """The value with one part at a time made absurd."""
    if isinstance(value, dict):
        yield from ({**value, key: odd} for key in value for odd in variants(value[key]))
    elif isinstance(value, list):
        yield from ([], value * 2)
        for at, item in enumerate(value):
            yield from ([*value[:at], odd, *value[at + 1 :]] for odd in variants(item))
    elif isinstance(value, bytes):
        yield from (b"", value[:-1], b"\xff" * 9)
    elif not isinstance(value, bool):
        yield from NUMBERS if isinstance(value, int) else TEXTS


def mutated(rng, body):
    body = bytearray(body)
    at = rng.randrange(len(body))
    match rng.randrange(5):
        case 0:
            del body[at:]
        case 1:
            body[at] ^= 1 << rng.randrange(8)
        case 2:
            body[at] = rng.randrange(256)
        case _:
            width = rng.choice([4, 8])
            at -= at % width
            body[at : at + width] = (rng.choice(NUMBERS) % 256**width).to_bytes(width, "little")
    return bytes(body)


def test_absurd_arguments(node):
    faults = []
    for request, data in reads(node):
        assert node.post(type(request), wire.encode(request, data)) is None
        for odd in variants(msgspec.msgpack.decode(msgspec.msgpack.encode(request))):
            try:
                node.post(type(request), wire.encode(odd, data))
            except AssertionError as error:
                faults.append(f"{type(request).__name__} {odd!r:.300} {error!s:.150}")
    assert not faults, "\n".join(faults)


def test_damaged_reads(node):
    rng, requests = random.Random(1), reads(node)
    for _ in range(ROUNDS):
        request, data = rng.choice(requests)
        node.post(type(request), mutated(rng, wire.encode(request, data)))


COLUMNS = {
    "list": pa.array([["x", None], None, ["yz"]]),
    "struct": pa.array([{"a": 1, "b": [b"x"]}, None, {"a": None, "b": []}]),
    "map": pa.array([[("k", 1.5)], [], None], pa.map_(pa.string(), pa.float64())),
    "dictionary": pa.array(["x", None, "x"]).dictionary_encode(),
    "runs": pa.RunEndEncodedArray.from_arrays([2, 3], ["x", "y"]),
    "view": pa.array(["a value that is not inline", None, "x"], pa.string_view()),
    "list view": pa.array([[1, 2], None, [3]], pa.list_view(pa.int8())),
    "fixed": pa.array([[True, None], None, [False, True]], pa.list_(pa.bool_(), 2)),
}


@pytest.mark.parametrize("kind", COLUMNS)
def test_damaged_writes(node, kind):
    rng, data = random.Random(kind), pa.table({"id": ["x", "y", "z"], "c": COLUMNS[kind]})
    assert node.post(messages.ImportRows, wire.encode(node.write(), data)) is None
    for _ in range(ROUNDS // 2):
        node.post(messages.ImportRows, mutated(rng, wire.encode(node.write(), data)))


def test_anything_may_lie_under_a_null_view(store, n):
    bitmap, views, data = COLUMNS["view"].buffers()
    views = views.to_pybytes()[:16] + b"\0\0\0\x80" * 4 + views.to_pybytes()[32:]
    column = pa.Array.from_buffers(pa.string_view(), 3, [bitmap, pa.py_buffer(views), data])
    store.create_branch(n.main).import_rows(pa.table({"id": ["x", "y", "z"], "c": column}))
    assert store.snapshot(n.main).scan().read_all()["c"].to_pylist() == COLUMNS["view"].to_pylist()


def nothing(count):
    return pa.Array.from_buffers(pa.null(), count, [None])


def explosive(kind):
    """Tables of a few megabytes at most that stand for many gigabytes."""
    rows, megabyte = 1000, pa.array([bytes(1 << 20)])
    zeros = pa.array(np.zeros(rows, np.int32))
    match kind:
        case "dictionaries":
            columns = [pa.DictionaryArray.from_arrays(zeros, megabyte)] * 8
        case "chunks":
            columns = [pa.chunked_array([pa.DictionaryArray.from_arrays(zeros, megabyte)] * 50)]
        case "runs":
            columns = [pa.RunEndEncodedArray.from_arrays([rows], megabyte)] * 8
        case "views":
            columns = [pa.concat_arrays([megabyte.cast(pa.binary_view())])]
            _, view, data = columns[0].buffers()
            views = pa.py_buffer(view.to_pybytes()[:16] * 100_000)
            columns = [pa.Array.from_buffers(pa.binary_view(), 100_000, [None, views, data])]
        case "list views":
            columns = [pa.ListViewArray.from_arrays(zeros, [1] * rows, megabyte)] * 8
        case "lists of nulls":
            columns = [pa.ListArray.from_arrays([0, 2**30], nothing(2**30))] * 100
        case "fixed lists of nulls":
            columns = [pa.FixedSizeListArray.from_arrays(nothing(2**40), 2**30)]
        case "runs in a list":
            runs = pa.RunEndEncodedArray.from_arrays([2**31 - 2**21], [1.5])
            columns = [pa.ListArray.from_arrays([0, len(runs)], runs)]
        case "wide nulls in a dictionary":
            wide = megabyte.cast(pa.binary(1 << 20))
            columns = [pa.DictionaryArray.from_arrays(pa.nulls(100_000, pa.int8()), wide)]
    ids = [str(number) for number in range(len(columns[0]))]
    return pa.table({"id": ids, **{f"c{at}": column for at, column in enumerate(columns)}})


@pytest.mark.parametrize(
    "kind",
    [
        *("dictionaries", "chunks", "runs", "views", "list views", "lists of nulls"),
        *("fixed lists of nulls", "runs in a list", "wide nulls in a dictionary"),
    ],
)
def test_data_that_expands_hugely(store, n, kind):
    with pytest.raises(hedgerow.InvalidInput, match=r"over the limit|larger than"):
        store.create_branch(n.main).import_rows(explosive(kind))


def test_ids_that_expand_hugely(node):
    ids = pa.table({"id": pa.RunEndEncodedArray.from_arrays([2**31 - 1], ["a"])})
    assert "rows" in node.post(messages.Get, wire.encode(messages.Get(node.head, ["id"]), ids)).message


@pytest.mark.parametrize("codec", ["zstd", "lz4"])
@pytest.mark.parametrize("ids", [pa.array(["x"]), pa.array(["x"]).dictionary_encode()])
def test_compressed_data(node, codec, ids):
    head, sink, data = wire.encode(node.write(), None), pa.BufferOutputStream(), pa.table({"id": ids})
    with pa.ipc.new_stream(sink, data.schema, options=pa.ipc.IpcWriteOptions(compression=codec)) as out:
        out.write_table(data)
    messages_sent = list(pa.ipc.MessageReader.open_stream(sink.getvalue()))[:2]
    body = head + bytes(-len(head) % 8) + b"".join(each.serialize() for each in messages_sent)
    assert "uncompressed" in node.post(messages.ImportRows, body).message


def test_a_read_of_gigabytes(node):
    main = node.store.branch(node.branch)
    main.import_rows(pa.table({"id": [str(number) for number in range(10_000)]}))
    head = main.attach(
        "wide", pa.table({"id": ["a"], "k": pa.array([bytes(1 << 20)], pa.binary(1 << 20))})
    ).id
    request = messages.Read(head, node.store.session.call(messages.ListPieces(head, 0, 10_003)), ["wide/k"])
    assert "fewer rows" in node.post(messages.Read, wire.encode(request, None)).message


@pytest.mark.parametrize(
    "rest",
    [
        b"Content-Length: -1\r\n\r\n",
        b"Content-Length: 2147483648\r\n\r\n",
        b"Content-Length: 99999999999999999999999\r\n\r\n",
        b"Content-Length: 1\r\nContent-Length: 2\r\n\r\nab",
        b"Content-Length: 0\r\n\r\n",
        b"Content-Length: 4\r\nContent-Encoding: gzip\r\n\r\n\xff\xff\xff\xff",
        b"Transfer-Encoding: chunked\r\n\r\nffffffffffff\r\n",
        b"X: " + b"x" * 20_000 + b"\r\n\r\n",
        b"\0\xff\r\n\r\n",
    ],
    ids=lambda rest: ascii(rest[:30]),
)
def test_bad_framing(node, rest):
    with socket.create_connection(node.address, 60) as connection:
        head = f"POST /v1/GetRef HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {node.token}\r\n"
        connection.sendall(head.encode() + rest)
        statuses = (line.split()[1] for line in connection.makefile("rb") if line.startswith(b"HTTP/"))
        assert next(status for status in statuses if status != b"100") == b"400"
