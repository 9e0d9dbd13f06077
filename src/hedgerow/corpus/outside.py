"""Keeps a stranger's manifest from putting private files, such as keys, into a store that others read."""

import os
from collections.abc import Iterable
from pathlib import Path

from hedgerow.corpus import sound
from hedgerow.corpus.model import Audio, recording_of
from hedgerow.corpus.names import is_audio_file


class Bounds:
    """A payload must be audio, or a file of the corpus."""

    def __init__(self, roots: Iterable[str | os.PathLike[str]]) -> None:
        self._roots = {Path(os.path.realpath(root)) for root in roots}

    def objection(self, audio: Audio, payload: bytes | memoryview) -> str | None:
        if sound.suffix_of(payload) or not isinstance(path := recording_of(audio), str):
            return None
        real = os.path.realpath(path)
        if is_audio_file(real) or self._holds(Path(real)):
            return None
        return f"its file is not audio, and is hidden or outside the corpus's folder and --audio-root: {real}"

    def _holds(self, file: Path) -> bool:
        """Hidden files do not count, since a manifest may have been saved in a home folder."""
        for below in file, *file.parents:
            if below.name.startswith("."):
                return False
            if below.parent in self._roots:
                return True
        return False
