"""The commands that protect a branch, find a bad merge, and say what they have made."""

import json

import pyarrow as pa
import pytest
from click.testing import CliRunner

import hedgerow
from hedgerow.cli import main
from hedgerow.cli.failure import EXIT_CONFLICT
from hedgerow.engine.branching import naming


@pytest.fixture
def run(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "rows.csv").write_text("id,text\na,hello\n")
    return lambda *arguments: CliRunner().invoke(main, arguments, env={"HEDGEROW_STORE": "corpus"})


def test_making_a_folder_or_a_branch_is_said_once(run):
    said = run("import", "rows.csv", "--into", "main", "--json").stderr.splitlines()
    assert said == ["Made a new store in the folder 'corpus'.", "Made a new branch 'main'."]
    assert "Made" not in run("import", "rows.csv", "--into", "main").stderr
    assert run("branch", "create", "main", "--exist-ok").stderr == ""
    assert "Made" not in run("import", "absent.csv", "--into", "other").stderr


def test_close_names_are_offered(run):
    run("branch", "create", "main")
    for typo in "mian", "MAIN":
        assert f"branch '{typo}'. Did you mean 'main'" in run("import", "rows.csv", "--into", typo).stderr
    for job in "import/job-9", "import/job-10":
        assert run("branch", "create", job).stderr == f"Made a new branch '{job}'.\n"
    assert "Did you mean 'import/job-" in run("branch", "create", "improt/job-11").stderr
    assert "'corpsu'. Did you mean 'corpus'?" in run("branch", "create", "main", "--store", "corpsu").stderr
    assert "Did you mean 'corpus'" in run("log", "main", "--store", "corpuss").stderr
    run("pin", "main", "run")
    assert "Made a new store in the folder 'backup'." in run("copy", "run", "--to", "backup").stderr
    assert "'nightly'." in run("backup", "--to", "nightly").stderr
    assert "Made" not in run("backup", "--to", "nightly").stderr
    assert "'nigthly'. Did you mean 'nightly'?" in run("backup", "--to", "nigthly").stderr


def test_a_copy_of_work_that_the_receiver_had_detached_names_the_cell_at_its_merge(run):
    lab, laptop = hedgerow.connect("corpus"), hedgerow.connect("laptop")
    (trunk := lab.create_branch("main")).import_rows({"id": ["e"]})
    trunk.attach("p", values := {"id": ["e"], "k": [1]})
    trunk.detach("p", ids=["e"])
    lab.pin("main", "v1")
    run("copy", "v1", "--to", "laptop")
    laptop.create_branch("work", "v1").attach("p", values)
    laptop.pin("work", "v2")
    assert run("copy", "v2", "--store", "laptop", "--to", "corpus").exit_code == 0

    done = run("merge", "v2", "--into", "main")
    assert done.exit_code == EXIT_CONFLICT and "p/k of 'e'" in done.stderr


def test_a_close_name_is_found_behind_a_large_family(run, monkeypatch):
    monkeypatch.setattr(naming, "PAGE", 3)
    store = hedgerow.connect("corpus")
    for name in "main", *(f"import/{at}" for at in range(40)):
        store.create_branch(name)
    assert "Did you mean 'main'?" in run("branch", "create", "mian").stderr


def test_protecting_a_branch(run):
    run("branch", "create", "main")
    assert json.loads(run("branch", "protect", "main", "--json").stdout) == {
        "branch": "main",
        "protected": True,
    }
    assert "protected" in run("branch", "list").stdout
    refused = run("import", "rows.csv", "--into", "main")
    assert (refused.exit_code, "is protected" in refused.stderr) == (1, True)
    assert run("branch", "prune", "*", "--older-than", "0s").stdout == "No merged branch matches.\n"
    run("branch", "unprotect", "main")
    assert run("import", "rows.csv", "--into", "main").exit_code == 0


def test_finding_a_merge(run):
    store = hedgerow.connect("corpus")
    store.create_branch("main")
    merges = []
    for name in "good", "bad", "later":
        store.create_branch(name, "main").import_rows(pa.table({"id": [f"{name}-1"]}))
        merges.append(store.merge(name, "main"))
    bad, when = merges[1], merges[1].time.isoformat()
    assert f"commit {bad.id} (merge of bad)" in run("log", "main").stdout
    for options in ["bad-1"], ["--since", when, "--until", when]:
        (line,) = run("log", "main", "--oneline", *options).stdout.splitlines()
        assert "merge of bad" in line
        assert json.loads(run("show", line.split()[0], "--json").stdout)["id"] == bad.id
    assert json.loads(run("show", "main", "--at", when, "--json").stdout)["id"] == bad.id
    assert len(run("log", "main", "--since", "1h", "--json").stdout.splitlines()) == 4
    assert run("log", "main", "--until", "1h").stdout == ""
    for wrong in "yesterday", "99999999w":
        assert run("log", "main", "--since", wrong).exit_code == 2
