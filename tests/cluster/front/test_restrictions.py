"""What was made under a restricted prefix, against tokens with and without the right."""

import json
import os
from types import SimpleNamespace
from uuid import uuid4

import pyarrow as pa
import pytest
from click.testing import CliRunner
from msgspec.structs import replace

import hedgerow
from hedgerow import Conflict, InvalidInput, Unauthorized
from hedgerow.api.limits import short_commit_id
from hedgerow.cli import main
from hedgerow.client.session import signed
from hedgerow.format import keyed_rows
from hedgerow.service import messages
from hedgerow.service.audio import ImportKeyed

CLIP = os.urandom(600_000)


@pytest.fixture(scope="module")
def lab(shared_cluster):
    def run(*words, token=shared_cluster["token"]):
        environment = {"HEDGEROW_STORE": shared_cluster["url"], "HEDGEROW_TOKEN": token}
        return CliRunner().invoke(main, words, env=environment)

    def token(*options):
        return json.loads(run("token", "create", uuid4().hex, *options, "--json").stdout)["token"]

    def connect(token):
        return hedgerow.connect(shared_cluster["url"], token)

    tag = uuid4().hex
    lab = SimpleNamespace(
        run=run, prefix=f"ldc-{tag}/", public=f"public-{tag}", root=connect(shared_cluster["token"])
    )
    lab.secret, lab.outsiders_token = lab.prefix + "main", token("--access", "write", "--can-replace")
    lab.outsider, lab.limited_admin = (
        connect(lab.outsiders_token),
        connect(token("--access", "admin", "--refs", "l*")),
    )
    lab.member = connect(token("--access", "write", "--reads", "other/", lab.prefix))
    lab.outsider.create_branch(lab.public).import_rows({"id": ["open"], "text": ["free"]})
    earlier = lab.outsider.create_branch(lab.prefix + "earlier", lab.public).import_rows({"id": ["earlier"]})
    lab.earlier = lab.outsider.pin(earlier.id, f"earlier-{tag}")
    lab.root.delete_branch(lab.prefix + "earlier", force=True)

    assert run("restrict", lab.prefix).exit_code == 0
    branch = lab.member.create_branch(lab.secret, lab.public, op_id=f"{tag}/branch")
    lab.commit = branch.import_rows({"id": ["a"], "payload": [CLIP], "text": ["hush"]}, op_id=f"{tag}/rows")
    with pytest.raises(Conflict):
        branch.import_rows({"id": ["a"], "text": ["other"]}, op_id=f"{tag}/refused")
    lab.pin = lab.member.pin(lab.secret, lab.prefix + "a", f"{tag}/pin", where="id == 'a'", message="hush")
    lab.op_ids = [f"{tag}/{step}" for step in ("branch", "rows", "refused", "pin")]
    lab.names = lab.secret, lab.prefix + "a", lab.commit.id, short_commit_id(lab.commit.id), lab.pin.id
    return lab


def test_those_with_the_right_read_it(lab):
    for store in lab.member, lab.root:
        assert [store.snapshot(it).get(["a"])["payload"].to_pylist() for it in lab.names] == [[CLIP]] * 5
        assert store.result(lab.op_ids[1]) == lab.commit
    rows = {"id": ["a"], "payload": [CLIP], "text": ["hush"]}
    assert lab.member.branch(lab.secret).import_rows(rows, op_id=lab.op_ids[1]) == lab.commit


@pytest.mark.parametrize("who", ["outsider", "limited_admin"])
def test_others_read_nothing_by_name_commit_id_or_op_id(lab, who):
    store = getattr(lab, who)
    held = hedgerow.Snapshot(store.session, lab.commit.id)  # As a pickle would give it.
    public = store.snapshot(lab.public)
    tries = [
        lambda: held.get(["a"]),
        lambda: held.count(where="text == 'hush'"),
        held.lineage,
        lambda: store.session.call(messages.Read(held.id, [(0, 0, 1, 0)], ["text"])),
        lambda: store.enrich(lab.secret, "p", ["k"], lambda rows: {"id": rows["id"], "k": rows["text"]}),
        *(lambda it=it: store.result(it) for it in lab.op_ids),
    ]
    for name in lab.names:
        tries += [
            lambda name=name: store.snapshot(name),
            lambda name=name: list(store.log(name)),
            lambda name=name: store.diff(public.id, name).read_all(),
            lambda name=name: store.review(name, lab.public),
            lambda name=name: store.merge(name, lab.public, dry_run=True),
        ]
    for read in tries:
        with pytest.raises(Unauthorized):
            read()


def test_others_write_nothing_there_and_get_no_replay(lab):
    branch = lab.outsider.branch(lab.secret)
    for write in (
        lambda: branch.import_rows({"id": ["a"], "text": ["other"]}, op_id=lab.op_ids[2]),
        lambda: branch.remove(where="text == 'hush'"),
        lambda: lab.outsider.merge(lab.public, lab.secret),
        lambda: lab.outsider.create_branch(lab.prefix + "mine"),
        lambda: lab.outsider.delete_branch(lab.secret),
    ):
        with pytest.raises(Unauthorized, match="--reads"):
            write()


@pytest.mark.parametrize("who", ["outsider", "member", "root"])
def test_nobody_takes_it_outside(lab, who, n):
    store, before = getattr(lab, who), lab.root.snapshot(lab.public).id
    for name in lab.names:
        for take, *arguments in (
            (store.merge, name, lab.public),
            (store.create_branch, n.fork, name),
            (store.pin, name, n.pin),
            (store.revert, name, lab.public),
        ):
            with pytest.raises(Unauthorized, match="restricted"):
                take(*arguments, op_id=n.op)
        with pytest.raises(Unauthorized, match="restricted"):
            store.pin(name, n.pin, where="text == 'hush'")
    computed = messages.Attach(lab.public, "p", "fill", lab.commit.id, ("text",), **signed(None))
    with pytest.raises(Unauthorized, match="restricted"):
        store.session.operate(computed, pa.table({"id": ["open"], "k": [1]}))
    assert (lab.root.snapshot(lab.public).id, lab.root.result(n.op)) == (before, None)


def test_a_clips_hash_does_not_import_it(lab, n):
    lab.outsider.create_branch(n.main)
    rows, promises, _ = keyed_rows.divide(pa.table({"id": ["a"], "payload": [CLIP]}), "another token")
    request = ImportKeyed(n.main, upload="0" * 16, promises=promises, **signed(None))
    with pytest.raises(InvalidInput, match="proof"):
        lab.outsider.session.operate(request, rows)


def test_all_else_goes_on_for_others(lab, n, tmp_path):
    listed = {ref.name: ref for ref in lab.outsider.refs()}[lab.prefix + "a"]
    assert listed == replace({ref.name: ref for ref in lab.member.refs()}[listed.name], message="")
    assert listed.head == lab.pin.id
    assert lab.earlier.get(["earlier"]).num_rows == 1
    lab.outsider.create_branch(n.main).import_rows({"id": ["a"], "text": ["mine"]})
    lab.outsider.pin(n.main, n.pin)
    told = lab.run("history", "a", "--ref", n.pin, token=lab.outsiders_token).stdout
    assert told.count("written by") == 1
    assert lab.outsider.copy(n.pin, hedgerow.connect(tmp_path)).count() == 1
    assert lab.run("status", token=lab.outsiders_token).exit_code == 0
    assert lab.prefix in lab.run("restrict", token=lab.outsiders_token).stdout


def test_a_copy_to_the_prefix_is_written_under_it(lab, n, tmp_path):
    (other := hedgerow.connect(tmp_path)).create_branch("main").import_rows({"id": ["b"], "text": ["hush"]})
    other.pin("main", "v1")
    copied = other.copy("v1", lab.member, lab.prefix + n.copied)
    with pytest.raises(Unauthorized):
        lab.outsider.snapshot(copied.id)


def test_a_wrong_prefix_is_refused(lab):
    for prefix, cause in ("x/*", "no pattern"), (lab.prefix + "z", "overlaps"), (lab.public, "already has"):
        refused = lab.run("restrict", prefix)
        assert refused.exit_code and cause in refused.output
    assert (
        "all of a restricted" in lab.run("token", "create", uuid4().hex, "--reads", lab.prefix + "a").output
    )
    assert lab.run("restrict", lab.prefix).exit_code == 0
    assert lab.run("restrict", "mine/", token=lab.outsiders_token).exit_code
