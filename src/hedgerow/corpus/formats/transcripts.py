"""Transcripts that name their audio by its stem: the lists of LibriSpeech and LibriTTS, and NIST's STM.

LibriSpeech's lists, as in `*.trans.txt`, give `text`, `normalized_text`, `speaker` and `chapter_id`. Those of
YODAS count only if the clips have no other transcripts. In STM, channel `1` or `A` is the first, TED-LIUM's
audio is in `sph/`, and lines marked `ignore_time_segment_in_scoring` are skipped.
"""

from __future__ import annotations

import re
from collections.abc import Iterator, Sequence
from pathlib import Path

from hedgerow.corpus import text, tree
from hedgerow.corpus.formats.clips import Finder, only
from hedgerow.corpus.formats.delimited import second_and_third
from hedgerow.corpus.formats.roles import segment_id
from hedgerow.corpus.model import BadRow, Guess, Item, Problem, Reading, Recording, Row, Segment
from hedgerow.corpus.names import (
    AUDIO_COLUMNS,
    ID_COLUMNS,
    TEXT_COLUMNS,
    find_column,
    is_audio_file,
    is_checksum,
)
from hedgerow.corpus.times import as_seconds
from hedgerow.errors import InvalidInput

_ENTRY = re.compile(r"[ \t]*([^ \t]+)(?:\t| +|$)(.*)", re.S)
_LIBRI_ID = re.compile(r"(\d+)[-_](\d+)[-_][\d_]+")  # a speaker, a chapter and a clip
_LIST_NAME = re.compile(r"(?i)trans|text|prompt")
_STM = re.compile(
    r"\s*(\S+)\s+(\S+)\s+(\S+)\s+(-?[\d.]+)\s+(-?[\d.]+)(?:\s+<(?!(?i:unk|sil|noise)>)([^>\s]*)>)?(?:\s+(.*))?",
    re.S,
)
_NOT_SPEECH = "ignore_time_segment_in_scoring"


def _entries(lines: list[str]) -> list[re.Match[str]]:
    entries = [match for line in lines if (match := _ENTRY.fullmatch(line))]
    if not entries or is_audio_file(entries[0][1]) or re.match(r"\s*\S+?\s*[|,;]", entries[0][0]):
        return []
    return entries


def _has_header(lines: list[str]) -> bool:
    return bool(find_column(lines[0].split("\t"), (*ID_COLUMNS, *AUDIO_COLUMNS, *TEXT_COLUMNS)))


def _have_words(entries: list[re.Match[str]]) -> bool:
    return 2 * sum(bool(re.match(r"[^\d\t]+ [^\t]+$", entry[2])) for entry in entries) > len(entries)


def is_list(path: Path, lines: list[str], reading: Reading) -> bool:
    """Whether these first lines each give the stem of a clip, and its words."""
    if not (entries := _entries(lines)):
        return False
    keys = {entry[1] for entry in entries}
    is_named = _LIST_NAME.search(path.name)
    if is_named and _LIBRI_ID.fullmatch(entries[0][1]):
        return True  # LibriSpeech's ids, even if the audio is not here
    if _has_header(lines):
        return False
    if is_named:
        return any(map(Finder([path.parent], path, reading).knows, keys))
    clips = (
        filter(is_audio_file, tree.listing(path.parent, reading.options)[0]) if _have_words(entries) else ()
    )
    return any(tree.stem(clip) in keys for clip in clips)


def far_clips(path: Path, reading: Reading) -> set[str]:
    """The first keys of a file of no other format, if it lists the words of clips that lie elsewhere, as in YODAS."""
    try:
        with text.reading_of(path):
            lines = [] if reading.keys or reading.options.header else text.head(path, reading.options, 50)
    except InvalidInput:
        return set()
    if not (entries := _entries(lines)) or _has_header(lines) or is_checksum(lines[0]):
        return set()
    keys = {entry[1] for entry in entries}
    is_text = _have_words(entries) or (
        _LIST_NAME.match(path.absolute().parent.name) and any(each[2] for each in entries)
    )
    # Prose has no such keys, and is spared a search of every tar.
    if not is_text or len(keys) < len(entries) or not all(re.search(r"\d|\w[-_]\w", key) for key in keys):
        return set()
    knows = Finder([path.parent], path, reading).knows
    return keys if not knows(tree.stem(path.stem)) and 2 * sum(map(knows, keys)) > len(keys) else set()


def read_list(path: Path, reading: Reading) -> Iterator[Item]:
    names, locate = _columns(path, reading), Finder([path.parent], path, reading)
    for item in text.lines(path, reading.options):
        if isinstance(item, Problem):
            yield item
        elif entry := _ENTRY.fullmatch(item[1]):
            key, cells = entry[1], entry[2].rstrip("\t").split("\t")
            if len(cells) > 2:
                yield Problem(str(path), item[0], "it has more cells than a text and a normalised text", key)
                continue
            record = dict(zip(names, cells, strict=False))
            if ids := _LIBRI_ID.fullmatch(key):
                record |= {"speaker": ids[1], "chapter_id": ids[2]}
            yield Row(key, record, locate.needed(key), item[0], len(item[1]))


def _columns(path: Path, reading: Reading) -> Sequence[str]:
    rows = [line.rstrip("\t").split("\t") for line in text.head(path, reading.options, 50)]
    if len(rows[0]) != 3 or _LIBRI_ID.fullmatch(rows[0][0]):
        return "text", "normalized_text"
    if not (names := second_and_third(rows, "id")):
        raise InvalidInput(f"{path}: its lines have three cells, and nothing says which is the text")
    return names[1:]


def is_stm(lines: list[str]) -> bool:
    """A table may look like it too, but has a header, or more cells after the words."""
    said = [line for line in lines if not line.startswith(";;")]
    matches = [match for line in said if (match := _STM.fullmatch(line))]
    if (
        not matches
        or matches[0].string != said[0]
        or any("\t" in (each[7] or "").strip() for each in matches)
    ):
        return False
    return 2 * sum(len(match[2]) <= 2 and "." in match[4] + match[5] for match in matches) > len(said)


def read_stm(path: Path, reading: Reading) -> Iterator[Item]:
    def lines() -> Iterator[tuple[int, str] | Problem]:
        found = text.lines(path, reading.options)
        return (item for item in found if isinstance(item, Problem) or not item[1].lstrip().startswith(";;"))

    from_zero = any(item[1].split()[1:2] == ["0"] for item in lines() if not isinstance(item, Problem))
    channels = {"A": 0, "B": 1} | {str(number + (not from_zero)): number for number in range(64)}
    for item in lines():
        try:
            if isinstance(item, Problem):
                yield item
            elif not (match := _STM.fullmatch(item[1])):
                raise BadRow("an STM line is a recording, a channel, a speaker, a start, an end and words")
            elif (match[7] or "").strip().lower() == _NOT_SPEECH:
                reading.note(f"lines marked {_NOT_SPEECH} are gaps, not samples")
            else:
                yield _segment(match, channels.get(match[2].upper()), item[0], path, reading)
        except BadRow as error:
            yield Problem(str(path), item[0], str(error))  # type: ignore[index]


def _segment(match: re.Match[str], channel: int | None, line: int, path: Path, reading: Reading) -> Row:
    name, start, end = match[1], as_seconds(match[4], "start"), as_seconds(match[5], "end")
    if (duration := round(end - start, 9)) <= 0:
        raise BadRow(f"it ends at {end:g} s, which is not after its start")
    record = {"text": match[7] or "", "speaker": match[3], "label": match[6], "recording_id": name}
    record |= {"start": start, "end": end, "duration": duration}
    if reading.corrected and match[6] is None:  # A null would clear what the line does not speak of.
        del record["label"]
    picked = None if channel is None else (channel,)
    audio = Segment(Guess(_recording(tree.stem(name), path, reading), by_id=True), start, duration, picked)
    sample = segment_id(f"{name}-{match[2]}", start, duration)
    return Row(sample, record | {"channel": picked and list(picked)}, audio, line, len(match[0]))


def _recording(name: str, stm: Path, reading: Reading) -> Recording:
    """It is beside the STM file, or in a folder beside it or beside its own, as TED-LIUM's sph/ is."""
    options, here = reading.options, stm.absolute().parent
    for folder in [Path(options.audio_root)] if options.audio_root else [here, here.parent]:
        if folder not in reading.clips_near:
            clips = reading.clips_near[folder] = {}
            for place in [folder, *tree.subfolders(folder, tree.listing(folder, options)[1])]:
                try:
                    for file in filter(is_audio_file, tree.listing(place, options)[0]):
                        clips.setdefault(tree.stem(file), []).append(str(place / file))
                except PermissionError:
                    continue
        if files := reading.clips_near[folder].get(name):
            return only(files, name, folder)
    return only([], name, folder)
