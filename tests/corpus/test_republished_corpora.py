"""A corpus that is replaced once its words have been read gives no row the audio of other words."""

import pytest
from corpora import wav, write
from test_parts_against_decoding import lab  # noqa: F401

import hedgerow

# ruff: noqa: F811
WORDS = {
    "table": lambda text: {"t.csv": f"path,text\nz.wav,{text}\n"},
    "kaldi": lambda text: {"wav.scp": "z z.wav\n", "text": f"z {text}\n"},
    "sidecars": lambda text: {"z.txt": text},
}


@pytest.mark.parametrize("kind", WORDS)
def test_the_import_stops(lab, kind):
    old, new = WORDS[kind]("one") | {"z.wav": wav(1)}, WORDS[kind]("another") | {"z.wav": wav(2)}
    for n in range(12 * (kind == "sidecars")):
        old |= {f"{n}.wav": wav(3 + n), f"{n}.txt": "same"}
    changed = {name: data for name, data in new.items() if data != old[name]}
    with pytest.raises(hedgerow.SourceChanged):
        lab.load(old, on_progress=lambda _: write(lab.folder, changed))
    assert not lab.rows()
    assert "another" in [row["text"] for row in lab.load({}).values()]
