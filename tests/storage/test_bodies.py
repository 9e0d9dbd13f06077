"""Where a holder finds its part of an object."""

import asyncio

import pytest

from hedgerow.storage.coding import fragments
from hedgerow.storage.coding.fragments import Held, key_of
from hedgerow.storage.object_logs.held import Bodies
from hedgerow.storage.objects import object_name


@pytest.mark.parametrize("numbers", [(3, 1), (1, 3)])
def test_after_a_move_the_new_fragment_is_found_though_the_old_one_is_still_in_the_log(tmp_path, numbers):
    name, disk = object_name(1, data := bytes(range(256))), Bodies(tmp_path)

    async def located():
        for held in (Held(2, number) for number in numbers):
            await disk.put(key_of(name, held), *fragments.stored(name, data, [held]))
        return (await disk.locate({name: [Held(2, 1), Held(1, 1)]}))[name]

    body = asyncio.run(located())
    assert (body.start, body.stop) == (128, 256)
