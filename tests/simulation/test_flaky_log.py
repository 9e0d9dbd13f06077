"""Reads of the log build on each other while some of its objects cannot be read."""

import pytest
from world import simulate

from hedgerow.engine.data import segment_log
from hedgerow.errors import Unavailable
from hedgerow.format import shelves
from hedgerow.format.records import LogPart, encode, log_key
from hedgerow.storage.objects import object_name


def test_the_entries_before_an_unreadable_part_are_given():
    async def story(world):
        log, data = (await world.start()).engine.log, encode([None] * 8)
        for at in range(4):
            name = object_name(at, data)
            world.refs.commit({}, {log_key(8 * at + 8): encode(LogPart(8 * at + 1, name))})
            if at != 2:
                world.objects.put(name, data)
        assert await log.read(3, 30) == [None] * 14
        with pytest.raises(Unavailable):
            await log.read(17, 16)

    simulate(0, story)


def test_so_are_those_before_an_unreadable_shelf():
    async def story(world):
        log, data = (await world.start()).engine.log, encode([None] * 8)
        world.objects.put(block := object_name(1, data), data)
        for first in 16, 32:
            shelf, width = shelves.encode_shelf([LogPart(first, block), LogPart(first + 8, block)])
            name = object_name(1, shelf)
            world.refs.commit({}, {shelves.key_of(first): encode(shelves.Shelf((name,), 2, width, 1, 1))})
            if first == 16:
                world.objects.put(name, shelf)
        assert await log.read(18, 30) == [None] * 14
        with pytest.raises(Unavailable):
            await log.read(32, 16)

    simulate(0, story, [(shelves, "ENTRIES", 16), (segment_log, "BLOCK", 8)])
