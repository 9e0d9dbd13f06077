"""Batches after which `fn` worked no more in its process. A rerun does all else first, and then those, in parts.

Each is noted among the job's stops as a range of addresses. The part that spoils a rerun is noted in its turn.
"""

import re
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from hedgerow.enrich.protocol import Done, Samples
from hedgerow.format.claims import I64

_PARTS = 16
"""Each has two rows for as long as it can, since a function may need those."""
_NOTE = re.compile(r"\d{1,18} to \d{1,18}")


def note(addresses: I64) -> str:
    return f"{addresses.min()} to {addresses.max()}"


def among(stops: Sequence[str]) -> list[str]:
    return list(filter(_NOTE.fullmatch, stops))


def put_off(survey: Done, stops: Sequence[str]) -> Done:
    """What a survey found, with the suspects apart. The width of the narrowest range that has each says how late."""
    ranges = sorted((list(map(int, it.split(" to "))) for it in among(stops)), key=lambda it: it[1] - it[0])
    if not ranges:
        return survey
    todo, last = list[Samples](), list[tuple[int, Samples]]()
    for left in map(Samples.addresses, survey.todo):
        for first, final in ranges:
            if len(some := left[(is_in := (left >= first) & (left <= final))]):
                left, count = left[~is_in], min(_PARTS, max(len(some) // 2, 2), len(some))
                last += [(final - first, Samples.of(part)) for part in np.array_split(some, count)]
        todo += [Samples.of(left)] if len(left) else []
    return replace(survey, todo=todo, last=last)
