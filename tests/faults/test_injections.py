"""Injected faults hit what they aim at. One that missed would leave a fault test passing for no reason."""

import contextlib
import os
import random
import re
import shutil
import signal
from itertools import accumulate, pairwise

import msgspec
import pytest

import hedgerow
from faults import files, injections, revisions
from faults.clusters import LoopbackCluster
from hedgerow.cluster.journal.consensus.files import Files, frame, unframe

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
    injections.save_disk(tmp_path / "data")
    with open(shared, "ab") as file:
        file.write(b"new")
    injections.put_back(tmp_path / "data")
    assert shared.read_bytes() == b"old"


@pytest.fixture(scope="module")
def member(tmp_path_factory):
    """A real member's folder, so that a change of its files or of the keys' names shows."""
    with contextlib.closing(LoopbackCluster(tmp_path_factory.mktemp("aim") / "cluster", 1)) as cluster:
        store = cluster.target.connect()
        for name in ("run/bulk/main", "run/arena0/left"):
            trunk = store.create_branch(name)
            for number in range(20):
                trunk.import_rows({"id": [str(number)]})
        store.create_branch("last")
        cluster.stop(1, signal.SIGTERM)
    return cluster.data(1)


@pytest.mark.parametrize("keys", revisions.HOT_KEYS)
@pytest.mark.parametrize("aim", [revisions.value, revisions.revision])
def test_an_aimed_flip_changes_what_a_hot_key_resolves_to(tmp_path, member, keys, aim):
    def decoded():
        """With no regard to checksums: the revision at which each batch ends, and the hot key's values."""
        content, ends, values = path.read_bytes(), [], []
        for start, end in spans:
            for _, (_, revision, _), body, *_ in msgspec.msgpack.decode(content[start:end])[2]:
                ends.append(revision)
                for changes in msgspec.msgpack.decode(body) if body else ():
                    values += [value for key, value in changes.items() if re.fullmatch(keys, key.encode())]
        return ends, values

    shutil.copytree(member / "journal", tmp_path / "journal")
    path = max(tmp_path.glob(revisions.BATCHES))
    head = len(frame(b"", 0))
    limits = list(accumulate((head + len(each) for each in unframe(path.read_bytes()).payloads), initial=0))
    spans = [(start + head, end) for start, end in pairwise(limits)]
    ends, values = decoded()
    revisions.Flipper(tmp_path, keys, aim, random.Random(0)).strike()
    flipped_ends, flipped_values = decoded()
    assert (flipped_ends != ends, flipped_values[-1] != values[-1]) == (
        aim is revisions.revision,
        aim is revisions.value,
    )
    journal = Files(tmp_path / "journal")
    journal.load()
    assert journal.damage
