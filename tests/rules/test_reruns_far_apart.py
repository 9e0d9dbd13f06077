"""A rerun long after the first write goes through the log between them, if its rows' ids would cost more to read."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from hedgerow.engine.cells import lookup, reruns
from hedgerow.format.claims import POSITION_BITS


class IdsRead(Exception):
    pass


@pytest.mark.parametrize(
    "segments, apart, removal, reads_ids",
    [
        (1, 2000, None, False),
        (1, 3000, None, True),
        (1000, 50_000, None, False),
        (1000, 50_000, 4098, True),
        (1000, 50_000, 49_999, True),
        (10_000, 1_000_000, None, True),
    ],
)
def test_ids_are_read_only_past_a_removal_or_if_that_is_cheaper(
    monkeypatch, segments, apart, removal, reads_ids
):
    async def get(numbers):
        return {number: SimpleNamespace(may_remove=number == removal) for number in numbers}

    async def read_ids(*_):
        raise IdsRead

    monkeypatch.setattr(lookup, "segments_of_values", read_ids)
    engine, rows = SimpleNamespace(log=SimpleNamespace(get=get)), np.arange(segments) << POSITION_BITS
    asking = reruns.of_values_matter(engine, None, "asr", rows, np.array([1]), np.array([apart]))
    if reads_ids:
        with pytest.raises(IdsRead):
            asyncio.run(asking)
    else:
        assert not asyncio.run(asking).any()
