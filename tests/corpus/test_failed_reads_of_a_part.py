"""libsndfile goes on after a read that fails. No part comes of that."""

import errno

import pytest
import soundfile
from simulated_sources import without_patience
from test_parts_against_decoding import lab, parts, written  # noqa: F401

import hedgerow


@pytest.mark.parametrize("call", ["sf_open", "sf_seek", "sf_readf"])
@pytest.mark.parametrize("kind", ["WAV", "MP3", "OGG"])
def test_the_import_stops(lab, monkeypatch, kind, call):  # noqa: F811
    without_patience(monkeypatch)
    data, library = written(kind), soundfile._snd

    class Failing:
        def __getattr__(self, name):
            def failing(*arguments):
                answer = getattr(library, name)(*arguments)
                soundfile._ffi.errno = errno.EIO
                return answer

            return failing if name.startswith(call) else getattr(library, name)

    monkeypatch.setattr(soundfile, "_snd", Failing())
    with pytest.raises(hedgerow.SourceChanged, match="Input/output error"):
        parts(lab, data, {1.0: 1.5})
    monkeypatch.setattr(soundfile, "_snd", library)
    assert "1.0" in lab.load({})
