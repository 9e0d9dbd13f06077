"""Whatever a command prints names the same thing when it is given back."""

import json
import os
import re
import subprocess

import pytest
from click.testing import CliRunner

import hedgerow
from hedgerow.cli import main
from hedgerow.cli.output import exact

TIME = r"\d{4}-\d\d-\d\d[ T][\d:.]+\+00:00"
NAMES = ["a\nb", "a\\nb", "it's\t\\", " a", "a ", "$'a'", "\x1bf", "\x9b2J", "\u202eab", "a\u2028"]


@pytest.fixture
def folder(tmp_path):
    return hedgerow.connect(tmp_path)


@pytest.fixture
def run(folder):
    def run(*arguments):
        result = CliRunner().invoke(main, [*arguments, "--store", folder.session.target])
        assert result.exit_code == 0, result.output
        return result.stdout

    return run


def pasted(printed):
    if not printed.startswith("$'"):
        return printed
    environment = os.environ | {"LC_ALL": "C.UTF-8"}
    return subprocess.check_output(["bash", "-c", f"printf %s {printed}"], env=environment).decode()


def test_every_printed_time_and_commit_id_finds_its_commit(folder, run):
    branch = folder.create_branch("main")
    branch.import_rows({"id": ["a"]})
    branch.attach("p", {"id": ["a"], "k": [1]})
    branch.attach("p", {"id": ["a"], "k": [2]}, replace=True)
    for command in ["log", "main"], ["log", "main", "--oneline"], ["history", "a"], ["log", "main", "--json"]:
        found = re.findall(rf"([0-9a-f]{{50}}|[0-9a-f]{{18}}\.[0-9a-f]{{2}}).*?({TIME})", run(*command), re.S)
        assert len(found) >= 3
        for printed_id, time in found:
            commit = folder.snapshot(printed_id).id
            assert json.loads(run("show", "main", "--at", time, "--json"))["id"] == commit
            assert json.loads(run("log", "main", "--since", time, "--until", time, "--json"))["id"] == commit
    pin = folder.pin("main", "run")
    assert json.loads(run("show", "main", "--at", re.search(TIME, run("pin"))[0], "--json"))["id"] == pin.id


def test_ids_that_cannot_be_printed_as_they_are_come_back_through_a_shell(folder, run):
    folder.create_branch("empty")
    folder.create_branch("main").import_rows({"id": NAMES})
    listed = [line[2:] for line in run("diff", "empty", "main").split("\n") if line.startswith("+ ")]
    assert sorted(map(pasted, listed)) == sorted(NAMES)
    assert [pasted(run("get", "main", name).removesuffix("\n").split("\n")[0]) for name in NAMES] == NAMES
    assert exact("C:\\clips\\it's é.wav") == "C:\\clips\\it's é.wav"


def test_a_branch_s_own_name_is_not_taken_for_a_pattern(folder, run):
    for name in "run[1]", "run1", "run2":
        folder.create_branch(name)
    run("branch", "prune", "run[1]", "--older-than", "0s")
    assert folder.branches() == ["run1", "run2"]
    assert [ref["name"] for ref in json.loads(run("branch", "list", "run[2-3]", "--json"))] == ["run2"]
