"""Recordings that are measured by decoding do not wait for one another."""

import threading

from corpora import jsonl
from recordings import made
from test_parts_against_decoding import lab  # noqa: F401

from hedgerow.corpus import decoding


def test_several_are_measured_at_once(lab, monkeypatch):  # noqa: F811
    together, measure = threading.Barrier(3, timeout=60), decoding.measure

    def meeting(source):
        together.wait()
        return measure(source)

    monkeypatch.setattr(decoding, "measure", meeting)
    files = {f"{n}.m4a": made("mp4", "aac", 2 + n) for n in range(3)}
    lines = ({"path": name, "start": 0.5, "end": 1.0} for name in files)
    assert len(lab.load(files | {"t.jsonl": jsonl(*lines)})) == 3
