"""The audio that is stored is the audio that a row means."""

import io
import json

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
import soundfile
from corpora import RATE, decode, encode, jsonl, parquet, ramp, wav

from hedgerow.corpus import sound

TALK = wav(0, 4)


def spans(rows):
    """The first sample and the length of each payload, which for a ramp say what was cut."""
    return [(samples[0], len(samples)) for samples in (decode(row["payload"]) for row in rows.values())]


@pytest.mark.parametrize(
    ("names", "cells"),
    [
        ("start,stop", "0.5,1.5"),
        ("Start,End", "0.5,1.5"),
        ("start_time,end_time", "0.5,1.5"),
        ("BeginTime,EndTime", "0.5,1.5"),
        ("starttime,endtime", "0.5,1.5"),
        ("Start (s),Duration (s)", "0.5,1"),
        ("segment_start,segment_end", "0.5,1.5"),
        ("onset,offset", "0.5,1.5"),
        ("offset,length", "0.5,1"),
        ("from,to", "00:00:00.500,0:01.5"),
        ("start_ms,end_ms", "500,1500"),
        ("start_ms,end", "500,1500"),
        ("start_sample,duration_sec", "4000,1"),
        ("start,end,length", "0.5,1.5,57"),
        ("start,stop,duration", "4000,12000,4.0"),
        ("start,stop,duration", "4000.0,12000.0,4.0"),
        ("wav_opts,duration", "start:4000 stop:12000,1"),
    ],
)
def test_a_segment_is_cut_whatever_its_columns_are_called(lab, names, cells):
    assert spans(lab.load({"t.csv": f"id,wav,{names}\nu,r.wav,{cells}\n", "r.wav": TALK})) == [(4000, 8000)]


@pytest.mark.parametrize("name", ["t.jsonl", "t.parquet"])
def test_samples_are_counted_in_typed_tables_too(lab, name):
    row = {"id": "u", "audio": "r.wav", "startTime": 8000, "endTime": 16000}
    data = jsonl(row) if name == "t.jsonl" else parquet(**{key: [value] for key, value in row.items()})
    assert lab.load({name: data, "r.wav": TALK}) == {}
    assert "--times" in lab.complaints()
    assert spans(lab.load({}, times="samples")) == [(8000, 8000)]


def test_nemos_header_says_that_whole_numbers_are_seconds(lab):
    table = "audio_filepath,offset,duration\nr.wav,1,1\n"
    assert spans(lab.load({"t.csv": table, "r.wav": TALK})) == [(8000, 8000)]


@pytest.mark.parametrize(
    ("names", "cells", "cause", "option", "span"),
    [
        ("start,end", "1000,2000", "ms or samples", {"times": "ms"}, (8000, 8000)),
        ("start,end", "1000,2000", "ms or samples", {"times": "samples"}, (1000, 1000)),
        ("start,end", "1,2", "--times", {"times": "seconds"}, (8000, 8000)),
        ("start,end", "0,2", "--times", {"times": "ignore"}, (0, 32000)),
        ("start,end", "8000,16000", "--times", {"times": "samples"}, (8000, 8000)),
        ("start,end", "1000.0,2000.0", "--times", {"times": "ms"}, (8000, 8000)),
        ("start,duration", "1,1.5", "--times", {"times": "seconds"}, (8000, 12000)),
        ("start_ms,duration", "1000,2", "--times", {"times": "seconds"}, (8000, 16000)),
        ("start,end,duration", "1000,2000,1.0", "--times", {"times": "ms"}, (8000, 8000)),
        ("start,end,duration", "8000,16000,8000", "--times", {"times": "samples"}, (8000, 8000)),
        ("start_frame,end_frame", "8000,16000", "frames", {"times": "samples"}, (8000, 8000)),
        ("start,upto", "0.5,1.5", "no end", {"time_columns": ["start", "upto"]}, (4000, 8000)),
        ("start,stop,duration", "1,2,1", "--times", {"times": "seconds"}, (8000, 8000)),
        ("start,stop,duration", "1000,2000,1000", "--times", {"times": "ms"}, (8000, 8000)),
        ("start", "0.5", "no end", {"times": "seconds"}, (4000, 28000)),
        (
            "start,end,duration",
            "0.5,1.5,3",
            "its duration is 3",
            {"time_columns": ["start", "end"]},
            (4000, 8000),
        ),
        ("start_frame,end_frame", "1,2", "frames", {"times": "seconds"}, (8000, 8000)),
        ("start,end", "100,200", "whole numbers", {"times": "ignore"}, (0, 32000)),
    ],
)
def test_ambiguous_times_are_reported_and_an_option_settles_them(lab, names, cells, cause, option, span):
    assert lab.load({"t.csv": f"id,wav,{names}\nu,r.wav,{cells}\n", "r.wav": TALK}) == {}
    assert cause in lab.complaints()
    assert spans(lab.load({}, **option)) == [span]


@pytest.mark.parametrize("name", ["t.csv", "t.jsonl", "t.parquet"])
@pytest.mark.parametrize("other", [(1, 2), (None, None), (None, 2), (1, None)])
def test_whole_floats_are_seconds_unless_an_empty_cell_made_them_floats(lab, name, other):
    frame = pd.DataFrame({"id": ["a", "b"], "wav": "r.wav", "start": [1, other[0]], "end": [3, other[1]]})
    is_full = None not in other
    frame = frame.astype({"start": float, "end": float}) if is_full else frame
    files = {
        "t.csv": frame.to_csv(index=False),
        "t.jsonl": frame.to_json(orient="records", lines=True),
        "t.parquet": frame.to_parquet(),
    }
    rows = lab.load({name: files[name], "r.wav": TALK})
    assert ("a" in rows, "--times" in lab.complaints()) == (is_full, not is_full)
    assert (8000, 16000) in spans(lab.load({}, times=None if is_full else "seconds"))


def test_a_row_with_no_end_may_start_at_a_whole_second(lab):
    rows = lab.load({"t.csv": "id,wav,start,end\na,r.wav,0.5,1\nb,r.wav,3,\n", "r.wav": TALK})
    assert spans(rows) == [(4000, 4000), (24000, 8000)]


def test_one_wild_row_does_not_change_the_unit(lab):
    rows = lab.load(
        {"t.csv": "id,wav,start,end\na,r.wav,0,0.5\nb,r.wav,1,2\nc,r.wav,8000,16000\n", "r.wav": TALK}
    )
    assert (spans(rows), lab.left_out()) == ([(0, 4000), (8000, 8000)], [("t.csv", 4)])


@pytest.mark.parametrize(
    ("names", "cells"),
    [("start_time,end_time", "2024-01-01 10:00:00,2024-01-01 10:00:04"), ("from,to", "en,de")],
)
def test_what_is_not_a_place_in_the_audio_does_not_cut_it(lab, names, cells):
    assert lab.load({"t.csv": f"id,wav,{names}\nu,r.wav,{cells}\n", "r.wav": TALK})["u"]["payload"] == TALK


def test_lhotse_is_checked_against_its_files(lab):
    sources = [{"type": "file", "channels": [0], "source": "r.wav"}]
    recording = {"id": "r", "sources": sources, "sampling_rate": RATE, "duration": 1}
    assert lab.load({"recordings.jsonl": jsonl(recording), "r.wav": TALK}) == {}
    assert "lasts longer" in lab.complaints()


@pytest.mark.parametrize("times", ["0.3,4.3", "61.5,65.52"])
def test_a_clip_that_is_already_cut_is_not_cut_again(lab, times):
    assert lab.load({"t.csv": f"id,wav,start,end\nu,r.wav,{times}\n", "r.wav": TALK})["u"]["payload"] == TALK
    assert lab.load({}, into="whole", whole_recordings=True)["u"]["payload_start"] == 0


def test_among_clips_that_are_cut_one_may_be_padded(lab):
    table = (
        "id,wav,begin_time,end_time\na,a.wav,0,3.8\nb,b.wav,5,9\nc,c.wav,9,13\nd,d.wav,20,24\ne,e.wav,1,2\n"
    )
    rows = lab.load({"t.csv": table} | {f"{name}.wav": TALK for name in "abcde"})
    assert spans(rows) == [(0, 32000)] * 4 + [(8000, 8000)]


def test_times_that_nemo_would_ignore_are_not_passed_over(lab):
    line = {"audio_filepath": "r.wav", "start_time": 0.5, "end_time": 1.5}
    assert spans(lab.load({"m.json": jsonl(line), "r.wav": TALK}, into="table")) == [(4000, 8000)]
    assert lab.load({"m.json": jsonl(line | {"duration": 1})}) == {}
    assert "--format jsonl" in lab.complaints()
    assert spans(lab.load({}, format="jsonl")) == [(4000, 8000)]


def test_a_recording_of_several_segments_is_never_taken_for_one(lab):
    rows = lab.load({"t.csv": "id,wav,start,end\na,r.wav,0,0.5\nb,r.wav,5,9\n", "r.wav": TALK})
    assert (list(rows), lab.left_out()) == (["a"], [("t.csv", 3)])


def test_a_toolkit_whose_offsets_are_in_the_file_reports_cut_clips(lab):
    assert (
        lab.load({"m.json": jsonl({"audio_filepath": "r.wav", "offset": 0.3, "duration": 4}), "r.wav": TALK})
        == {}
    )
    assert "--times ignore" in lab.complaints()
    assert spans(lab.load({}, times="ignore")) == [(0, 32000)]


@pytest.mark.parametrize("format", ["WAV", "FLAC", "AIFF"])
def test_a_nemo_duration_alone_is_the_start_of_the_file(lab, format):
    durations = {"a": 3.96, "b": 1.5, "c": 4, "d": 0}
    lines = [{"audio_filepath": name, "duration": seconds} for name, seconds in durations.items()]
    rows = lab.load({"m.json": jsonl(*lines)} | dict.fromkeys(durations, encode(ramp(4), format)))
    assert spans(rows) == [(0, 32000), (0, 12000), (0, 32000), (0, 32000)]
    whole = lab.load({}, into="whole", whole_recordings=True)
    assert [row["payload_start"] for row in whole.values()] == [None, 0, None, None]


def test_speechbrain_counts_samples_inside_its_objects(lab):
    files = [{"start": 8000, "stop": 8100}, {"start": 24000}, {"start": 0, "stop": 0}]
    manifest = {str(n): {"wav": {"file": "{data_root}/r.wav"} | times} for n, times in enumerate(files)}
    assert spans(lab.load({"m.json": json.dumps(manifest), "r.wav": TALK})) == [
        (8000, 100),
        (24000, 8000),
        (0, 32000),
    ]


def mp3(header):
    """Loud, then simple: its bit rate falls, so that without the header a guess from its size is too short."""
    noise = np.random.default_rng(0).uniform(-0.3, 0.3, 2 * RATE)
    data = encode(np.concatenate([noise, 0.3 * np.sin(np.arange(18 * RATE) * 0.1)]), "MP3")
    whole = soundfile.read(io.BytesIO(data))[0]
    # Without the header, nothing tells a decoder to drop the encoder's delay and its own.
    return (
        (data, whole) if header else (data[data.index(data[:2], 10) :], np.append(np.zeros(576 + 529), whole))
    )


@pytest.mark.parametrize("header", [True, False])
@pytest.mark.parametrize("embedded", [True, False])
def test_a_cut_of_an_mp3_equals_that_part_of_the_whole(lab, header, embedded):
    (data, whole), starts = mp3(header), [0.5, 1, 3.3, 9, 18.9]
    table = parquet(
        id=list("abcde"), audio=[data if embedded else "r.mp3"] * 5, start=starts, duration=[1] * 5
    )
    rows = lab.load({"t.parquet": table, "r.mp3": data}, "t.parquet")
    for start, row in zip(starts, rows.values(), strict=True):
        assert np.allclose(decode(row["payload"], "float64"), whole[round(start * RATE) :][:RATE], atol=1e-4)


@pytest.mark.parametrize(
    "kind", ["WAV PCM_24", "WAVEX FLOAT", "WAV ULAW", "FLAC", "MP3", "OGG VORBIS", "OGG OPUS"]
)
def test_lengths_agree_with_a_decoder_and_survive_damage(kind):
    rng = np.random.default_rng(0)
    clips = [
        encode(rng.uniform(-0.3, 0.3, (frames, channels)), *kind.split())
        for frames, channels in [(4001, 1), (9000, 2)]
    ]
    assert sound.lengths(pa.array([b"x", *clips])[1:]).seconds.tolist() == [4001 / RATE, 9000 / RATE]
    damaged = [clips[0][:size] for size in range(300)] + [
        clips[0][:at] + b"\xff" + clips[0][at + 1 :] for at in range(300)
    ]
    assert not (sound.lengths(pa.array(damaged)).seconds <= 0).any()


@pytest.mark.parametrize("cell", ["NaN", "inf"])
def test_a_first_row_with_no_time_does_not_hide_the_others(lab, cell):
    table = f"id,wav,begin_time,end_time\na,r.wav,{cell},0.5\nb,r.wav,0.5,0.75\n"
    rows = lab.load({"t.csv": table, "r.wav": wav(0, 1)})
    assert (decode(rows["b"]["payload"]), lab.left_out()) == (list(range(4000, 6000)), [("t.csv", 2)])
