"""A shell job can be run again from the top."""

import pytest
from click.testing import CliRunner

import hedgerow
from hedgerow.cli import main


@pytest.mark.parametrize("command", ["remove a", "detach p"])
def test_an_undo_is_replayed_once_its_branch_is_deleted(tmp_path, command):
    store = hedgerow.connect(tmp_path)
    store.create_branch("job").import_rows({"id": ["a"]})
    store.branch("job").attach("p", {"id": ["a"], "k": [1]})
    words = [*command.split(), "--from", "job", "--op-id", "undo", "--store", str(tmp_path)]
    first = CliRunner().invoke(main, words)
    store.delete_branch("job", force=True)
    again = CliRunner().invoke(main, words)
    assert (first.exit_code, again.exit_code, again.stdout) == (0, 0, first.stdout)
