"""A clip is first seen as it is loaded. By then another edition may have taken its place, with other words.

So the files that describe it are looked at again, once it has been read.
"""

from __future__ import annotations

import os
from collections.abc import Iterable
from contextlib import suppress
from itertools import chain, islice

from hedgerow.corpus import mirror, versions
from hedgerow.corpus.model import Audio, Chunk
from hedgerow.corpus.names import is_audio_file

_MOST_TABLES = 9
_ALL = "/"


def tables_among(files: Iterable[object]) -> list[str]:
    """Of the files that a reader opens for its first rows, those that may describe all."""
    return list(islice(filter(_may_describe, dict.fromkeys(map(str, files))), _MOST_TABLES))


def describing(chunk: Chunk, tables: list[str], files: Iterable[object]) -> dict[str, list[str]]:
    """For `Chunk.described_by`, given the files that were read for it."""
    found = {_ALL: tables}
    others = {file for file in map(str, files) if file not in tables and not mirror.of(file)}
    stems = _stems(chunk.audio) if others else set()
    for file in others:
        if _stem(file) in stems and _may_describe(file):
            found.setdefault(_stem(file), []).append(file)
    for file in chain(*found.values()):
        with suppress(OSError):
            versions.stat(file)
    return found


def require_same(chunk: Chunk) -> None:
    stems = _stems(chunk.audio) if len(chunk.described_by) > 1 else ()
    for file in chain(*(chunk.described_by.get(stem, ()) for stem in (_ALL, *stems))):
        try:
            if (found := mirror.of(file)) and os.path.getsize(file):
                mirror.get(found[1], 0, 1)
            else:
                versions.stat(file)
        except OSError as error:
            raise versions.unreadable(file, error) from None


def _may_describe(file: str) -> bool:
    return not (is_audio_file(file) or mirror.remote(file)) and os.path.isfile(file)


def _stems(audio: list[Audio]) -> set[str]:
    return {_stem(each) for each in audio if isinstance(each, str)}


def _stem(file: str) -> str:
    return file.rpartition("/")[2].partition(".")[0].lower()
