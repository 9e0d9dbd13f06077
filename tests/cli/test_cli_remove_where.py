"""`remove --where`."""

import json

from click.testing import CliRunner

import hedgerow
from hedgerow.cli import main


def test_remove_takes_a_filter_or_ids_but_not_both(tmp_path):
    def remove(*arguments):
        return CliRunner().invoke(main, ["remove", "--from", "main", "--store", str(tmp_path), *arguments])

    store = hedgerow.connect(tmp_path)
    store.create_branch("main").import_rows({"id": ["a", "b", "c"], "votes": [1, 2, 3]})

    assert remove().exit_code == remove("a", "--where", "votes > 1").exit_code == 2
    assert json.loads(remove("--where", "votes > 1", "--json").stdout)["removed"] == 2
    assert store.snapshot("main").count() == 1
