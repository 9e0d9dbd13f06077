"""Measures the recordings that a first pass asks about. Those that must be decoded for it are taken several at once."""

from __future__ import annotations

from collections.abc import Iterable, Iterator
from contextvars import copy_context
from itertools import islice

from hedgerow.client.reading.streams import prefetch
from hedgerow.corpus import mirror
from hedgerow.corpus.model import Audio, Recording, recording_of
from hedgerow.corpus.payloads import shape_of
from hedgerow.corpus.sound import Shape

_AT_ONCE = 8
_DECODED = ".m4a", ".mp4", ".aac", ".webm", ".mka", ".mkv", ".wma"


class Shapes:
    def __init__(self) -> None:
        self._expected: Iterator[str] = iter(())
        self._known: dict[Recording, Shape | None] = {}

    def expect(self, audio: Iterable[Audio]) -> None:
        """Those that may be asked about next, in order."""
        self._expected = _decoded_among(audio)

    def of(self, recording: Recording) -> Shape | None:
        if recording not in self._known:
            if not (_is_decoded(recording) and str(recording) in self._expected):
                return shape_of(recording)
            files, context = [recording, *islice(self._expected, _AT_ONCE - 1)], copy_context()
            shapes = prefetch(lambda each: context.copy().run(shape_of, each), files, _AT_ONCE)
            self._known = dict(zip(files, shapes, strict=True))
        return self._known[recording]


def _decoded_among(audio: Iterable[Audio]) -> Iterator[str]:
    yield from dict.fromkeys(map(str, filter(_is_decoded, map(recording_of, audio))))


def _is_decoded(recording: object) -> bool:
    """Those of a bucket would each need room on the shelf."""
    return (
        isinstance(recording, str) and recording.lower().endswith(_DECODED) and not mirror.remote(recording)
    )
