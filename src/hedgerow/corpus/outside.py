"""Keeps a stranger's manifest from putting private files, such as keys, into a store that others read."""

import os
from collections.abc import Iterable
from pathlib import Path

from hedgerow.corpus import sound
from hedgerow.corpus.model import Audio, Span, recording_of
from hedgerow.corpus.names import is_audio_file


class Bounds:
    """A payload must be audio, or a file of the corpus."""

    def __init__(self, roots: Iterable[str | os.PathLike[str]]) -> None:
        self._roots = {Path(os.path.realpath(root)) for root in roots}

    def objection(self, audio: Audio, payload: bytes | memoryview) -> str | None:
        path = recording_of(audio)
        if isinstance(path, Span) and path.path.endswith(".zip"):  # A manifest names it. Tars are found.
            path = path.path
        if sound.suffix_of(payload) or not isinstance(path, str):
            return None
        real = os.path.realpath(path)
        if is_audio_file(real) or self.holds(real):
            return None
        return f"its file is not audio, and is hidden or outside the corpus's folder and --audio-root: {real}"

    def holds(self, path: str) -> bool:
        """Hidden files do not count, since a manifest may have been saved in a home folder."""
        file = Path(os.path.realpath(path))
        for below in file, *file.parents:
            if below.name.startswith("."):
                return False
            if below.parent in self._roots:
                return True
        return False
