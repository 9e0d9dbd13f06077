"""Tracking the samples whose linked audio some workers could not read. Those workers may only lack a mount, so
each of the others gets a try.
"""

from collections.abc import Iterator
from typing import NamedTuple

from hedgerow.enrich.protocol import Samples

_LEAST_TRIES = 3


class Misses(NamedTuple):
    workers: frozenset[str] = frozenset()
    tries: int = 0

    def allow(self, worker: str) -> bool:
        return self.tries < _LEAST_TRIES or worker not in self.workers


class DeadLinks:
    def __init__(self) -> None:
        self._waiting: dict[Misses, list[Samples]] = {}
        self._offered: dict[int, Misses] = {}

    def finish(self, task: int, worker: str, unread: Samples | None) -> None:
        before = self._offered.pop(task, Misses())
        if unread:
            self._waiting.setdefault(Misses(before.workers | {worker}, before.tries + 1), []).append(unread)

    def await_a_try(self, worker: str) -> bool:
        return any(misses.allow(worker) for misses in self._waiting)

    def offer(self, task: int, worker: str, most: int) -> Samples:
        """Some of those that await its try."""
        misses = self._offered[task] = next(each for each in reversed(self._waiting) if each.allow(worker))
        addresses = self._waiting[misses].pop().addresses()
        if len(addresses) > most:
            self._waiting[misses].append(Samples.of(addresses[most:]))
        elif not self._waiting[misses]:
            del self._waiting[misses]
        return Samples.of(addresses[:most])

    def drain(self) -> Iterator[int]:
        while self._waiting:
            for samples in self._waiting.popitem()[1]:
                yield from samples.addresses().tolist()
