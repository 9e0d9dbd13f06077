"""A catalog goes on from its cursors only beside the objects that it has answered for."""

import asyncio
import shutil
import sqlite3
from contextlib import closing

import pytest
from msgspec import msgpack
from replica_rig import ALONE
from xxhash import xxh3_64_digest

from hedgerow.cluster.replicas.catalog_file import CatalogFile
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.messages import Cursor
from hedgerow.cluster.replicas.names import pack, unpack
from hedgerow.cluster.replicas.repair.catalog import Catalog
from hedgerow.cluster.settings import config
from hedgerow.storage.objects import object_name

NAME = object_name(1, b"clip")
PAST_IT = {"b": Cursor(b"feed", 1)}


@pytest.fixture
def node(tmp_path):
    return config.parse('data = "data"\n[[nodes]]\nhost = "a"', tmp_path).nodes[0]


def started(node):
    return closing(Catalog(Disk(node), ALONE, "a"))


def is_fetched_and_deleted(disk, catalog):
    asyncio.run(disk.objects.put(NAME, b"clip"))
    catalog.scan(ALONE, {})
    asyncio.run(disk.delete([NAME]))


def is_deleted_and_offered(disk, catalog):
    asyncio.run(disk.delete([NAME]))
    assert unpack(catalog.lacking(pack([NAME]))) == []


@pytest.mark.parametrize("restarts", [0, 1, 2])
@pytest.mark.parametrize("event", [is_fetched_and_deleted, is_deleted_and_offered])
def test_a_name_is_offered_again_once_its_deletion_has_gone_with_the_objects(node, tmp_path, event, restarts):
    objects = Disk(node).objects.path
    with started(node) as catalog:
        catalog.scan(ALONE, {})
        shutil.copytree(objects, tmp_path / "older")
        event(Disk(node), catalog)
        catalog.scan(ALONE, PAST_IT)
    for _ in range(restarts):
        with started(node) as catalog:
            assert catalog.summary.followed == PAST_IT
    shutil.rmtree(objects)
    (tmp_path / "older").rename(objects)

    with started(node) as catalog:
        assert catalog.summary.followed == {}
        assert unpack(catalog.lacking(pack([NAME]))) == [NAME]


def test_objects_from_before_the_last_start_are_listed_again(node, tmp_path):
    objects = Disk(node).objects.path
    with started(node) as catalog:
        catalog.scan(ALONE, PAST_IT)
    shutil.copytree(objects, tmp_path / "older")
    with started(node):
        pass
    shutil.rmtree(objects)
    (tmp_path / "older").rename(objects)

    with started(node) as catalog:
        assert catalog.summary.followed == {}


@pytest.mark.parametrize("is_saved", [False, True])
def test_a_keeper_that_dies_as_it_takes_notes_keeps_its_catalog(node, monkeypatch, is_saved):
    save = CatalogFile.save

    def dying(self, **options):
        if is_saved:
            save(self, **options)
        self.close()
        raise SystemExit

    with started(node) as catalog:
        catalog.scan(ALONE, PAST_IT)
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(CatalogFile, "save", dying)
        started(node)

    with started(node) as catalog:
        assert catalog.summary.followed == PAST_IT


def test_the_catalog_of_an_earlier_release_is_made_again(node):
    asyncio.run(Disk(node).objects.put(NAME, b"clip"))
    with started(node) as catalog:
        catalog.scan(ALONE, {})
    with closing(sqlite3.connect(Disk(node).catalog)) as db, db:
        name, summary = bytes.fromhex(NAME), msgpack.encode({"id": "0" * 32, "layout": ""})
        db.execute("UPDATE batches SET data = ?, checksum = ?", [name, xxh3_64_digest(name, 1)])
        db.execute("UPDATE summary SET data = ?, checksum = ?", [summary, xxh3_64_digest(summary)])

    with started(node) as catalog:
        catalog.scan(ALONE, {})
        assert unpack(catalog.entries(1)) == [NAME]
