"""The disk has zeros where the page cache still has a copy."""

import asyncio
import os
from pathlib import Path

import pytest
from test_log_faults import only_cached

from hedgerow.storage import locks
from hedgerow.storage.object_logs import HeldObjects, records
from hedgerow.storage.objects import object_name


@pytest.mark.parametrize("size_bytes", [10_000, records.LARGEST_BYTES + 1])
def test_neither_the_scrubs_read_nor_a_report_takes_the_cache_for_the_disk(tmp_path, monkeypatch, size_bytes):
    async def story():
        objects = HeldObjects(tmp_path)
        await objects.put(name := object_name(1, data := os.urandom(size_bytes)), data)
        assert await objects.size_on_disk(name) == size_bytes
        logged = {} if objects.has_file(name) else {name: size_bytes}
        assert await objects.logged_on_disk([name]) == logged
        path = Path(objects.file(name) if objects.has_file(name) else objects.log_file(1))
        only_cached(monkeypatch, path, 5000)
        monkeypatch.setattr(locks, "_read_directly", lambda _, start, count: bytes(min(count, 20_000)))
        assert await objects.size_on_disk(name) is None
        assert await objects.logged_on_disk([name]) == {}
        assert await objects.get(name) == data
        keys, damaged, _ = await objects.look([name], verifies=True)
        assert set(keys[name]) == damaged

    asyncio.run(story())
