"""`mv` to another disk copies a data folder, and then deletes it. What its node stores after that is in no copy."""

import asyncio
import os
import shutil
from contextlib import ExitStack, suppress
from pathlib import Path
from types import SimpleNamespace

import pytest

from hedgerow.cluster.node.supervisor import _Supervisor
from hedgerow.cluster.settings import config, passing, setup
from hedgerow.errors import Unavailable
from hedgerow.storage import syncing
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.objects import object_name


@pytest.fixture
def data(tmp_path, monkeypatch):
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
        yield data


def test_nothing_becomes_durable_in_a_data_folder_that_was_made_again(data):
    syncing.sync_folder(data)
    data.rmdir()
    data.mkdir()
    with pytest.raises(OSError, match="Restart the node"):
        syncing.sync_folder(data)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows that a folder has been copied")
def test_an_object_that_is_confirmed_during_the_move_is_on_the_new_disk(data, tmp_path):
    objects, before, during = FolderObjects(data / "objects"), object_name(1, b"1"), object_name(1, b"2")
    asyncio.run(objects.put(before, b"1"))
    moved = shutil.copytree(data, tmp_path / "other disk")
    with suppress(OSError, Unavailable):
        asyncio.run(objects.put(during, b"2"))
        shutil.rmtree(data)
        assert FolderObjects(moved / "objects").holding([before, during]) == {before, during}


def test_a_node_whose_folder_is_deleted_says_that_it_needs_a_restart(data):
    node = SimpleNamespace(_shared=os.environ, _state=lambda: "active", _disk=None, _founding=None)
    assert _Supervisor._waiting_for(node) is None
    data.rmdir()
    data.mkdir()
    assert "a restart" in str(_Supervisor._waiting_for(node))
