"""A read error that passes does not leave a member's journal counted as damaged."""

import asyncio
import errno
from pathlib import Path

import pytest

from hedgerow.cluster.journal import disk
from hedgerow.cluster.journal.consensus import files
from hedgerow.errors import Unavailable
from hedgerow.storage.refs import Entry


@pytest.fixture
def folder(tmp_path):
    files.found(tmp_path / "journal", [("key", Entry(b"value", 1))])
    return tmp_path / "journal"


@pytest.fixture
def errors(monkeypatch):
    """Each read fails while this has an item to take."""
    left, read = [], Path.read_bytes

    def failing(path):
        if left:
            raise OSError(left.pop(), "the disk does not answer")
        return read(path)

    monkeypatch.setattr(Path, "read_bytes", failing)
    return left


def test_one_error_changes_nothing(folder, errors):
    errors.append(errno.EIO)
    loaded, saved, is_unreadable = disk.load(folder)
    loaded.close()
    assert (loaded.damage, saved.standing.is_sound, list(saved.rows), is_unreadable) == (
        None,
        True,
        ["key"],
        False,
    )


def test_the_member_starts_again_once_the_errors_end(folder, errors, monkeypatch):
    monkeypatch.setattr(disk, "RETRY_SECONDS", 0)
    errors += [errno.EIO] * 5
    loaded, saved, is_unreadable = disk.load(folder)
    assert is_unreadable and not saved.standing.is_sound
    with pytest.raises(Unavailable, match="can be read again"):
        asyncio.run(disk.watch(folder, loaded))
    assert not errors


def test_real_damage_stays(folder):
    for path in folder.iterdir():
        path.write_bytes(b"damaged" * 9)
    loaded, saved, is_unreadable = disk.load(folder)
    assert loaded.damage and not saved.standing.is_sound and not is_unreadable
