"""An import that is given up decodes no more, and what a killed one left in TMPDIR goes with the next."""

import errno
import socket
from concurrent.futures import CancelledError

import pytest
from corpora import encode
from recordings import made, sweep

from hedgerow.corpus import cutting, shelf
from hedgerow.corpus.model import Segment
from hedgerow.util.threads import Interest


@pytest.mark.parametrize("make", [lambda: made("webm", "libopus"), lambda: encode(sweep(3), "OGG")])
def test_work_that_is_given_up_decodes_no_recording(make):
    data, interest = make(), Interest()
    interest.give_up()
    with shelf.keeping():
        with pytest.raises(CancelledError):
            interest.bound(lambda: cutting.cut(data, Segment(b"", 1, 1)))()
        assert cutting.cut(data, Segment(b"", 1, 1))


def test_only_copies_that_no_process_holds_are_deleted(tmp_path, monkeypatch):
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    (left := tmp_path / f"hedgerow-copies-{socket.gethostname()}-12345678").mkdir()
    (left / "copy").write_bytes(b"left")
    (held := shelf.Copy()).fill([b"held"])
    assert not left.exists()
    shelf._Folder()  # as another process makes one
    with open(held.path, "rb") as file:
        assert file.read() == b"held"


def test_finished_copies_make_room_and_a_lack_of_it_names_tmpdir(tmp_path, monkeypatch):
    def within(files):
        if len(list(tmp_path.glob("*/*"))) > files:
            raise OSError(errno.ENOSPC, "No space left on device")
        yield b"copy"

    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    with shelf.keeping():
        assert [shelf.get(key, lambda: within(3)).size for key in range(20)] == [4] * 20
        with pytest.raises(OSError, match="TMPDIR"):
            shelf.get("large", lambda: within(0))
