"""`mv` to another disk copies a data folder, and then deletes it. What its node stores after that is in no copy."""

import os
from contextlib import ExitStack
from pathlib import Path

import pytest

from hedgerow.cluster.settings import config, passing, setup
from hedgerow.storage import syncing


def test_nothing_becomes_durable_in_a_data_folder_that_was_made_again(tmp_path, monkeypatch):
    setup.create(tmp_path, {"data": "data"}, [{"host": "a"}])
    cluster = config.load(file := tmp_path / setup.CLUSTER_FILE)
    (data := Path((me := cluster.nodes[0]).data)).mkdir()
    monkeypatch.setattr(syncing, "_anchors", {})
    with ExitStack() as stack:
        for name, value in (
            passing.cluster_environment(cluster, me) | passing.anchor_environment(me)
        ).items():
            monkeypatch.setenv(name, value)
            stack.callback(os.close, int(Path(value.split()[0]).name))
        passing.passed_cluster(str(file), me.name)
        syncing.sync_folder(data)
        data.rmdir()
        data.mkdir()
        with pytest.raises(OSError, match="Restart the node"):
            syncing.sync_folder(data)
