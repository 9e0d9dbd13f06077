"""Guesses at where objects lie in the logs, for reads that verify what they get. A wrong one only costs a slow read.

Most reads are of objects that another process has just appended. So this skims the headers that are new since it last
looked, and tests no seal.
"""

import os
from collections.abc import Callable

from hedgerow.storage.folder import read_without_waiting
from hedgerow.storage.object_logs.records import HEADER_BYTES, Record, glance
from hedgerow.storage.objects import Bytes, Span, epoch_of, hash_of

PLACES_KEPT = 50_000
_ENDS_KEPT = 4
_MOST_SKIMMED = 512


class Places:
    def __init__(self, log_file: Callable[[int], str]) -> None:
        self._log_file = log_file
        self._places: dict[tuple[int, bytes], Record] = {}
        self._ends: dict[int, int] = {}
        """For the newest epochs, where a record may start that has not been seen."""

    def note(self, epoch: int, record: Record, end: int) -> None:
        """Learn from a careful read, which found whole records up to `end`."""
        self._keep(epoch, record)
        self._ends[epoch] = end
        if len(self._ends) > _ENDS_KEPT:
            del self._ends[min(self._ends)]

    def known(self, name: str) -> Record | None:
        return self._places.get((epoch_of(name), hash_of(name)))

    def read(self, name: str, span: Span | None) -> Bytes | None:
        key = (epoch := epoch_of(name)), hash_of(name)
        if (record := self._places.get(key)) is None and epoch not in self._ends:
            return None
        try:
            descriptor = os.open(self._log_file(epoch), os.O_RDONLY)
            try:
                if (record := record or self._skim(descriptor, *key)) is None:
                    return None
                offset, length = (span.offset, span.length) if span else (0, record.length)
                return read_without_waiting(descriptor, record.start + offset, length)
            finally:
                os.close(descriptor)
        except OSError:
            return None

    def _skim(self, descriptor: int, epoch: int, digest: bytes) -> Record | None:
        for _ in range(_MOST_SKIMMED):
            at = self._ends[epoch]
            if (record := glance(read_without_waiting(descriptor, at, HEADER_BYTES), at)) is None:
                break
            self._keep(epoch, record)
            self._ends[epoch] = record.end
            if record.digest == digest:
                return record
        return None

    def _keep(self, epoch: int, record: Record) -> None:
        if len(self._places) >= PLACES_KEPT:
            self._places.clear()
        self._places[epoch, record.digest] = record
