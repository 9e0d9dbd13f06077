"""JSON Lines of any shape, which covers Emilia and the metadata of audio folders.

In JSON, a recording with no transcript may list its clips, as in `segments`. Each is a sample with the
recording's columns, whose id and duration become `recording_id` and `recording_duration`. A document around
the list of recordings gives no columns, and a second list stops the import.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator
from functools import lru_cache
from itertools import islice
from pathlib import Path
from typing import Any

from hedgerow.api.limits import MAX_COLUMNS
from hedgerow.corpus import text
from hedgerow.corpus.formats.clips import Finder
from hedgerow.corpus.formats.roles import Roles, audio_column, columns_of, require_columns
from hedgerow.corpus.model import BadRow, Item, Problem, Reading, Row, Unreadable
from hedgerow.corpus.names import (
    AUDIO_COLUMNS,
    CLIP_ID_COLUMNS,
    ID_COLUMNS,
    SECONDS_COLUMNS,
    SPEAKER_COLUMNS,
    TEXT_COLUMNS,
    find_column,
    free_name,
    is_named_text,
)
from hedgerow.corpus.times import TimeColumns, start_column
from hedgerow.errors import InvalidInput

_USUAL = (*ID_COLUMNS, *AUDIO_COLUMNS, *TEXT_COLUMNS, *SPEAKER_COLUMNS, *SECONDS_COLUMNS)


def rows_of(
    path: Path, reading: Reading, make: Callable[[dict[str, Any], int], Row], nesting: Nesting | None = None
) -> Iterator[Item]:
    """A row, or a problem, for each object of the file."""
    items = text.json_objects(path, reading.options)
    for item in nesting.clips(items) if nesting and nesting.key else items:
        if isinstance(item, Problem):
            yield item
            continue
        try:
            row = make(item.value, item.line)
        except BadRow as error:
            yield Problem(str(path), item.line, str(error))
        else:
            row.size += item.size
            yield row


def first_keys(path: Path, reading: Reading) -> dict[str, Any]:
    """The columns of the first objects, enough to tell what a file is even if some lines are broken."""
    items = [item for item, _ in zip(text.json_objects(path, reading.options), range(20), strict=False)]
    records = [item.value for item in items if not isinstance(item, Problem)]
    if items and not records:
        raise InvalidInput(str(items[0]))
    return columns_of(dict.fromkeys(key for record in records for key in record), records)


class Nesting:
    """A recording with no transcript of its own may list its clips, each with a start, and words or a name."""

    def __init__(self, columns: dict[str, Any], path: Path, reading: Reading) -> None:
        self.columns, self.key, self._path = columns, "", path
        self._reading, audio = reading, audio_column(columns, path, reading)
        if not audio or any(map(is_named_text, columns)) or start_column(columns):
            return
        lists = {name: value for name, value in columns.items() if _lists_clips(value)}
        if (
            len(lists) != 1
            or reading.options.times == "ignore"
            or lists.keys() & reading.options.types.keys()
        ):
            return
        [(key, clips)] = lists.items()
        if not reading.naming.is_ordinary(path, key, audio, str(columns[audio])):
            self.key = key
            # The recording's would be taken for the clip's.
            self._taken = {*clips[0], *TimeColumns(columns, reading).names}
            self._taken |= {name for name in columns if name.lower() in ID_COLUMNS and name != audio}
            self.columns = self._joined(columns, clips[0])

    def _joined(self, recording: dict[str, Any], clip: dict[str, Any]) -> dict[str, Any]:
        if type(clip.get("id")) is int:  # it counts within the recording
            count = free_name("segment_id", clip)
            clip = {count if name == "id" else name: value for name, value in clip.items()}
        joined: dict[str, Any] = {}
        for name, value in recording.items():
            if name == self.key:
                continue
            if name in self._taken or name in clip:
                name = free_name(f"recording_{name}", {*recording, *clip, *joined})
            joined[name] = value
        return joined | clip

    def clips(self, items: Iterator[text.Json | Problem]) -> Iterator[text.Json | Problem]:
        self._reading.note(f"each of {self.key!r} is a sample; to keep them as a column, use --times ignore")
        for item in items:
            if isinstance(item, Problem):
                yield item
                continue
            clips = item.value.get(self.key)
            if not clips or not isinstance(clips, list) or not all(isinstance(clip, dict) for clip in clips):
                yield Problem(str(self._path), item.line, f"it has no clips in {self.key!r}")
                continue
            for clip in clips:
                yield text.Json(item.line, self._joined(item.value, clip), item.size // len(clips))


def _lists_clips(value: Any) -> bool:
    if not (isinstance(value, list) and value and isinstance(clip := value[0], dict) and start_column(clip)):
        return False
    return any(map(is_named_text, clip)) or find_column(clip, (*ID_COLUMNS, *CLIP_ID_COLUMNS)) is not None


def _refuse_columns(keys: dict[str, Any], path: Path, reading: Reading) -> None:
    """By default pandas writes an object for each column, which looks like one for each sample."""
    inner = keys.keys() - {"id"}
    is_doubted = reading.options.id_column != "id" and not find_column(inner, _USUAL)
    if inner and (is_doubted or all(map(str.isdigit, inner))) and text.is_keyed(path, reading.options):
        items = islice(text.json_objects(path, reading.options), MAX_COLUMNS)
        names = (item.value["id"] for item in items if not isinstance(item, Problem))
        if find_column(names, _USUAL):
            raise InvalidInput(
                f"{path}: its objects seem to be columns, not rows; write it with orient='records'"
                + ", or if they are rows, use --id-column id" * (not all(map(str.isdigit, inner)))
            )


def read(path: Path, reading: Reading) -> Iterator[Item]:
    _refuse_columns(keys := first_keys(path, reading), path, reading)
    nesting = Nesting(keys, path, reading)
    require_columns(usual := nesting.columns, path, reading)
    locate = Finder([path.parent], path, reading)
    # The first lines fix the id and audio columns, so that a later line that lacks one is reported.
    first = Roles(usual, path, reading, locate)
    required = [name for name in (first.id, first.audio, *(first.times.names if first.times else ())) if name]

    @lru_cache(256)
    def roles_for(names: tuple[str, ...]) -> Roles:
        return Roles({name: usual.get(name) for name in (*names, *required)}, path, reading, locate)

    def make(record: dict[str, Any], line: int) -> Row:
        roles = roles_for(tuple(record))
        if roles.id not in record:
            raise BadRow(f"it has no {roles.id!r}")
        if reading.keys and len(record) == 1:
            raise BadRow("it has an id and no keys")
        lacks_audio = roles.audio is not None and roles.audio not in record
        return roles.row(record, line, Unreadable(f"it has no {roles.audio!r}") if lacks_audio else None)

    return rows_of(path, reading, make, nesting)
