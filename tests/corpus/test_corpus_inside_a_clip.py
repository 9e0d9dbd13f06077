"""What a clip's first header does not tell: damage, another rate, and which speaker each channel is for."""

import io
import random

import av
import numpy as np
import pytest
from corpora import RATE, encode, jsonl
from recordings import heard, made, sweep
from test_corpus_cut_short import CLIPS, CORPORA
from test_parts_against_decoding import KEY, lab, parts, read, written  # noqa: F401

from hedgerow.corpus import cutting, sound
from hedgerow.corpus.model import Segment

# ruff: noqa: F811
CHECKED = "FLAC", "OGG", "OGG OPUS"


def flipped(data, at=None):
    at = len(data) // 2 if at is None else at
    return data[:at] + bytes([data[at] ^ 16]) + data[at + 1 :]


@pytest.mark.parametrize("corpus", ["folder", "nemo", "tar", "parquet"])
@pytest.mark.parametrize("kind", CHECKED)
def test_a_clip_that_fails_its_checksum_is_reported(lab, kind, corpus):
    assert lab.load(CORPORA[corpus](flipped(CLIPS[kind]))) == {} and "checksum" in lab.complaints()
    assert lab.load(CORPORA[corpus](CLIPS[kind] + b"TAG" + b"x" * 125))


@pytest.mark.parametrize("kind", CHECKED)
def test_damage_shows_anywhere_in_the_audio(kind):
    data = written(*kind.split())
    pages = [at for at in range(1, len(data)) if data.startswith(b"OggS", at)][:-1]
    for at in *pages, *random.Random(0).sample(range(200, len(data)), 100):
        assert sound.is_damaged(each := flipped(data, at)) or sound.is_cut_short(each), at
    assert not sound.is_damaged(data) and not sound.is_damaged(data + data)


def test_flac_from_a_pipe_that_ends_inside_a_frame_is_reported(lab):
    piped = CLIPS["FLAC"][:22] + bytes(4) + CLIPS["FLAC"][26:]
    assert list(lab.load({"a.flac": piped, "b.flac": piped[:20_000]})) == ["a.flac"]


def test_a_sound_part_of_damaged_flac_is_still_cut(lab):
    assert list(parts(lab, flipped(written("FLAC")), {0.5: 1.0, 3.0: 5.0})) == ["0.5"]


@pytest.mark.parametrize("rates", [(48_000, 44_100), (16_000, 32_000, 16_000)])
def test_an_mp3_that_changes_its_rate_is_measured_whole_and_cut_up_to_there(lab, rates):
    pieces = [made("mp3", "libmp3lame", 3, rate) for rate in rates]
    rows = parts(lab, b"".join(pieces), {1.0: 1.5, 2.5: 3.5, 4.0: 4.5})
    assert list(rows) == ["all", "1.0"] and lab.complaints().count("changes its rate") == 2
    assert rows["all"][KEY] == pytest.approx(3 * len(rates), abs=0.1 * len(rates))
    assert (
        np.abs(read(rows["1.0"]["payload"])[0] - heard(pieces[0])[0][rates[0] :][: rates[0] // 2]).max()
        < 0.001
    )


def opus(samples, layout, family):
    file = io.BytesIO()
    with av.open(file, "w", "ogg") as out:
        stream = out.add_stream("libopus", RATE, layout=layout, options={"mapping_family": family})
        frame = av.AudioFrame.from_ndarray(np.float32(samples).reshape(1, -1), "flt", layout)
        frame.rate, frame.pts = RATE, 0
        out.mux([*stream.encode(frame), *stream.encode(None)])
    return file.getvalue()


def by_loudness(samples):
    return np.argsort(samples.std(axis=0)).tolist()


@pytest.mark.parametrize("layout", ["3.0", "quad", "5.0", "5.1", "6.1", "7.1"])
def test_a_part_of_surround_audio_has_the_order_of_wav(layout):
    every = list(range(av.AudioLayout(layout).nb_channels))
    samples = np.outer(sweep(1), 0.6 ** np.array(every[::-1]))
    for family in "1", "255":
        assert (
            by_loudness(read(cutting.cut(opus(samples, layout, family), Segment(b"", 0.2, 0.5)))[0]) == every
        )
    with av.open(io.BytesIO(vorbis := encode(samples, "OGG"))) as file:
        whole = np.concatenate([frame.to_ndarray().T for frame in file.decode()])
    assert by_loudness(read(cutting.cut(vorbis, Segment(b"", 0.2, 0.5)))[0]) == by_loudness(whole)
    for segment in Segment(b"", 0.2, 0.5, tuple(every)), Segment(b"", 0.2, 0.5, by_seek=True):
        assert by_loudness(read(cutting.cut(vorbis, segment))[0]) == every


@pytest.mark.parametrize("is_removed", [False, True])
def test_a_clip_that_an_earlier_release_stored_whole_is_known_under_a_longer_path(lab, is_removed):
    data = made("mp4", "aac")
    lab.store.create_branch("main").import_rows({"id": ["a.m4a"], "payload": [data], "duration": [2.0]})
    lab.store.branch("main").remove(["a.m4a"] * is_removed)
    rows = lab.load({"m.json": jsonl({"audio_filepath": "x/a.m4a", "duration": 2.0}), "x/a.m4a": data})
    assert list(rows) == ["a.m4a"] * (not is_removed) and lab.report.left_out == 1


@pytest.mark.parametrize("second", [1, 4])
def test_flac_whose_frames_were_joined_is_measured_and_cut_whole(lab, second):
    one, two = (encode(sweep(seconds), "FLAC") for seconds in (2, second))
    rows = parts(lab, one + two[two.index(b"\xff\xf8", 42) :], {0.5: 1.0, 1.5: 2.5})
    assert rows["all"][KEY] == 2 + second and not lab.complaints()
    assert (
        read(rows["1.5"]["payload"])[0] == np.r_[read(one)[0], read(two)[0]][3 * RATE // 2 :][:RATE]
    ).all()


def test_the_first_track_of_ogg_counts_whatever_its_codec():
    with av.open(file := io.BytesIO(), "w", "ogg") as out:
        for seconds, stream in enumerate(
            [out.add_stream(it, RATE, layout="mono") for it in ("flac", "libopus")], 1
        ):
            frame = av.AudioFrame.from_ndarray(np.float32(sweep(seconds))[None], "flt", "mono")
            frame.rate, frame.pts = RATE, 0
            out.mux([*stream.encode(frame), *stream.encode(None)])
    assert sound.seconds_of(file.getvalue()) == 1


def test_a_cut_that_numbers_all_its_channels_keeps_their_order(lab):
    source = {"type": "file", "channels": [0, 1, 2], "source": "r.ogg"}
    recording = {"id": "r", "sources": [source], "sampling_rate": RATE, "duration": 1}
    cut = {
        "id": "a",
        "start": 0.2,
        "duration": 0.5,
        "channel": [0, 1, 2],
        "recording": recording,
        "type": "MultiCut",
    }
    rows = lab.load(
        {"c.jsonl": jsonl(cut), "r.ogg": encode(np.outer(sweep(1), [0.2, 0.5, 1]), "OGG")}, "c.jsonl"
    )
    assert by_loudness(read(rows["a"]["payload"])[0]) == [0, 1, 2]


def test_the_first_of_two_vorbis_streams_is_cut_whatever_the_channels_of_the_second(lab):
    assert "1.0" in parts(lab, written("OGG") + encode(np.outer(sweep(3), [1, 1]), "OGG"), {1.0: 1.5})
