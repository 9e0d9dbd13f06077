"""A failure never looks like an end, nor like a refusal that is final."""

import http.client
import json
import math
import os
import pickle
import socketserver
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pyarrow as pa
import pytest
from click.testing import CliRunner

import hedgerow
from hedgerow import HedgerowError, InvalidInput, OpIdReused, Unauthorized, Unavailable, WrongStore, cli
from hedgerow.client import session, transport
from hedgerow.client.http.connection import Connection
from hedgerow.client.http.remote import Remote
from hedgerow.client.reading import streams
from hedgerow.client.reading.streams import Source
from hedgerow.errors import Barred, Unreached
from hedgerow.folder.embedded import Embedded
from hedgerow.service.audio import ImportKeyed, PutPart
from hedgerow.service.messages import BarTries, ImportRows, Operation, Protect


@pytest.fixture
def own(tmp_path):
    store = hedgerow.connect(tmp_path, timeout=30)
    store.create_branch("empty")
    store.create_branch("main", "empty").import_rows({"id": list(map(str, range(100))), "x": range(100)})
    return store


def failing(monkeypatch, *errors, kinds=object):
    """The next tries of requests of these kinds end so."""
    left, send = list(errors), Embedded.send

    def sending(transport, request, *rest):
        if left and isinstance(request, kinds):
            raise left.pop(0)
        return send(transport, request, *rest)

    monkeypatch.setattr(Embedded, "send", sending)


def loader(store, kind, **options):
    pytest.importorskip("torch")
    from hedgerow import torch

    return iter(getattr(torch, kind)(store.snapshot("main"), ["id"], **options))


STREAMS = {
    "scan": lambda store: store.snapshot("main").scan(),
    "filtered": lambda store: store.snapshot("main").scan(where="x > 3"),
    "missing": lambda store: store.snapshot("main").missing("p", "k"),
    "diff": lambda store: store.diff("empty", "main"),
    "log": lambda store: store.log("main"),
    "reader": lambda store: store.snapshot("main").to_dataset().scanner().to_reader(),
    "batches": lambda store: store.snapshot("main").to_dataset().to_batches(),
    "iterable": partial(loader, kind="IterableDataset"),
    "loader": partial(loader, kind="Batches", batch_size=10),
}


@pytest.mark.parametrize("error", [HedgerowError("lost"), KeyboardInterrupt()], ids=repr)
@pytest.mark.parametrize("kind", STREAMS)
def test_a_stream_that_has_raised_raises_again(own, monkeypatch, kind, error):
    stream = STREAMS[kind](own)
    with monkeypatch.context() as patched, pytest.raises(type(error)):
        failing(patched, *[error] * 100)
        list(stream)
    for _ in range(2):
        with pytest.raises(HedgerowError, match="start a new one"):
            list(stream)


def test_a_scan_that_comes_short_says_so(own, monkeypatch):
    between = Source.between
    monkeypatch.setattr(Source, "between", lambda *given: (batch[1:] for batch in between(*given)))
    with pytest.raises(HedgerowError, match="99 rows of a stream that has 100"):
        own.snapshot("main").scan().read_all()


@pytest.mark.parametrize("use", ["to_polars", "scan"])
def test_no_reader_takes_a_short_answer_for_the_rows_that_it_asked_for(own, monkeypatch, use):
    restored = streams._restored
    monkeypatch.setattr(streams, "_restored", lambda *answer: restored(*answer)[1:])
    snapshot = own.snapshot("main")
    with pytest.raises(Exception, match="99 rows of a stream that has 100"):
        if use == "scan":
            snapshot.scan().read_next_batch()
        else:
            pytest.importorskip("polars")
            snapshot.to_polars().collect()


@pytest.mark.parametrize("refusal", [InvalidInput, WrongStore, Unauthorized, HedgerowError])
def test_a_refusal_is_not_final_while_a_try_may_still_land(own, monkeypatch, refusal):
    main = own.branch("main")
    failing(monkeypatch, Unavailable("silent"), refusal("no"), refusal("no barring either"))
    with pytest.raises(Unavailable) as raised:
        main.attach("p", {"id": ["1"], "k": [1]}, op_id="op")
    assert raised.value.op_id == "op"
    failing(monkeypatch, Unreached("closed"), refusal("no"))
    with pytest.raises(HedgerowError) as raised:
        main.attach("p", {"id": ["1"], "k": [1]})
    assert raised.type is refusal


def test_that_holds_for_a_resubmission_too(own, monkeypatch):
    failing(monkeypatch, Unavailable("silent"), *[Unauthorized("revoked")] * 4)
    for _ in range(2):
        with pytest.raises(Unavailable, match="revoked") as raised:
            own.create_branch("new", op_id="op")
        assert raised.value.op_id == "op"
    assert own.create_branch("new", op_id="op").name == "new"


@pytest.mark.parametrize("refusal", [Unauthorized, WrongStore])
def test_that_holds_for_a_process_that_knows_of_no_earlier_try(own, monkeypatch, refusal):
    failing(monkeypatch, *[refusal("revoked")] * 2)
    with pytest.raises(refusal, match="may still land") as raised:
        own.create_branch("new", op_id="op")
    sent = pickle.loads(pickle.dumps(raised.value))
    assert isinstance(sent, Unavailable) and isinstance(sent, refusal) and sent.op_id == "op"


def test_that_holds_for_a_drawn_op_id_that_is_given_back(own, monkeypatch):
    failing(monkeypatch, Unavailable("silent"), *[Unauthorized("revoked")] * 4)
    with pytest.raises(Unavailable) as first:
        own.create_branch("new")
    with pytest.raises(Unavailable) as second:
        own.create_branch("new", op_id=first.value.op_id)
    assert second.value.op_id == first.value.op_id


def test_a_command_with_a_refused_token_names_the_op_id_and_does_not_ask_for_a_rerun(own, monkeypatch):
    failing(monkeypatch, *[Unauthorized("revoked")] * 2, kinds=Operation | BarTries)
    arguments = ["merge", "main", "--into", "empty", "--op-id", "op", "--json", "--store", own.session.target]
    done = CliRunner().invoke(cli.main, arguments)
    shown = json.loads(done.output)
    assert (done.exit_code, shown["error"], shown["op_id"]) == (1, "Unauthorized", "op")


OPERATIONS = {
    "import": lambda store: store.branch("main").import_rows({"id": ["new"]}, op_id="op"),
    "upload": lambda store: store.branch("main").import_rows(
        {"id": ["long"], "payload": [bytes(range(256)) * 20_000]}, op_id="op"
    ),
    "delete": lambda store: store.delete_branch("main", force=True, op_id="op"),
}


@pytest.mark.parametrize("kind", OPERATIONS)
def test_a_try_that_arrives_after_a_final_refusal_never_lands(own, monkeypatch, kind):
    delayed, send = [], Embedded.send

    def delaying(transport, request, *rest):
        if isinstance(request, Operation):
            delayed.append(partial(send, transport, request, *rest))
            raise Unavailable("silent")
        return send(transport, request, *rest)

    with monkeypatch.context() as patched, pytest.raises(Unavailable):
        patched.setattr(Embedded, "send", delaying)
        OPERATIONS[kind](hedgerow.connect(own.session.target, timeout=0))
    own.protect("main")
    with pytest.raises(Unauthorized) as raised:
        OPERATIONS[kind](own)
    assert raised.type is Unauthorized
    own.unprotect("main")
    with pytest.raises(Barred):
        delayed[0]()
    assert own.result("op") is None
    assert OPERATIONS[kind](own) == own.result("op") == OPERATIONS[kind](own)


@pytest.mark.parametrize("op_id", ["op", None])
def test_a_refusal_after_the_same_calls_lost_try_is_final_once_that_is_barred(own, monkeypatch, op_id):
    made = own.create_branch("job", "main").import_rows({"id": ["new"]})
    delayed, send = [], Embedded.send

    def delaying_once(transport, request, *rest):
        if not delayed:
            delayed.append(partial(send, transport, request, *rest))
            raise Unavailable("silent")
        return send(transport, request, *rest)

    monkeypatch.setattr(Embedded, "send", delaying_once)
    with pytest.raises(InvalidInput, match="whole commit"):
        own.revert(made.id, "main", op_id=op_id)
    own.merge("job", "main")
    with pytest.raises(Barred):
        delayed[0]()
    assert own.snapshot("main").count() == 101


@pytest.mark.parametrize("refusal", [InvalidInput, WrongStore, Unauthorized, HedgerowError])
def test_a_call_whose_lost_try_landed_is_never_reported_as_refused(own, monkeypatch, refusal):
    landed, send = [], Embedded.send

    def losing_then_refusing(transport, request, *rest):
        if not isinstance(request, Operation):
            return send(transport, request, *rest)
        if landed:
            raise refusal("no")
        landed.append(send(transport, request, *rest))
        raise Unavailable("silent")

    monkeypatch.setattr(Embedded, "send", losing_then_refusing)
    with pytest.raises(Unavailable) as raised:
        own.create_branch("new")
    assert own.result(raised.value.op_id).name == "new"


@pytest.mark.parametrize(("losses", "error"), [(3, InvalidInput), (100, Unavailable)])
def test_so_it_is_if_resubmissions_lose_tries_too_but_not_for_ever(own, monkeypatch, losses, error):
    tries = [Unavailable("silent"), InvalidInput("no")] * losses
    failing(monkeypatch, *tries, InvalidInput("no"), kinds=Operation)
    with pytest.raises(error, match="no"):
        OPERATIONS["import"](own)
    assert own.result("op") is None


def test_a_refusal_of_a_try_that_has_landed_meanwhile_gives_way_to_its_answer(own, monkeypatch):
    first = OPERATIONS["import"](own)
    failing(monkeypatch, InvalidInput("the types clash"), kinds=Operation)
    assert OPERATIONS["import"](own) == first


def test_a_refusal_of_an_op_id_that_was_just_drawn_costs_no_other_call(own, monkeypatch):
    main = own.protect("main")
    failing(monkeypatch, AssertionError("barred"), kinds=BarTries)
    with pytest.raises(Unauthorized):
        main.import_rows({"id": ["new"]})


def test_that_holds_from_one_call_of_an_upload_to_the_next(own, monkeypatch):
    monkeypatch.setattr("hedgerow.client.uploads.lent", {})  # The engine does not see it, and asks for parts.
    failing(monkeypatch, Unavailable("silent"), kinds=ImportKeyed)
    failing(monkeypatch, Unauthorized("revoked"), kinds=PutPart)
    failing(monkeypatch, Unauthorized("revoked"), kinds=BarTries)
    with pytest.raises(Unavailable) as raised:
        own.branch("main").import_rows({"id": ["long"], "payload": [os.urandom(5 << 20)]}, op_id="op")
    assert raised.value.op_id == "op"


def test_an_op_id_that_another_request_took_is_final(own, monkeypatch):
    own.create_branch("one", op_id="op")
    failing(monkeypatch, Unavailable("silent"))
    with pytest.raises(OpIdReused):
        own.create_branch("two", op_id="op")


@pytest.mark.parametrize(("cuts", "lands"), [(3, True), (100, False)])
def test_the_timeout_counts_from_the_last_movement_but_not_for_ever(own, monkeypatch, cuts, lands):
    left, late, now, send = [cuts], [0], time.monotonic, Embedded.send

    def moving_long(sender, request, data, _):
        if left[0]:
            left[0], late[0] = left[0] - 1, late[0] + 100
            raise transport.Cut("reset", now() + late[0])
        return send(sender, request, data, now() + 30)

    clock = type("Clock", (), {"monotonic": lambda: now() + late[0], "sleep": lambda _: None})
    monkeypatch.setattr(session, "time", clock)
    monkeypatch.setattr(Embedded, "send", moving_long)
    if lands:
        assert own.create_branch("late").name == "late"
    else:
        with pytest.raises(Unavailable, match="reset"):
            own.create_branch("late")


@pytest.mark.parametrize("is_cut", [False, True])
def test_a_try_that_runs_out_of_time_after_its_upload_is_not_cut(monkeypatch, is_cut):
    """A cut would start the timeout again."""

    class Node(socketserver.StreamRequestHandler):
        def handle(self):
            self.rfile.readline()
            self.rfile.read(int(http.client.parse_headers(self.rfile)["Content-Length"]))
            self.wfile.write(b"HTTP/1.1 102 Processing\r\n\r\n")
            if not is_cut:
                self.rfile.read()

    def then_late(self, restart=Connection._restart_deadline):
        restart(self)
        self._deadline = math.inf if is_cut else 0

    monkeypatch.setattr(Connection, "_restart_deadline", then_late)
    with socketserver.TCPServer(("127.0.0.1", 0), Node) as server, ThreadPoolExecutor() as pool:
        pool.submit(server.handle_request)
        remote = Remote(f"127.0.0.1:{server.server_address[1]}", "token", None)
        with pytest.raises(Unavailable) as raised:
            remote.send(Protect("main", True, op_id="op"), None, time.monotonic() + 60)
    assert isinstance(raised.value, transport.Cut) == is_cut


OTHER_REQUESTS = {
    "another ref": lambda store: store.branch("empty").import_rows({"name": ["x"]}, op_id="op"),
    "another call": lambda store: store.branch("main").attach("p", {"name": ["x"]}, op_id="op"),
}


@pytest.mark.parametrize("other", OTHER_REQUESTS)
def test_a_refusal_bars_no_other_request_with_its_op_id(own, other):
    with pytest.raises(InvalidInput):
        OTHER_REQUESTS[other](own)
    earlier_try = ImportRows("main", op_id="op"), pa.table({"id": ["new"]})
    assert own.session._transport().send(*earlier_try, math.inf)[0].added == 1


def test_a_call_that_is_barred_again_and_again_ends_and_says_why(own, monkeypatch):
    failing(monkeypatch, *map(Barred, range(1, 100)), AssertionError("it went on"), kinds=Operation)
    with pytest.raises(Unavailable, match="another call with this op id") as raised:
        OPERATIONS["import"](hedgerow.connect(own.session.target, timeout=0))
    assert raised.value.op_id == "op"
