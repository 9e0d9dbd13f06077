import json
import time
from contextlib import suppress

import pyarrow as pa
import pytest
from click.testing import CliRunner

import hedgerow
from hedgerow import Unauthorized
from hedgerow.cli import main
from hedgerow.client import session
from hedgerow.client.session import Session
from hedgerow.cluster.front.access import FRESH_SECONDS
from hedgerow.service.tokens import ListTokens

ROW = pa.table({"id": ["a"]})


@pytest.fixture
def token(shared_cluster):
    def run(*arguments, using=shared_cluster["token"]):
        environment = {"HEDGEROW_STORE": shared_cluster["url"], "HEDGEROW_TOKEN": using}
        return json.loads(CliRunner().invoke(main, ["token", *arguments, "--json"], env=environment).stdout)

    return run


def test_each_kind_of_token_allows_only_its_own(shared_cluster, token, n):
    made = {
        access: token("create", n[access], "--access", access)["token"]
        for access in ("read", "write", "admin")
    }
    reader, writer, admin = (hedgerow.connect(shared_cluster["url"], secret) for secret in made.values())
    writer.create_branch(n.main).import_rows(ROW)
    assert reader.snapshot(n.main).scan().read_all() == ROW
    assert len(reader.status()["nodes"]) == 3
    for refused in (
        lambda: reader.create_branch(n.other),
        lambda: reader.branch(n.main).import_rows(ROW),
        lambda: reader.pin(n.main, n.pin),
        lambda: reader.enrich(n.main, "p", ["y"], lambda rows: rows.append_column("y", [[1]])),
        lambda: writer.delete_branch(n.main, force=True),
    ):
        with pytest.raises(Unauthorized, match="this needs"):
            refused()
    for arguments in (["create", n.more], ["list"], ["revoke", n.read]):
        assert token(*arguments, using=made["write"])["error"] == "Unauthorized"
    admin.delete_branch(n.main, force=True)
    assert n.among(it["name"] for it in token("list", using=made["admin"])) == ["admin", "read", "write"]


def test_a_token_works_at_once_on_every_node_until_it_is_revoked(shared_cluster, token, n):
    secret = token("create", n.lab)["token"]
    stores = [hedgerow.connect(node["url"], secret) for node in shared_cluster["nodes"]]
    for store in stores:
        store.branches()
    assert token("create", n.lab)["error"] == "AlreadyExists"
    assert token("revoke", n.lab) == token("revoke", n.lab) == {"revoked": n.lab}
    assert token("revoke", n.nobody)["error"] == "NotFound"
    time.sleep(FRESH_SECONDS)
    assert n.among(it["name"] for it in token("list")) == []
    assert token("create", n.lab)["token"] != secret
    for store in stores:
        with pytest.raises(Unauthorized, match="revoked"):
            store.branches()


@pytest.mark.parametrize("valid", [False, True])
def test_a_large_upload_is_refused_as_unauthorized(shared_cluster, token, n, valid):
    store = hedgerow.connect(shared_cluster["url"], token("create", n.lab)["token"] if valid else "wrong")
    rows = pa.table({"id": ["a"], "payload": [bytes(200 << 20)]})
    for _ in range(2):
        with pytest.raises(Unauthorized):
            hedgerow.Branch(store, n.main).import_rows(rows)
    if valid:
        assert n.among(store.branches()) == []


def test_late_copies_of_changes_to_a_token_do_nothing(shared_cluster, token, n, monkeypatch):
    sent, call = [], Session.call
    monkeypatch.setattr(Session, "call", lambda self, request: sent.append(request) or call(self, request))
    admin = hedgerow.connect(shared_cluster["url"], shared_cluster["token"]).session

    def valid():
        return [it.digest for it in call(admin, ListTokens()) if it.name == n.lab]

    for command in ["revoke", "create", "create", "revoke", "revoke", "create", "revoke", "create"]:
        token(command, n.lab)
        before = valid()
        assert len(before) == (command == "create")
        for request in sent:
            with suppress(hedgerow.AlreadyExists, hedgerow.NotFound):
                call(admin, request)
            assert valid() == before, request


def test_a_token_works_until_it_expires_and_then_frees_its_name(shared_cluster, token, n):
    store = hedgerow.connect(shared_cluster["url"], token("create", n.lab, "--expires", "3s")["token"])
    store.branches()
    assert token("create", n.lab)["error"] == "AlreadyExists"
    time.sleep(3)
    with pytest.raises(Unauthorized, match="expired at"):
        store.branches()
    assert "token" in token("create", n.lab)


def test_limits_are_listed_and_nonsense_is_refused(token, n):
    token("create", n.lab, "--refs", "a/*", "main", "--access", "write", "--refs", "b", "--can-replace")
    (listed,) = (it for it in token("list") if it["name"] == n.lab)
    assert (listed["refs"], listed["can_replace"], listed["expires"]) == (["a/*", "main", "b"], True, None)
    token("create", n.team, "--producers", "asr-*", "score", "--refs", "main")
    (listed,) = (it for it in token("list") if it["name"] == n.team)
    assert (listed["access"], listed["producers"], listed["refs"]) == ("write", ["asr-*", "score"], ["main"])
    for options in (
        ["--access", "read", "--producers", "p"],
        ["--access", "admin", "--producers", "p"],
        ["--producers", "p/k"],
        ["--refs", "a/*"],
        ["--can-replace"],
        ["--access", "write", "--refs", ""],
        ["--expires", "0s"],
        ["--expires", "99999999w"],
    ):
        assert token("create", n.other, *options)["error"] == "InvalidInput"
    assert token("create", "admin.token")["error"] == "AlreadyExists"


def test_a_commit_names_its_token_whatever_the_client_says(shared_cluster, token, n, monkeypatch):
    monkeypatch.setattr(session, "_author", lambda: "the boss")
    secret = token("create", n.intern, "--access", "write")["token"]
    store = hedgerow.connect(shared_cluster["url"], secret)
    store.create_branch(n.main).import_rows(ROW)
    assert {(commit.author, commit.token) for commit in store.log(n.main)} == {("the boss", n.intern)}
    printed = CliRunner().invoke(
        main, ["log", n.main, "--store", shared_cluster["url"]], env={"HEDGEROW_TOKEN": secret}
    )
    assert f"token {n.intern}  as the boss" in printed.stdout
