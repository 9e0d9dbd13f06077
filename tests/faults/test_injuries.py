"""Injuries hit what they aim at. One that missed would leave a fault test passing for no reason."""

import contextlib
import os
import random
import signal

import pytest

import hedgerow
from faults import files, injuries, revisions
from faults.clusters import LoopbackCluster

MIB = 1 << 20
HARMS = [files.flip, files.truncate, files.delete]


@pytest.mark.parametrize("harm", HARMS)
@pytest.mark.parametrize("seed", range(3))
def test_harm_to_objects_hits_live_data(tmp_path, harm, seed):
    store = hedgerow.connect(str(tmp_path))
    trunk = store.create_branch("main")
    for number in range(20):
        trunk.import_rows({"id": [f"{number}/{row}" for row in range(500)]})
    files.damage(tmp_path / "objects", harm, random.Random(seed))
    found = store.check()
    assert found.missing + found.damaged > 0


@pytest.mark.parametrize("harm", HARMS)
def test_harm_finds_the_data_in_a_sparse_old_file_among_many_new_ones(tmp_path, harm):
    data, shared = random.Random(0).randbytes(2 * MIB), tmp_path / "shared"
    with open(shared, "wb") as file:
        file.seek(16 * MIB)
        file.write(data)
        file.truncate(32 * MIB)
    os.utime(shared, (0, 0))
    for number in range(files.NEWEST_FILES):
        (tmp_path / str(number)).touch()
    files.damage(tmp_path, harm, random.Random(0))
    left = shared.read_bytes() if shared.exists() else b""
    assert left[16 * MIB : 18 * MIB] != data
    assert not left[: 16 * MIB].strip(b"\0") and not left[18 * MIB :].strip(b"\0")


def test_an_old_disk_lacks_what_was_appended_since(tmp_path):
    shared = tmp_path / "data" / "objects" / "shared"
    shared.parent.mkdir(parents=True)
    shared.write_bytes(b"old")
    injuries.save_disk(tmp_path / "data")
    with open(shared, "ab") as file:
        file.write(b"new")
    injuries.put_back(tmp_path / "data")
    assert shared.read_bytes() == b"old"


@pytest.fixture(scope="module")
def database(tmp_path_factory):
    """A real member's file, so that a change of etcd's or of the keys' names shows."""
    with contextlib.closing(LoopbackCluster(tmp_path_factory.mktemp("aim") / "cluster", 1)) as cluster:
        store = cluster.target.connect()
        for name in ("run/bulk/main", "run/arena0/left"):
            trunk = store.create_branch(name)
            for number in range(20):
                trunk.import_rows({"id": [str(number)]})
        cluster.stop(1, signal.SIGTERM)
    return (cluster.data(1) / revisions.DATABASE).read_bytes()


@pytest.mark.parametrize("keys", revisions.HOT_KEYS)
@pytest.mark.parametrize("aim", [revisions.mod_revision, revisions.revision_key])
def test_an_aimed_flip_changes_what_a_hot_key_resolves_to(tmp_path, database, keys, aim):
    path = tmp_path / revisions.DATABASE
    path.parent.mkdir(parents=True)
    path.write_bytes(database)
    revisions.Flipper(tmp_path, keys, aim, random.Random(0)).strike()
    flipped = path.read_bytes()
    [before], [after] = (revisions.records(content, keys).values() for content in (database, flipped))
    newest = before[-1]
    if aim is revisions.mod_revision:
        main = newest.revision >> 8 * (revisions.REVISION_KEY_BYTES - revisions.MAIN_BYTES)
        assert database[newest.mod_revision_offset] & 127 == main & 127
        assert flipped[newest.mod_revision_offset] & 127 != main & 127
    else:
        assert [r for r in before if r.revision == newest.revision] != [
            r for r in after if r.revision == newest.revision
        ]
