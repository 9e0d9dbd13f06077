"""The commands that a person runs by hand."""

import json
import subprocess
import sys

import pyarrow as pa
import pytest
from click.testing import CliRunner

from hedgerow.cli import COMMANDS, main

NASTY = "\x1b]0;x\x07\x9b2J\u202e\nfake"


@pytest.fixture
def run(address):
    def run(*arguments, status=0, **environment):
        environment = {"HEDGEROW_STORE": address[0], "HEDGEROW_TOKEN": address[1]} | environment
        result = CliRunner().invoke(
            main, list(map(str, arguments)), env=environment, catch_exceptions=False, color=True
        )
        assert result.exit_code == status, result.output
        return result

    return run


def parsed(result):
    return [json.loads(line) for line in result.stdout.splitlines()]


def test_from_a_corpus_to_an_export(run, n, tmp_path):
    (tmp_path / "a.wav").write_bytes(b"audio")
    (tmp_path / "rows.csv").write_text("id,path,text\n007,a.wav,hi\nb,gone.wav,ho\n")
    (tmp_path / "keys.csv").write_text("id,f0\n007,nan\n")
    run("branch", "create", n.main)
    run("branch", "create", n.job, "--from", n.main)
    imported = run("import", tmp_path / "rows.csv", "--into", n.job, status=1)
    assert "rows.csv:3: b: audio file not found" in imported.stderr
    assert "1 added, 0 unchanged, 1 LEFT OUT" in imported.stdout
    run("attach", tmp_path / "keys.csv", "--into", n.job, "--producer", "p", "--type", "f0=float")
    assert parsed(run("merge", n.job, "--into", n.main, "--dry-run", "--json")) == [
        {"added": 2, "unchanged": 0}
    ]
    [commit] = parsed(run("merge", n.job, "--into", n.main, "-m", "first", "--op-id", n.op, "--json"))
    assert (commit["added"], commit["message"], commit["op_id"]) == (2, "first", n.op)
    assert parsed(run("log", n.main, "-n", 1, "--json")) == [commit]
    run("pin", n.main, n.run)
    assert n.run in run("pin").stdout
    [shown] = parsed(run("show", n.run, "--json"))
    assert (shown["commit"], shown["rows"], shown["keys"]) == (commit, 1, {"p/f0": 1})
    assert "1 of 1" in run("show", n.run, "--digest").stdout
    sample = {"id": "007", "payload": "YXVkaW8=", "path": "a.wav", "text": "hi", "p/f0": "NaN"}
    assert parsed(run("get", n.run, "007", "--json")) == [sample]
    assert run("get", n.run, "007", "--payload", "-").stdout_bytes == b"audio"
    assert parsed(run("export", n.run, tmp_path / "out", "--json"))[0]["added"] == 1


def test_a_refused_merge_prints_the_sample_the_key_and_both_values(run, store, n):
    store.create_branch(n.main).import_rows(pa.table({"id": ["s1"]}))
    store.create_branch(n.job, n.main).attach(
        "asr", pa.table({"id": ["s1"], "text": ["long " * 99 + "theirs"]})
    )
    store.branch(n.main).attach("asr", pa.table({"id": ["s1"], "text": ["long " * 99 + "ours"]}))
    printed = run("merge", n.job, "--into", n.main, status=3).stderr
    assert all(part in printed for part in ("s1  asr/text", "ours", "theirs", "--prefer"))
    [error] = parsed(run("merge", n.job, "--into", n.main, "--json", status=3))
    assert (error["error"], error["total"], error["cells"][0]["id"]) == ("Conflict", 1, "s1")
    run("merge", n.job, "--into", n.main, "--prefer", "source")
    assert 'theirs"' in run("get", n.main, "s1", "-c", "asr/text").stdout


@pytest.mark.parametrize("address", ["folder"], indirect=True)
def test_a_mistaken_folder_is_refused_and_left_alone(run, tmp_path):
    assert "no folder" in run("show", "main", "--store", tmp_path / "typo", status=1).stderr
    (unmounted := tmp_path / "unmounted").mkdir()
    assert "is its disk mounted?" in run("gc", "--store", unmounted, status=1).stderr
    unmounted.rmdir()  # It fails unless the folder is still empty.
    (tmp_path / "cluster.toml").touch()
    assert "cluster's folder" in run("branch", "create", "main", "--store", tmp_path, status=1).stderr
    assert [path.name for path in tmp_path.iterdir()] == ["cluster.toml"]


def test_branches_are_listed_by_state_and_only_the_merged_are_pruned(run, store, n):
    store.create_branch(n.main)
    for name in ("job/done", "job/open"):
        store.create_branch(n[name], n.main).import_rows(pa.table({"id": [name]}))
    store.merge(n["job/done"], into=n.main)

    def listed(*options):
        return [ref["name"] for ref in parsed(run("branch", "list", n["job/*"], *options, "--json"))[0]]

    assert (listed("--merged"), listed("--unmerged")) == ([n["job/done"]], [n["job/open"]])
    assert listed("--older-than", "1d") == []
    assert "unmerged" in run("branch", "list", n["job/open"]).stdout
    run("branch", "prune", n["job/*"], "--dry-run")
    assert len(listed()) == 2
    run("branch", "prune", n["job/*"])
    run("branch", "delete", n["job/open"], status=1)
    assert listed() == [n["job/open"]]
    run("branch", "delete", n["job/open"], "--force")
    assert n.among(store.branches()) == ["main"]


def test_prune_leaves_trunks_and_branches_whose_workers_have_yet_to_write(run, store, n):
    store.create_branch(n.main).import_rows({"id": ["a"]})
    store.create_branch(n.empty)
    store.create_branch(n.feature, n.main)
    store.merge(n.main, into=n.feature)
    work = store.create_branch(n.job, n.main)
    assert "untouched" in run("branch", "list", n.job).stdout
    for options in [], ["--older-than", "1h"]:
        assert parsed(run("branch", "prune", n["*"], *options, "--json")) == [{"deleted": []}]
    work.import_rows({"id": ["b"]})
    run("branch", "prune", n["*"], "--older-than", "0s")
    assert n.among(store.branches()) == ["feature", "job", "main"]


def test_prune_leaves_a_branch_that_was_made_again_since_it_looked(run, store, n, monkeypatch):
    store.create_branch(n.main)
    store.create_branch(n.job, n.main).import_rows({"id": ["a"]})
    store.merge(n.job, into=n.main)
    listed = store.refs()
    store.delete_branch(n.job)
    store.create_branch(n.job, n.main)
    monkeypatch.setattr(type(store), "refs", lambda _: listed)
    run("branch", "prune", n["*"])
    assert n.among(store.branches()) == ["job", "main"]


def test_stored_text_never_reaches_the_terminal_as_control_codes(run, store, n):
    store.create_branch(n.main).import_rows(pa.table({"id": [NASTY], "text": [NASTY]}), message=NASTY)
    store.create_branch(n.job).import_rows(pa.table({"id": [NASTY], "text": ["other"]}))
    as_json = run("get", n.main, NASTY, "--json")
    results = [run("log", n.main), run("show", n.main), run("get", n.main, NASTY), as_json]
    results += [run("merge", n.job, "--into", n.main, status=3), run("show", NASTY, status=1)]
    for result in results:
        assert not set(result.output) & set("\x1b\x07\x9b\u202e")
        assert "\nfake" not in result.output
    assert parsed(as_json) == [{"id": NASTY, "text": NASTY}]


def test_an_error_is_one_line_or_one_object(run, n):
    assert run("log", n.nothing, status=1).stderr.startswith("Error: ")
    assert parsed(run("show", n.nothing, "--json", status=1))[0]["error"] == "NotFound"
    assert "no such file" in run("import", "nowhere.csv", "--into", n.main, status=1).stderr


@pytest.mark.parametrize("address", ["cluster"], indirect=True)
def test_the_token_comes_from_a_file_or_the_environment(run, address, tmp_path):
    (tmp_path / "token").write_text(address[1] + "\n")
    run("branch", "list", "--token-file", tmp_path / "token", HEDGEROW_TOKEN="wrong")
    assert (
        parsed(run("branch", "list", "--json", status=1, HEDGEROW_TOKEN="wrong"))[0]["error"]
        == "Unauthorized"
    )


@pytest.mark.parametrize("name", COMMANDS)
def test_every_command_loads(name):
    assert CliRunner().invoke(main, [name, "--help"], catch_exceptions=False).exit_code == 0


def test_help_loads_no_command():
    script = (
        "import sys; from hedgerow.cli import main; main(['-h'], standalone_mode=False); print(*sys.modules)"
    )
    loaded = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True).stdout
    assert not {"hedgerow.cli.read", "hedgerow.corpus", "hedgerow.bench"} & set(loaded.split())


def test_the_package_loads_arrow_only_when_it_is_used():
    script = (
        "import sys, hedgerow.cli; assert 'numpy' not in sys.modules; assert 'connect' in dir(hedgerow);"
        "from hedgerow import *; assert 'pyarrow' in sys.modules and 'pyarrow.compute' not in sys.modules;"
        "assert not hasattr(hedgerow, 'Session')"
    )
    subprocess.run([sys.executable, "-c", script], check=True)


def test_undoing(run, n, tmp_path):
    (tmp_path / "rows.csv").write_text("id,text\na,helo\nb,hi\nc,ho\n")
    (tmp_path / "fixed.csv").write_text("id,text\na,hello\nb,hi\n")
    (tmp_path / "keys.csv").write_text("id,f0,f1\na,1,1\nb,2,2\nc,3,3\n")
    (tmp_path / "ids.txt").write_bytes(b"\xef\xbb\xbfb\r\n\r\n")
    (tmp_path / "none.txt").write_text("")
    run("import", tmp_path / "rows.csv", "--into", n.main)
    run("attach", tmp_path / "keys.csv", "--into", n.main, "--producer", "p")
    run("import", tmp_path / "fixed.csv", "--into", n.twin)
    assert "name the samples" in run("remove", "--from", n.main, status=2).stderr
    [removal] = parsed(run("remove", "c", "--ids-file", tmp_path / "ids.txt", "--from", n.main, "--json"))
    assert removal["removed"] == 6
    assert "row removed  (current)" in run("history", "c", "--ref", n.main).stdout
    assert "1 suppressed" in run("merge", n.twin, "--into", n.main, "--prefer", "into", "--dry-run").stdout
    assert "was removed" in run("import", tmp_path / "fixed.csv", "--into", n.main, status=1).stderr
    assert "4 added" in run("import", tmp_path / "fixed.csv", "--into", n.main, "--restore").stdout
    assert "3 added, 1 unchanged" in run("revert", removal["id"], "--on", n.main).stdout
    assert "removed" not in run("detach", "p", "--ids-file", tmp_path / "none.txt", "--from", n.main).stdout
    assert "1 removed" in run("detach", "p", "f0", "--id", "a", "--from", n.main).stdout
    assert "5 removed" in run("detach", "p", "--from", n.main).stdout
