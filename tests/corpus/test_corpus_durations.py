"""An import records how long each clip is."""

import re

import numpy as np
import pytest
from corpora import decode, encode, ramp, wav
from recordings import signed

KEY = "import/duration"


@pytest.mark.parametrize("format", ["WAV", "FLAC", "MP3", "OGG", "AIFF", "NIST"])
def test_each_kind_of_audio_is_measured(lab, format):
    rows = lab.load({"a.wav": encode(ramp(0.5), format), "b.wav": "not audio"})
    assert [row[KEY] for row in rows.values()] == [0.5, None]
    assert (lab.report.added, lab.report.commit) == (2, lab.store.snapshot("main").id)


def test_every_clip_is_measured_whatever_its_duration_says(lab):
    table = "id,wav,start,end,duration\na,r.wav,,,1.01\nb,r.wav,,,\nc,r.wav,,,1000\nd,r.wav,0,0.25,1\n"
    assert [row[KEY] for row in lab.load({"t.csv": table, "r.wav": wav(0, 1)}).values()] == [1, 1, 1, 0.25]


def test_rows_that_were_imported_without_durations_gain_them_and_merge(lab):
    lab.store.create_branch("main").import_rows({"id": ["a.wav", "b.wav"], "payload": [wav(), wav()]})
    lab.store.create_branch("older", source="main")
    lab.load({"a.wav": wav()}, into="fresh")
    lab.store.merge("fresh", into="older")
    rows = lab.load({"b.wav": wav(0, 1)})
    assert (lab.report.unchanged, lab.left_out()) == (1, [("corpus", 0)])
    assert (
        [row[KEY] for row in rows.values()] == [row[KEY] for row in lab.rows("older").values()] == [0.1, None]
    )


def test_a_duration_that_someone_replaced_stays(lab):
    lab.load({"a.wav": wav()})
    lab.store.branch("main").attach("import", {"id": ["a.wav"], "duration": [9.0]}, replace=True)
    rows = lab.load({"b.wav": wav()})
    assert ([row[KEY] for row in rows.values()], lab.report.left_out) == ([9, 0.1], 0)
    assert KEY in lab.report.notes[-1]


def test_batches_by_duration_need_nothing_more_than_an_import(lab):
    pytest.importorskip("torch")
    from hedgerow.torch import Batches

    lab.load({"a.wav": wav(0, 1), "b.wav": wav(0, 1), "c.wav": wav(0, 2)})
    batches = Batches(lab.store.pin("main", "run"), ["id"], max_duration=2)
    assert sorted(sorted(batch["id"]) for batch in batches) == [["a.wav", "b.wav"], ["c.wav"]]


def noise(seconds, *kind):
    """In bursts, so that Vorbis uses both of its block sizes."""
    samples = np.random.default_rng(1).uniform(-0.3, 0.3, round(8000 * seconds))
    return encode(samples * (np.arange(len(samples)) % 3000 < 1500), *kind)


def starting_at(position, ogg):
    data = bytearray(ogg)
    for at in (page.start() + 6 for page in re.finditer(b"OggS\0", ogg)):
        if (old := int.from_bytes(data[at : at + 8], "little", signed=True)) > 0:
            data[at : at + 8] = (old + position).to_bytes(8, "little")
    return signed(bytes(data))


def stating(total, flac):
    return flac[:22] + total.to_bytes(4, "big") + flac[26:]


OPUS, VORBIS, FLAC, WAV = noise(6, "OGG", "OPUS"), noise(6, "OGG", "VORBIS"), noise(6, "FLAC"), noise(6)
MISLEADING = {
    "Opus that starts late": starting_at(10**9, OPUS),
    "Vorbis that starts late": starting_at(12_345, VORBIS),
    "Opus streams in a chain": noise(2, "OGG", "OPUS") + noise(4, "OGG", "OPUS"),
    "a chain of both": noise(2, "OGG", "VORBIS") + noise(4, "OGG", "OPUS"),
    "FLAC from a pipe": stating(0, FLAC),
    "FLAC with the largest total": stating(2**32 - 1, FLAC),
    "WAV whose sizes were not filled in": b"RIFF" + bytes(4) + WAV[8:40] + bytes(4) + WAV[44:],
}


@pytest.mark.parametrize("case", MISLEADING)
def test_a_length_is_counted_and_a_rerun_corrects_one_taken_from_a_header(lab, case):
    files = {"t.csv": "id,wav,duration\na,a.wav,6\n", "a.wav": MISLEADING[case]}
    assert lab.load(files)["a"][KEY] == 6
    lab.store.branch("main").attach("import", {"id": ["a"], "duration": [3606.0]}, replace=True)
    assert (lab.load({})["a"][KEY], lab.report.unchanged, lab.report.notes) == (6, 1, [])


@pytest.mark.parametrize("data", [OPUS, VORBIS], ids=["Opus", "Vorbis"])
def test_a_recording_that_stops_after_a_whole_page_has_the_length_that_is_left(lab, data):
    assert 1 < lab.load({"a.wav": data[: data.rindex(b"OggS", 0, len(data) * 2 // 3)]})["a.wav"][KEY] < 5


def test_a_correction_measures_the_parts_of_recordings_that_were_found_by_name(lab):
    stm = "r 1 ann 0.0 0.5 old\nr 1 ann 0.5 2.0 same\n"
    rows = lab.load({"t.stm": stm, "r.wav": wav(0, 2)}, into="new", whole_recordings=True)
    table = lab.store.snapshot("new").scan().read_all()
    lab.store.create_branch("main").import_rows(table.select([c for c in table.column_names if "/" not in c]))
    lab.store.branch("main").attach("p", {"id": list(rows), "k": [1, 1]})
    found = lab.load({"t.stm": stm.replace("old", "same")}, whole_recordings=True, replace=True)
    assert found == {sample: row | {"text": "same", "p/k": 1} for sample, row in rows.items()}
    assert sorted(row[KEY] for row in found.values()) == [0.5, 1.5]


def test_a_length_that_cannot_be_known_is_not_recorded(lab):
    data = noise(1, "RF64")
    assert KEY not in lab.load({"a.wav": data[:20] + bytes(24) + data[44:]})["a.wav"]


@pytest.mark.parametrize("total", [0, 2**32 - 1])
def test_flac_with_no_total_is_cut_where_it_should_be(lab, total):
    files = {"t.csv": "id,wav,start,end\na,r.flac,1,\nb,r.flac,3,4\n"}
    rows = lab.load(files | {"r.flac": stating(total, encode(ramp(2), "FLAC"))}, times="seconds")
    assert decode(rows["a"]["payload"]) == list(range(8000, 16000))
    assert "lasts 2 s" in lab.complaints()
