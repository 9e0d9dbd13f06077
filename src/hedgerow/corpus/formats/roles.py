"""Which columns of a free-form table are its id, its audio and its segment.

`--audio-column` and `--id-column` name other columns. Every file must have the latter. An `id` that is not
the id, or a made column whose name is taken, gains `source_`, and `/` in a name becomes `.`. An id column
that repeats stops the import, unless you named it. `segment_id` and `sid` are no ids if they repeat, hold
numbers, or are these rows' columns on the branch.

A line such as `Total`, with no words or clip, is reported, unless the branch has that id or you pass
`--id-column`.
"""

from __future__ import annotations

import os
import re
from collections.abc import Collection, Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any

from hedgerow.corpus import tree
from hedgerow.corpus.formats.clips import Finder
from hedgerow.corpus.model import (
    Audio,
    BadRow,
    Guess,
    NotManifest,
    Reading,
    Recording,
    Row,
    Time,
    Timed,
    as_id,
)
from hedgerow.corpus.names import (
    AUDIO_COLUMNS,
    CLIP_ID_COLUMNS,
    ID_COLUMNS,
    chosen_column,
    find_column,
    folded,
    is_audio_file,
)
from hedgerow.corpus.times import TimeColumns, as_seconds, start_column
from hedgerow.errors import InvalidInput

Columns = Mapping[str, Any]  # each name, with a value from the first rows, or None
_NO_VALUE = re.compile(r"(?i)\W*(n/?a|nan|null|none|inf|infinity)?\s*")
_SPEECHBRAIN_OPTION = re.compile(r"\b(start|stop):(\d+)")


def segment_id(name: str, start: float, duration: float | None) -> str:
    return f"{name}@{start}" if duration is None else f"{name}@{start}+{duration}"


def _part_id(name: str, part: Timed) -> str:
    start, stated = part.start.value, part.duration
    return segment_id(name, start, stated.value if stated else part.end and round(part.end.value - start, 9))


def is_metadata(path: Path) -> bool:
    """Whether this is the table of a Hugging Face audio folder."""
    return path.name.lower() in ("metadata.csv", "metadata.jsonl", "metadata.parquet")


def columns_of(names: Collection[str], records: Collection[Mapping[str, Any]]) -> dict[str, Any]:
    values = {name: [record[name] for record in records if record.get(name)] for name in names}
    return {name: min(each, key=_dullness, default=None) for name, each in values.items()}


def _dullness(value: Any) -> tuple[bool, bool]:
    """An audio file's name says most about its column, and a word for no value least."""
    return not _names_audio(value), isinstance(value, str) and _NO_VALUE.fullmatch(value) is not None


def _file_in(value: Any) -> Any:
    """Hugging Face and SpeechBrain put the path inside an object."""
    if isinstance(value, dict):
        return next((value[key] for key in ("path", "file", "files") if key in value), None)
    return value


def _names_audio(value: Any) -> bool:
    if isinstance(value, dict) and "bytes" in value:
        return True
    return isinstance(file := _file_in(value), str) and is_audio_file(file.rstrip())


def audio_column(columns: Columns, path: Path, reading: Reading) -> str | None:
    """The column with a usual name, unless another plainly holds audio files and it does not."""
    if reading.keys:
        return None
    if reading.options.audio_column:
        return chosen_column(columns, reading.options.audio_column)
    usual = find_column(columns, [*AUDIO_COLUMNS, *(name for name in columns if name.endswith("_file_name"))])
    holding = [name for name, value in columns.items() if _names_audio(value) and name]
    if any(map(is_audio_file, columns)):  # then that is a row, not a header
        holding = []
    if (key := find_column(holding, ID_COLUMNS)) and (
        usual or len(holding) > 1 or not _is_beside(columns[key], path)
    ):
        holding.remove(key)
    embedded = [name for name in holding if isinstance(columns[name], dict) and "bytes" in columns[name]]
    if (
        usual
        and len(embedded) == 1
        and isinstance(columns[usual], str)
        and not _is_beside(columns[usual], path)
    ):
        return embedded[0]  # the path is where it once was
    if usual and (usual in holding or not holding or not isinstance(columns[usual], str)):
        return usual
    if usual and (_is_beside(columns[usual], path) or columns[usual].rstrip().endswith("|")):
        return usual
    chosen = find_column(holding, AUDIO_COLUMNS)
    if not chosen and len(holding) > 1 and reading.options.audio:
        raise InvalidInput(
            f"{path}: {' and '.join(map(repr, holding))} all name audio; choose with --audio-column"
        )
    return chosen or next(iter(holding), None)


def _is_beside(value: Any, path: Path) -> bool:
    is_text = isinstance(value, str) and value.lower().endswith(
        (".txt", ".lab", ".json", ".mid", ".textgrid")
    )
    file = os.path.join(path.parent, value) if isinstance(value, str) and not is_text else ""
    return bool(tree.exists(file)) and not os.path.isdir(file)


def id_column(columns: Columns, path: Path, reading: Reading) -> str | None:
    """The id, or else the column that names the audio file."""
    if chosen := reading.by_path.get(str(path), reading.options.id_column):
        return chosen_column(columns, chosen)
    preferred = ["file_name"] if is_metadata(path) else []
    if found := find_column(columns, [*preferred, *ID_COLUMNS]):
        return found
    file = find_column(columns, AUDIO_COLUMNS[1:]) or audio_column(columns, path, reading)
    clip = find_column(columns, CLIP_ID_COLUMNS)
    if not file or not clip:
        return file or clip
    is_name = isinstance(value := columns[clip], str) and not value.isdigit()
    is_speaker = (
        clip.lower() == "sid" and not start_column(columns) and value != tree.stem(str(columns[file]))
    )
    return (
        clip
        if is_name and not is_speaker and not reading.naming.is_ordinary(path, clip, clip, value)
        else file
    )


def require_columns(columns: Columns, path: Path, reading: Reading) -> None:
    listed = ", ".join(f"{name!r:.40}" for name in list(columns)[:20])
    wanted = reading.options
    if id_column(columns, path, reading) is None:
        cause = f"no column {wanted.id_column!r}" if wanted.id_column else "no id column"
        raise NotManifest(f"{path}: there is {cause} among {listed}; name it with --id-column")
    if wanted.audio_column and audio_column(columns, path, reading) is None:
        raise NotManifest(f"{path}: there is no column {wanted.audio_column!r} among {listed}")


class Roles:
    """Makes rows from the records of one file that have these columns."""

    def __init__(self, columns: Columns, path: Path, reading: Reading, locate: Finder) -> None:
        self.id = id_column(columns, path, reading)
        self.audio = audio_column(columns, path, reading)
        self.locate = locate
        self.embedded = False  # each row holds its own audio
        self._by_id = not self.audio and locate.has_clips_for(columns.get(str(self.id)))
        self._id_as_path = str(self.audio).lower() in ID_COLUMNS and not reading.options.audio_column
        if self.id:
            reading.id_columns.add((str(path), folded(self.id)))
        if self.id and not reading.options.id_column and not reading.keys:
            reading.guessed_ids[str(path)] = self.id, self.audio
        self._by_path = str(path) in reading.by_path
        timed = columns if self.audio or self._by_id or self._by_path else {}
        times = TimeColumns(timed, replace(reading, notes={}) if self._by_path else reading)
        self.times = times if times.start else None
        self._options = f"{self.audio}_opts" if f"{self.audio}_opts" in columns else None
        # Audio folders repeat their file names from one split to the next.
        folder = path.parent.relative_to(reading.root).as_posix()
        self.folder = "" if folder == "." else f"{folder}/"
        self._prefix = self.folder if is_metadata(path) and (self.id == self.audio or self._by_path) else ""

    def row(self, record: dict[str, Any], line: int, recording: Recording | None = None) -> Row:
        """Takes the id out of the record. `recording` stands in for the file that it names."""
        if self.id is None:
            raise BadRow("it has no id")
        sample = as_id(_file_in(record[self.id]) if self.id == self.audio != "id" else record.pop(self.id))
        if self._by_path:
            part = self.times.audio(record, sample) if self.times and sample else None
            sample = _part_id(sample, part) if isinstance(part, Timed) else sample
        audio: Audio = recording
        if self.audio or self._by_id:
            written = record.get(self.audio, sample) if self.audio else None
            if recording is None and self._by_id:
                recording = self.locate.needed(sample)
            elif recording is None:
                file = _file_in(written)
                recording = self.locate(file) if self.embedded else self.locate.find(file, sample)
                if self._id_as_path and not isinstance(recording, Guess):
                    recording = Guess(recording, by_id=True)
            audio = recording
            if self._options and (given := _SPEECHBRAIN_OPTION.findall(str(record.get(self._options)))):
                audio = _in_samples(recording, dict(given))
            elif isinstance(written, dict) and "path" not in written and written.keys() & {"start", "stop"}:
                audio = _in_samples(recording, written)
            elif self.times:
                audio = self.times.audio(record, recording)
        # A clip that is embedded has a path of its own. Its id has only ever had `start` or `offset` added.
        is_own = self.embedded and not (self.times and self.times.names[0] in ("offset", "start"))
        if isinstance(audio, Timed) and self.id == self.audio and sample and not is_own:
            sample = _part_id(sample, audio)
        return Row(sample and self._prefix + sample, record, audio, line)


def _in_samples(recording: Recording, times: Mapping[str, Any]) -> Timed:
    """As SpeechBrain reads them: no `stop`, or one equal to `start`, is the end of the file."""
    start, stop = (as_seconds(times.get(name) or 0, name) for name in ("start", "stop"))
    return Timed(
        recording, Time(start, "samples"), None if stop in (0, start) else Time(stop, "samples"), None
    )
