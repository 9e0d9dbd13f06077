"""An import that is given up decodes no more, and what a killed one left in TMPDIR goes with the next."""

import socket
from concurrent.futures import CancelledError

import pytest
from corpora import encode
from recordings import made, sweep

from hedgerow.corpus import cutting, shelf
from hedgerow.corpus.model import Segment
from hedgerow.util.giving_up import Interest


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
