"""Every request against every kind of token. A request that has no entry here fails the first test."""

import json
import time
from datetime import UTC, datetime
from uuid import uuid4

import pyarrow as pa
import pytest
from click.testing import CliRunner

import hedgerow
from hedgerow import Unauthorized
from hedgerow.backup import protocol as backups
from hedgerow.cli import main
from hedgerow.client.uploads import as_part
from hedgerow.collect import inspection
from hedgerow.collect.mark import ReadLinks
from hedgerow.enrich import protocol
from hedgerow.filters import parse
from hedgerow.format.payloads import Link, key_of
from hedgerow.service import (
    audio,
    changes,
    handlers,  # noqa: F401
    messages,
    old_requests,
    questions,
    registry,
    tokens,
)
from hedgerow.service.messages import Operation

KINDS = {
    "expired": ["--access", "admin", "--expires", "1s"],
    "reader": ["--access", "read"],
    "stranger": ["--access", "write", "--can-replace", "--refs", "theirs/*", "ours"],
    "member": ["--access", "write", "--refs", "nothing", "ours/*", "--expires", "1d"],
    "writer": ["--access", "write"],
    "replacer": ["--access", "write", "--can-replace"],
    "owner": ["--producers", "x", "p*"],
    "outsider": ["--access", "write", "--can-replace", "--producers", "q"],
    "their_admin": ["--access", "admin", "--refs", "theirs/*"],
    "our_admin": ["--access", "admin", "--refs", "ours/*"],
    "admin": ["--access", "admin"],
}
NOBODY = set()
STORE_ADMINS = {"admin"}
ADMINS = STORE_ADMINS | {"our_admin"}
P_REPLACERS = ADMINS | {"replacer", "owner"}
P_WRITERS = P_REPLACERS | {"writer", "member"}
"""Those who may replace, and who may write, the values of the producer p."""
REPLACERS = ADMINS | {"replacer", "outsider"}
WRITERS = P_WRITERS | REPLACERS
STORE_WRITERS = WRITERS - {"member", "our_admin"}
READERS = set(KINDS) - {"expired"}

IDS = pa.table({"id": ["a"]})
ROW, VALUE = pa.table({"id": ["a"], "lang": ["en"]}), pa.table({"id": ["a"], "k": [1]})
NEW_ROW, OTHER_ROW = pa.table({"id": ["new"]}), pa.table({"id": ["a"], "lang": ["xx"]})
NEW_VALUE, OTHER_VALUE = pa.table({"id": ["b"], "k": [2]}), pa.table({"id": ["a"], "k": [9]})


class Trunk:
    """A new branch that matches `ours/*`, with the rows a and b, and a value for a."""

    def __init__(self, store, base):
        self.store, self.head, self.name = store, base, f"ours/{uuid4().hex}"
        store.create_branch(self.name, base)

    def fork(self, *changes):
        branch = self.store.create_branch(f"forks/{uuid4().hex}", self.name)
        for change in filter(None, changes):
            change(branch)
        return branch.name

    def sync(self):
        scope = self.store.session.call(protocol.GetScope(self.name, "p", ("k",)))
        return protocol.Sync(self.job(scope.line), "worker", scope, 1, [], leaving=True)

    def job(self, line=""):
        return protocol.Job(self.name, line, "p", ("k",), b"")


def op(kind, *fields):
    return kind(*fields, op_id=uuid4().hex)


def merge_of(change, policy="merge", then=None):
    return lambda t: op(messages.Merge, t.fork(change, then), t.name, policy)


def revert_of_merge(change):
    return lambda t: op(messages.Revert, t.store.merge(t.fork(change), t.name).id, t.name)


def adding(branch):
    branch.attach("p", NEW_VALUE)


def importing(branch):
    branch.import_rows(NEW_ROW)
    branch.attach("import", {"id": ["new"], "duration": [1.0]})


def removing_b(branch):
    branch.remove(["b"])


def merge_over_a_rival(policy):
    def make(t):
        source = t.fork(lambda b: b.attach("p", NEW_VALUE))
        t.store.branch(t.name).attach("p", pa.table({"id": ["b"], "k": [3]}))
        return op(messages.Merge, source, t.name, policy)

    return make


def replacing(branch):
    branch.attach("p", OTHER_VALUE, replace=True)


def correcting_its_own(branch):
    branch.attach("p", pa.table({"id": ["b"], "k": [3]}))
    branch.attach("p", NEW_VALUE, replace=True)


def merge_again(t):
    t.store.merge(source := t.fork(replacing), t.name)
    return op(messages.Merge, source, t.name, "merge")


def merge_restoring(take_away, restore):
    def make(t):
        take_away(t.store.branch(t.name))
        return merge_of(restore)(t)

    return make


def fill_detached(t):
    t.store.branch(t.name).detach("p")
    return op(messages.Attach, t.name, "p", "fill")


# A case is the request, its data, who may make it on a plain branch, and who may on a protected one.
CHANGES = {
    "an absorb": (
        lambda t: audio.Absorb(),
        pa.table({"link": [Link(key_of(b"x"), "lab", "x", 0).encode()], "payload": [b"x"]}),
        STORE_WRITERS,
        STORE_WRITERS,
    ),
    "a securing of links": (
        lambda t: audio.Secure(),
        pa.table({"link": [b"x"]}),
        STORE_WRITERS,
        STORE_WRITERS,
    ),
    "a branch": (lambda t: op(messages.CreateRef, "branch", t.name + "/x", t.name), None, WRITERS, WRITERS),
    "a pin": (lambda t: op(messages.CreateRef, "pin", t.name + "/x", t.name), None, WRITERS, WRITERS),
    "a branch without ids": (
        lambda t: op(messages.BranchWithout, t.name + "/x", t.name),
        IDS,
        WRITERS,
        WRITERS,
    ),
    "exist_ok": (lambda t: op(messages.CreateRef, "branch", t.name, None, True), None, WRITERS, WRITERS),
    "delete": (lambda t: op(messages.DeleteBranch, t.name, False), None, WRITERS, NOBODY),
    "delete by force": (lambda t: op(messages.DeleteBranch, t.name, True), None, ADMINS, NOBODY),
    "protect": (lambda t: op(messages.Protect, t.name, True), None, ADMINS, ADMINS),
    "unprotect": (lambda t: op(messages.Protect, t.name, False), None, ADMINS, ADMINS),
    "import": (lambda t: op(messages.ImportRows, t.name), NEW_ROW, WRITERS, NOBODY),
    "replace a row": (lambda t: op(messages.ImportRows, t.name, True), OTHER_ROW, WRITERS, NOBODY),
    "import by hash": (
        lambda t: audio.ImportKeyed(t.name, op_id=uuid4().hex, upload="0" * 16, promises={}),
        pa.table({"id": ["new"], "payload": [b"\0small"]}),
        WRITERS,
        NOBODY,
    ),
    "begin an upload": (lambda t: audio.HoldUpload(t.name, "0" * 16), None, WRITERS, WRITERS),
    "send a part": (lambda t: audio.PutPart(t.name), as_part([b"chunk"]), WRITERS, WRITERS),
    "attach": (lambda t: op(messages.Attach, t.name, "p", "attach"), NEW_VALUE, P_WRITERS, NOBODY),
    "attach an import's key": (
        lambda t: op(messages.Attach, t.name, "import", "attach"),
        VALUE,
        WRITERS,
        NOBODY,
    ),
    "replace a value": (
        lambda t: op(messages.Attach, t.name, "p", "replace"),
        OTHER_VALUE,
        P_WRITERS,
        NOBODY,
    ),
    "fill": (lambda t: op(messages.Attach, t.name, "p", "fill"), NEW_VALUE, P_WRITERS, P_WRITERS),
    "fill what was detached": (fill_detached, OTHER_VALUE, P_WRITERS, P_WRITERS),
    "remove": (lambda t: op(messages.Remove, t.name), IDS, WRITERS, NOBODY),
    "remove by a filter": (
        lambda t: op(messages.RemoveWhere, t.name, parse("id is not None").encode()),
        None,
        WRITERS,
        NOBODY,
    ),
    "detach": (lambda t: op(messages.Detach, t.name, "p", None, False), IDS, P_WRITERS, NOBODY),
    "revert": (lambda t: op(messages.Revert, t.head, t.name), None, WRITERS, P_REPLACERS),
    "revert a merge of values": (revert_of_merge(adding), None, WRITERS, P_REPLACERS),
    "revert a merge of rows": (revert_of_merge(importing), None, WRITERS, REPLACERS),
    "merge rows": (merge_of(lambda b: b.import_rows(NEW_ROW)), None, WRITERS, WRITERS),
    "merge an import": (merge_of(importing), None, WRITERS, WRITERS),
    "merge an import's replaced key": (
        merge_restoring(importing, lambda b: b.attach("import", {"id": ["new"], "duration": [2.0]}, True)),
        None,
        WRITERS,
        REPLACERS,
    ),
    "merge values": (merge_of(adding, "source"), None, WRITERS, P_WRITERS),
    "merge values behind an import": (merge_of(adding, then=importing), None, WRITERS, P_WRITERS),
    "merge a corrected new value": (merge_of(correcting_its_own), None, WRITERS, P_WRITERS),
    "merge a replaced value": (merge_of(replacing), None, WRITERS, P_REPLACERS),
    "merge that and an import": (merge_of(replacing, then=importing), None, WRITERS, P_REPLACERS),
    "merge that and a removal": (
        merge_of(replacing, then=removing_b),
        None,
        WRITERS,
        P_REPLACERS & REPLACERS,
    ),
    "merge that again": (merge_again, None, WRITERS, WRITERS),
    "merge a replaced row": (
        merge_of(lambda b: b.import_rows(OTHER_ROW, replace=True)),
        None,
        WRITERS,
        REPLACERS,
    ),
    "merge a removal": (merge_of(removing_b), None, WRITERS, REPLACERS),
    "merge a removal that hides a value": (
        merge_of(lambda b: b.remove(["a"])),
        None,
        WRITERS,
        P_REPLACERS & REPLACERS,
    ),
    "merge a detach": (merge_of(lambda b: b.detach("p")), None, WRITERS, P_REPLACERS),
    "merge a restored row": (
        merge_restoring(lambda b: b.remove(["a"]), lambda b: b.import_rows(ROW, restore=True)),
        None,
        WRITERS,
        P_REPLACERS & REPLACERS,
    ),
    "merge a restored value": (
        merge_restoring(lambda b: b.detach("p"), lambda b: b.attach("p", VALUE, replace=True)),
        None,
        WRITERS,
        P_REPLACERS,
    ),
    "prefer the source": (merge_over_a_rival("source"), None, WRITERS, P_REPLACERS),
    "prefer the target": (merge_over_a_rival("into"), None, WRITERS, P_WRITERS),
    "try a merge": (lambda t: messages.TryMerge(t.head, t.name, "merge"), None, WRITERS, WRITERS),
    "try to replace": (
        lambda t: messages.TryMerge(t.fork(replacing), t.name, "merge"),
        None,
        WRITERS,
        P_REPLACERS,
    ),
    "bar earlier tries": (lambda t: messages.BarTries(uuid4().hex, t.name, b""), None, WRITERS, WRITERS),
    "join a run": (Trunk.sync, None, P_WRITERS, P_WRITERS),
    "note an early stop": (lambda t: protocol.NoteStop(t.job(), "ValueError"), None, P_WRITERS, P_WRITERS),
}
# These change no ref, so one try with each token does.
OF_THE_STORE = [
    tokens.Restrict("*"),
    tokens.GetUsage("token"),
    tokens.MeasureRefs("~"),
    audio.NamePlace("lab", "no place", 0),
    messages.Collect(-1),
    messages.AcceptRefs(),
    ReadLinks("", []),
    inspection.InspectPacks("", [], False, []),
    tokens.CreateToken("", 0, b"", "read"),
    tokens.RevokeToken("nobody", 0),
    tokens.GetTokenRevision("nobody"),
    tokens.ListTokens(),
    backups.ReadRefs(),
    backups.ReadObjects(["0" * 48]),
    backups.HoldObjects("0" * 16, 0),
    backups.BeginRestore("0" * 16, b"cut"),
    backups.CountUnread([1], ""),
    backups.FindLacking([]),
    backups.RestoreObject("0" * 16, "0" * 48),
    backups.RestoreRefs("0" * 16, {}),
    backups.FinishRestore("0" * 16, b"cut", b"", b""),
]
JOB = protocol.Job("nothing", "", "p", ("k",), b"")
READS = [
    audio.ListPlaces(),
    audio.FindLinked("", 0),
    audio.ListUnread(""),
    audio.ListUnreadIds(""),
    audio.ListAllUnread(0),
    messages.GetResult("x"),
    messages.GetRef("x"),
    messages.ListRefs("~", False),
    messages.Describe("x"),
    messages.FindCommit("x", datetime.now(UTC)),
    messages.ListCommits(["x"], 1, False),
    messages.ListSampleCommits("x", "a", False),
    messages.ListWaypoints("x"),
    messages.ListPieces("x", 0, 1),
    messages.Read("x", [], []),
    messages.Get("x", []),
    messages.Take("x", []),
    messages.MissingIn("x", "p", "k", []),
    messages.CountMissing("x", "p", "k", []),
    messages.SampleMissing("x", "p", "k", []),
    messages.MissingAmong("x", "p", "k"),
    questions.FindRemoved("x"),
    questions.FindWithdrawn("x"),
    questions.NameWithdrawals("x"),
    questions.PageRemoved("x"),
    questions.PageDetached("x", "y"),
    questions.FindRecordings("x"),
    questions.TraceRemoved("x"),
    questions.SubsetSources("x"),
    questions.GetLineage("x", []),
    questions.NamePayloads("x"),
    questions.PastRows("x", ["text"]),
    questions.FindLeftOver("x", [0]),
    questions.NameShown("x"),
    questions.NameValues("x"),
    questions.NameDetaches("x"),
    questions.FindRevised("x"),
    questions.FindKeptOut("x"),
    *(kind("x") for kind in old_requests.KINDS),
    questions.Tally(questions.Passes("x", b""), []),
    questions.GetParts(questions.Passes("x", b""), []),
    questions.Sift("x", 0, b"", ["id"]),
    questions.Locate("x"),
    messages.Status(),
    tokens.ListRestricted(),
    messages.GetEpoch(),
    messages.DeleteBranches([]),
    messages.Check("access"),
    changes.ListParts("x", "x", 0),
    changes.Compare("x", "x", []),
    changes.GetChanged("x", "x", None),
    changes.ReviewMerge("x", "x", "merge"),
    changes.GetHistory("x", "a"),
    protocol.ListRuns(),
    protocol.GetScope("nothing", "p", ("k",)),
    protocol.FindGaps(JOB, protocol.Survey(1, "x", 0, 1), [], []),
    protocol.ReadGaps(JOB, protocol.Samples(0, 0, 1, b""), []),
    protocol.CountFilled(JOB, "x"),
    protocol.FindStale("x", "p", ("k",)),
    protocol.GetStops(JOB),
]


@pytest.fixture(scope="module")
def root(shared_cluster):
    return hedgerow.connect(shared_cluster["url"], shared_cluster["token"])


@pytest.fixture(scope="module")
def stores(shared_cluster):
    """For each kind of token, its name and a store that uses it."""
    environment = {"HEDGEROW_STORE": shared_cluster["url"], "HEDGEROW_TOKEN": shared_cluster["token"]}
    made = {}
    for kind, options in KINDS.items():
        name = f"{kind}-{uuid4().hex}"
        printed = CliRunner().invoke(main, ["token", "create", name, *options, "--json"], env=environment)
        made[kind] = name, hedgerow.connect(shared_cluster["url"], json.loads(printed.stdout)["token"])
    time.sleep(1)
    return made


@pytest.fixture(scope="module")
def base(root):
    branch = root.create_branch(f"base/{uuid4().hex}")
    branch.import_rows(pa.table({"id": ["a", "b"], "lang": ["en", "fr"]}))
    return branch.attach("p", pa.table({"id": ["a"], "k": [1]})).id


def is_let_in(store, request):
    try:
        store.session.call(request)
    except Unauthorized:
        return False
    except (hedgerow.AlreadyExists, hedgerow.InvalidInput, hedgerow.NotFound):
        pass
    return True


def test_every_request_has_an_entry(root, base):
    listed = [*READS, *OF_THE_STORE, *(make(Trunk(root, base)) for make, *_ in CHANGES.values())]
    assert {type(request).__name__ for request in listed} == {*registry.REQUESTS, "Status"}


@pytest.mark.parametrize("asked", READS + OF_THE_STORE, ids=lambda asked: type(asked).__name__)
def test_requests_that_change_no_ref(stores, base, asked):
    """With `base` the store is not empty, so no restore begins."""
    let_in = {kind for kind, (_, store) in stores.items() if is_let_in(store, asked)}
    assert let_in == (READERS if asked in READS else STORE_ADMINS)


@pytest.mark.parametrize("is_protected", [False, True], ids=["plain", "protected"])
@pytest.mark.parametrize("case", ["delete", "delete by force"])
def test_each_of_many_deletes_needs_what_it_needs_alone(root, stores, base, case, is_protected):
    make, _, on_plain, on_protected = CHANGES[case]
    for kind in sorted(READERS):
        request = make(trunk := Trunk(root, base))
        if is_protected:
            root.protect(trunk.name)
        (outcome,) = stores[kind][1].session.call(messages.DeleteBranches([request]))
        is_allowed = kind in (on_protected if is_protected else on_plain)
        assert getattr(outcome, "error", None) == (None if is_allowed else "Unauthorized")
        assert (root.session.call(messages.GetRef(trunk.name)) is None) == is_allowed


@pytest.mark.parametrize("is_protected", [False, True], ids=["plain", "protected"])
@pytest.mark.parametrize("case", CHANGES)
def test_changes_and_their_replays(root, stores, base, case, is_protected):
    make, data, on_plain, on_protected = CHANGES[case]
    allowed = on_protected if is_protected else on_plain

    def prepare():
        request = make(trunk := Trunk(root, base))
        if is_protected:
            root.protect(trunk.name)
        return trunk, request

    trunk, request = prepare()
    before = root.snapshot(trunk.name).id
    for kind in sorted(set(KINDS) - allowed):
        with pytest.raises(Unauthorized):
            stores[kind][1].session.call(request, data)
    assert root.snapshot(trunk.name).id == before
    assert not isinstance(request, Operation) or root.result(request.op_id) is None

    for at, kind in enumerate(sorted(allowed)):
        request = prepare()[1] if at else request  # The first shows that a refusal did not use up the op id.
        name, store = stores[kind]
        answer = store.session.operate(request, data)
        if isinstance(request, Operation) and isinstance(answer, hedgerow.Commit):
            assert answer.token == name
    for kind, (_, store) in stores.items() if allowed and isinstance(request, Operation) else ():
        if kind in on_plain:  # A replay changes nothing, so protection has no say in it.
            assert store.session.operate(request, data) == answer
        else:
            with pytest.raises(Unauthorized):
                store.session.call(request, data)


@pytest.mark.parametrize("is_protected", [False, True], ids=["plain", "protected"])
def test_enrich(root, stores, base, is_protected):
    def compute(rows):
        computed.append(len(rows))
        return pa.table({"id": rows["id"], "k": [5] * len(rows)})

    for kind, (name, store) in stores.items():
        trunk, computed = Trunk(root, base).name, []
        if is_protected:
            root.protect(trunk)
        if kind in P_WRITERS:
            assert store.enrich(trunk, "p", ["k"], compute).committed == 1
            assert next(root.log(trunk)).token == name
            assert root.snapshot(trunk).get(["a", "b"])["p/k"].to_pylist() == [1, 5]
        else:
            with pytest.raises(Unauthorized):
                store.enrich(trunk, "p", ["k"], compute)
            assert (computed, root.snapshot(trunk).id) == ([], base)
