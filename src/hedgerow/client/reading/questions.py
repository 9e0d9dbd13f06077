"""Asking for an answer that the store shares among its readers."""

import os
from collections.abc import Iterator
from random import Random

import numpy as np

from hedgerow.client.reading.streams import prefetch
from hedgerow.client.session import Session
from hedgerow.format.claims import I64
from hedgerow.service.questions import MAX_PARTS_ASKED, GetParts, Question, Tally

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
