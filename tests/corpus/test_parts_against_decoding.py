"""Every length and every part goes by one clock: that of decoding the recording from its start."""

import io
import random
import struct
from functools import cache

import numpy as np
import pytest
import soundfile
from corpora import RATE, Lab, encode, jsonl, wav
from recordings import heard, made, remuxed, sweep

from hedgerow.corpus import cutting, export_snapshot, sound
from hedgerow.corpus.model import Segment

KEY, TAG = "import/duration", b"ID3\4\0\0\0\0\0\x10" + bytes(16)
OPUS = made("ogg", "libopus", 8, 48_000)


@pytest.fixture
def lab(tmp_path):
    return Lab(tmp_path)


@cache
def written(*kind):
    return encode(sweep(8), *kind)


def read(data):
    with soundfile.SoundFile(io.BytesIO(data)) as file:
        file.seekable = lambda: False
        return file.read(1 << 20), file.samplerate


def from_time_zero(data):
    whole, rate = heard(data)
    return whole[-soundfile.info(io.BytesIO(data)).frames :], rate


def as_first_made(_):
    return read(OPUS)


def gap(seconds):
    return seconds + 3 * (seconds > 2)


def padded_wav():
    data = ((sweep(8) * 2**23).astype("<i4") << 8).tobytes()
    body = (
        b"WAVEfmt " + struct.pack("<IHHIIHH4sI", 16, 1, 1, RATE, 4 * RATE, 4, 24, b"data", len(data)) + data
    )
    return b"RIFF" + struct.pack("<I", len(body)) + body


LOSSLESS = {
    "FLAC": (read, lambda: written("FLAC", "PCM_24")),
    "ALAC of 20 bits": (read, lambda: written("CAF", "ALAC_20")),
    "ALAC of 24 bits": (read, lambda: written("CAF", "ALAC_24")),
    "ALAC in M4A": (heard, lambda: remuxed(written("CAF", "ALAC_24"), "mp4", float)),
    "24 bits in 32": (read, padded_wav),
    "doubles": (read, lambda: written("WAV", "DOUBLE")),
    "GSM in WAV": (read, lambda: written("WAV", "GSM610")),
    "ADPCM in WAV": (read, lambda: written("WAV", "IMA_ADPCM")),
    "FLAC in Ogg": (heard, lambda: made("ogg", "flac", 8)),
}
KINDS = LOSSLESS | {
    "Vorbis": (read, lambda: remuxed(written("OGG"), "ogg", float)),
    "Vorbis with a long last page": (read, lambda: encode(sweep(7.5), "OGG")),
    "Vorbis with a gap": (read, lambda: remuxed(written("OGG"), "ogg", gap)),
    "quiet Vorbis with a gap": (read, lambda: remuxed(encode(sweep(8) / 200, "OGG"), "ogg", gap)),
    "trimmed Vorbis": (
        from_time_zero,
        lambda: remuxed(written("OGG"), "ogg", lambda at: at - 1.8 if at > 1 else None),
    ),
    "Opus": (read, lambda: written("OGG", "OPUS")),
    "Opus with a gap": (read, lambda: remuxed(written("OGG", "OPUS"), "ogg", gap)),
    "Opus that starts late": (as_first_made, lambda: remuxed(OPUS, "ogg", lambda at: at + 0.007)),
    "joined Opus": (
        as_first_made,
        lambda: remuxed(OPUS, "ogg", lambda at: at - np.clip(int(at * 4) - 6, 0, 18) / 100),
    ),
    "MP3": (read, lambda: written("MP3")),
    "MP3 in WAV": (heard, lambda: made("wav", "libmp3lame", 8, 24_000)),
    "captured MP3": (heard, lambda: TAG + written("MP3")[1000:]),
    "M4A": (heard, lambda: made("mp4", "aac", 8)),
    "two tracks": (
        heard,
        lambda: made("mp4", "aac", 8, tracks=2, movflags="empty_moov", frag_duration="999999"),
    ),
    "joined AAC": (heard, lambda: (TAG + made("adts", "aac", 2)) * 4),
    "a piece of WebM": (heard, lambda: remuxed(made("webm", "libopus", 8), "webm", lambda at: at + 5)),
    "WebM with a gap": (heard, lambda: remuxed(made("webm", "libopus", 8), "webm", gap)),
    "a piece of WMA": (heard, lambda: remuxed(made("asf", "wmav2", 8), "asf", lambda at: at + 5)),
}


def parts(lab, data, times, **options):
    lines = ({"id": str(start), "path": "r.mp3", "start": start, "end": end} for start, end in times.items())
    return lab.load({"t.jsonl": jsonl({"id": "all", "path": "r.mp3"}, *lines), "r.mp3": data}, **options)


@pytest.mark.parametrize("kind", KINDS)
def test_lengths_and_parts_are_those_of_a_whole_decoding(lab, kind):
    (decode, make), draw = KINDS[kind], random.Random(kind)
    whole, rate = decode(data := make())
    seconds = len(whole) / rate
    times = {(start := draw.randrange(int(seconds * 100) - 60) / 100): start + 0.5 for _ in range(20)}
    rows = parts(lab, data, times | {0.0: 0.5, round(seconds - 0.3, 2): round(seconds - 0.1, 2), 3.005: -1})
    assert not lab.complaints()
    assert rows.pop("all")[KEY] == pytest.approx(seconds, abs=0.02)
    for row in rows.values():
        part, wanted = read(row["payload"])[0], whole[round(row["start"] * rate) :]
        end = seconds if row["end"] == -1 else row["end"]
        assert row[KEY] == len(part) / rate == pytest.approx(end - row["start"], abs=0.02)
        assert np.abs(part - wanted[: len(part)]).max() <= (
            0 if kind in LOSSLESS else np.abs(whole).max() / 50
        ), row["start"]
    lab.load({})
    assert lab.report.unchanged == len(rows) + 1


@pytest.mark.parametrize("kind", ["M4A", "joined AAC", "a piece of WebM", "captured MP3"])
def test_a_nemo_duration_is_the_beginning_of_any_kind(lab, kind):
    files = {
        "m.json": jsonl({"audio_filepath": "r.wav", "duration": 2}),
        "r.wav": KINDS[kind][1]().removeprefix(TAG),
    }
    assert lab.load(files)["r.wav"][KEY] == 2


@pytest.mark.parametrize("kind", [("MP3",), ("OGG",), ("OGG", "OPUS")])
def test_a_part_that_a_seek_cuts_rightly_keeps_the_bytes_that_earlier_releases_stored(kind):
    for first in range(1000, 40_000, 3001):
        lead = first if kind == ("MP3",) else 0
        with soundfile.SoundFile(io.BytesIO(written(*kind))) as file:
            file.seek(first - lead)
            stored = np.rint(file.read(lead + 4000, "float32")[lead:] * 32768).astype("<i2")
        assert cutting.cut(written(*kind), Segment(b"", first / RATE, 0.5))[44:] == stored.tobytes()


@pytest.mark.parametrize("kind", ["Vorbis", "Opus"])
def test_a_part_beyond_damage_is_reported_and_not_shifted(lab, kind):
    data = bytearray(KINDS[kind][1]())
    data[len(data) // 2 : len(data) // 2 + 8] = bytes(8)
    assert list(parts(lab, bytes(data), {5.0: 5.5})) == [] and lab.report.left_out == 2


def test_a_recording_that_changes_its_rate_is_measured_and_not_cut(lab):
    rows = parts(lab, made("adts", "aac") + made("adts", "aac", rate=16_000), {4.0: 4.5})
    assert list(rows) == ["all"] and rows["all"][KEY] == pytest.approx(6.25, abs=0.1)
    assert "changes its format" in lab.complaints()


def test_of_joined_streams_only_the_first_is_cut(lab):
    rows = parts(lab, written("OGG") + encode(sweep(3), "OGG"), {1.0: 1.5, 9.0: 9.5})
    assert rows.keys() == {"all", "1.0"} and lab.report.left_out == 1


@pytest.mark.parametrize("is_removed", [False, True])
def test_a_part_that_an_earlier_release_cut_wrongly_keeps_its_id(lab, is_removed):
    data, id = KINDS["Vorbis with a gap"][1](), "r.wav@7.0+0.5"
    wrong, right = (cutting.cut(data, Segment(b"", 7, 0.5, by_seek=each)) for each in (True, False))
    lab.store.create_branch("main").import_rows({"id": [id], "payload": [wrong], "start": [7.0]})
    lab.store.branch("main").remove([id] * is_removed)
    rows = lab.load({"t.csv": "path,start,end\nx/r.wav,7.0,7.5\n", "x/r.wav": data})
    assert wrong != right and list(rows) == [id] * (not is_removed) and lab.report.left_out == 1


def test_a_recording_whose_decoder_goes_by_another_clock_is_not_cut(lab):
    data = remuxed(written("OGG", "OPUS"), "ogg", lambda at: at - 1.8 if at > 1 else None)
    assert list(parts(lab, data, {2.0: 2.5})) == ["all"] and "cannot be cut exactly" in lab.complaints()


def test_a_recording_is_decoded_once_for_all_its_parts(lab, monkeypatch):
    calls, blocks = [], cutting._blocks
    monkeypatch.setattr(cutting, "_blocks", lambda *args: calls.append(1) or blocks(*args))
    assert len(parts(lab, written("OGG"), {n / 10: n / 10 + 0.1 for n in range(70)})) == 71 and calls == [1]


def test_a_playlist_leads_to_no_other_file(lab, monkeypatch):
    lab.load({"other.wav": written("WAV")}, into="other")
    monkeypatch.chdir(lab.folder)
    assert sound.seconds_of(b"ffconcat version 1.0\nfile other.wav\n") is None


def test_a_length_that_an_earlier_release_took_from_a_header_stays(lab):
    stated = lab.load({"a.webm": made("webm", "libopus")})["a.webm"][KEY] + 0.008
    lab.store.branch("main").attach("import", {"id": ["a.webm"], "duration": [stated]}, replace=True)
    assert (lab.load({})["a.webm"][KEY], lab.report.unchanged, lab.report.notes) == (stated, 1, [])


@pytest.mark.parametrize("format", ["nemo", "lhotse"])
def test_an_export_has_every_clip_of_known_length(lab, tmp_path, format):
    lab.load({"a.m4a": made("mp4", "aac"), "b.webm": made("webm", "libopus"), "c.ogg": written("OGG") * 2})
    report = export_snapshot(lab.store.snapshot("main"), tmp_path / "out", format=format)
    assert (report.done, report.left_out) == (3, 0)
    assert [note.partition(":")[0] for note in report.notes if "libsndfile" in note] == ["c.ogg"] * (
        format == "lhotse"
    )


def test_a_nemo_start_is_questioned_on_any_line(lab):
    lines = [{"audio_filepath": "r.wav", "offset": n / 100, "duration": 1.0} for n in range(100)]
    late = {"audio_filepath": "s.wav", "start": 2.0, "duration": 1.0}
    assert "s.wav" not in lab.load({"m.json": jsonl(*lines, late), "r.wav": wav(0, 4), "s.wav": wav(1, 4)})
    assert "NeMo would ignore its start" in lab.complaints()
