"""Writes each call to a file as it starts and as it ends, so that the record outlives a killed client."""

import itertools
import os
import time
from pathlib import Path
from typing import Any

import msgspec


class Recorder:
    """One process's calls. Times are this machine's monotonic clock."""

    def __init__(self, path: Path) -> None:
        self._file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND)
        self._numbers = itertools.count()

    def begin(self, **facts: Any) -> int:
        number = next(self._numbers)
        self._write(number=number, start=time.monotonic(), **facts)
        return number

    def end(self, number: int, **facts: Any) -> None:
        self._write(number=number, end=time.monotonic(), **facts)

    def close(self) -> None:
        os.close(self._file)

    def _write(self, **line: Any) -> None:
        os.write(self._file, msgspec.json.encode(line) + b"\n")


def read(*paths: Path) -> list[dict[str, Any]]:
    """The calls in the order of their starts. One whose client was killed has no `end`."""
    calls: dict[tuple[Path, int], dict[str, Any]] = {}
    for path in paths:
        for text in path.read_bytes().split(b"\n")[:-1]:  # A killed writer may leave half a line.
            line = msgspec.json.decode(text)
            calls.setdefault((path, line["number"]), {}).update(line)
    return sorted(calls.values(), key=lambda call: call["start"])
