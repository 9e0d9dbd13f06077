"""A feed whose reads fail now and then."""

import asyncio

import pytest

from hedgerow.errors import Unavailable
from hedgerow.index.feed import Feed
from hedgerow.index.interface import ALL


class IntactLog:
    async def read(self, first, count):
        return [f"segment {first}"]

    async def is_lost(self, segment):
        return False


class Flaky(Feed):
    async def claims(self, segment, slots):
        await asyncio.sleep(0)
        if segment == "failing":
            raise Unavailable("the reply was lost")
        return segment.encode()


def all_claims(*segments):
    return asyncio.run(Flaky(IntactLog()).all_claims(dict(enumerate(segments, 1)), ALL))


def test_the_claims_before_a_failed_read_are_kept():
    """Otherwise a round of hundreds of reads might never succeed, however often it was tried."""
    assert all_claims("a", "b", "failing", "d") == {1: b"a", 2: b"b"}


def test_a_round_that_gets_no_further_fails():
    with pytest.raises(Unavailable):
        all_claims("failing", "b")
