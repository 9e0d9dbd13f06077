"""A clip is read long after its words. By then another edition may have taken its place, with other words.

So the files that describe it are looked at again, once it has been read. A clip with files of its own is first seen
along with them, and looked at again too.
"""

from __future__ import annotations

import os
from collections.abc import Iterable
from contextlib import suppress
from itertools import chain, islice

from hedgerow.corpus import mirror, versions
from hedgerow.corpus.model import Chunk, Recording
from hedgerow.corpus.names import is_audio_file

_MOST_TABLES = 9


def tables_among(files: Iterable[object]) -> list[str]:
    """For `Chunk.tables`. Of the files that a reader opens for its first rows, those that may describe all."""
    return _noted(islice(filter(_may_describe, dict.fromkeys(map(str, files))), _MOST_TABLES))


def own_files(clip: Recording, sidecars: Iterable[str]) -> list[str]:
    """For `Row.files`, before the sidecars are read. A bucket's listing has already shown their versions."""
    clips = _noted([clip] if isinstance(clip, str) and not mirror.of(clip) else [])
    return clips + [file for file in sidecars if not mirror.of(file)]


def require_same(chunk: Chunk) -> None:
    for file in chain(chunk.tables, *chunk.files):
        try:
            if (found := mirror.of(file)) and os.path.getsize(file):
                mirror.get(found[1], 0, 1)
            else:
                versions.stat(file)
        except OSError as error:
            raise versions.unreadable(file, error) from None


def _noted(files: Iterable[str]) -> list[str]:
    """Those that are there. Reading any other will say what is wrong."""
    found = []
    for file in files:
        with suppress(OSError, ValueError):
            versions.stat(file)
            found.append(file)
    return found


def _may_describe(file: str) -> bool:
    return not (is_audio_file(file) or mirror.remote(file)) and os.path.isfile(file)
