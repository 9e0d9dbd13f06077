"""Text and audio are joined by name, wherever each lies, and never by a name that fits two."""

import pytest

from hedgerow import InvalidInput


def said(rows):
    return {row["payload"].decode(): row.get("text") for row in rows.values()}


@pytest.mark.parametrize(
    ("clip", "text"),
    [
        ("wav/{s}/{s}_1.wav", "txt/{s}/{s}_1.txt"),
        ("wav/{s}/{s}_1_mic2.flac", "txt/{s}/{s}_1.txt"),
        ("wav/{s}/1.wav", "txt/{s}/1.lab"),
        ("{s}/wav/1.wav", "{s}/txt/1.TXT"),
        ("audio/2020/{s}/{s}.wav", "{s}.wav.txt"),
    ],
)
def test_a_clip_gets_the_text_of_its_name(lab, clip, text):
    files = {name.format(s=s): s for s in ("ann", "bob") for name in (clip, text)}
    assert said(lab.load(files | {clip.format(s="cy"): "cy"})) == {"ann": "ann", "bob": "bob", "cy": None}
    assert (lab.report.left_out, lab.report.notes) == (0, [])


@pytest.mark.parametrize(
    "files",
    [
        {"train/1.wav": "1", "test/1.wav": "2", "txt/1.txt": "which"},
        {"wav/1.wav": "1", "en/1.txt": "one", "de/1.txt": "eins"},
        {"wav/talk_part1.wav": "1", "wav/talk_part2.wav": "2", "txt/talk.txt": "all of it"},
    ],
)
def test_text_that_may_not_be_the_clips_own_stops_the_import(lab, files):
    with pytest.raises(InvalidInput, match="seems to hold text"):
        lab.load(files)
    assert lab.store.branches() == []
