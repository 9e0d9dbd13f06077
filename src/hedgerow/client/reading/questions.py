"""Asking for answers that a store works out once and shares among its readers, such as a commit's stale values."""

import os
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from random import Random

import numpy as np
import pyarrow as pa

from hedgerow.api.limits import key_column, keys_by_producer
from hedgerow.client.reading.streams import prefetch
from hedgerow.client.session import Session
from hedgerow.enrich.protocol import FindStale, Stale
from hedgerow.format.claims import I64
from hedgerow.service.questions import MAX_PARTS_ASKED, GetParts, Question, Tally

# ------------------------------------------------------------------------------------------------------------
# Asking for an answer that the store shares among its readers.

_REQUESTS_AT_ONCE = 8
_MOST_WORKED = 8


def totals(session: Session, question: Question, parts: int) -> I64:
    """The sum of the tallies before each part, and then of all.

    Readers that come at once divide the work, since each asks for the unknown parts in an order of its own.
    """
    known = session.call(Tally(question, []))

    def requests() -> Iterator[Tally]:
        left = [number for number in range(parts) if number not in known]
        Random(os.urandom(8)).shuffle(left)
        step = min(-(-len(left) // _REQUESTS_AT_ONCE), _MOST_WORKED)
        while left:
            asked: list[int] = []
            while left and len(asked) < step:
                asked += {left.pop()}.difference(known)
            if asked:
                yield Tally(question, asked)

    for found in prefetch(session.call, requests(), _REQUESTS_AT_ONCE) if len(known) < parts else ():
        known |= found
    return np.cumsum([0, *(known[number] for number in range(parts))], dtype=np.int64)


def fetch(session: Session, question: Question, numbers: list[int]) -> dict[int, bytes]:
    """The data of these parts."""
    groups = (numbers[at : at + MAX_PARTS_ASKED] for at in range(0, len(numbers), MAX_PARTS_ASKED))
    found = (data for group in groups for data in session.call(GetParts(question, group)))
    return dict(zip(numbers, found, strict=True))


# ------------------------------------------------------------------------------------------------------------
# Asking for a commit's stale values.


def reads_may_note(session: Session) -> bool:
    """On a folder, a write would wait for the writers, and take their turn from another host."""
    return session.is_remote


def stale_pages(
    session: Session,
    commit: str,
    producer: str,
    keys: Sequence[str],
    *,
    with_ids: bool = False,
    is_run: bool = False,
) -> Iterator[tuple[Stale, pa.Table]]:
    may_note = is_run or reads_may_note(session)
    start: int | None = 0
    while start is not None:
        page, rows = session.exchange(FindStale(commit, producer, tuple(keys), start, with_ids, may_note))
        assert rows is not None
        yield page, rows
        start = page.rest


def stale_counts(session: Session, commit: str, columns: Iterable[str]) -> dict[str, int]:
    """For those of these "producer/key"s that have any."""
    found = Counter[str]()
    for producer, keys in keys_by_producer(sorted(columns)).items():
        for page, _ in stale_pages(session, commit, producer, keys):
            found.update({key_column(producer, key): count for key, count in page.counts.items() if count})
    return dict(found)
