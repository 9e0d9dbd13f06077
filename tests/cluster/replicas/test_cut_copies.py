"""A copy that changes its size is noticed without a reader or the scrub."""

import asyncio
import os

import pytest
from replica_rig import ALONE

from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.repair import catalog
from hedgerow.cluster.settings import config
from hedgerow.storage.objects import object_name


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("size", [0, 1000, 4 << 20])
def test_a_file_of_the_wrong_size_is_noted_for_repair(tmp_path, monkeypatch, size, restarts):
    monkeypatch.setattr(catalog, "MEASURE_SECONDS", 0)
    monkeypatch.setattr(catalog, "MEASURED_AT_ONCE", 1)
    monkeypatch.setattr(catalog, "SETTLED_SECONDS", -1)
    disk = Disk(config.parse('data = "data"\n[[nodes]]\nhost = "a"', tmp_path).nodes[0])
    names = [object_name(epoch, bytes(3 << 20)) for epoch in (1, 2, 3)]
    for name in names:
        asyncio.run(disk.objects.put(name, bytes(3 << 20)))

    def scan(listed):
        for _ in range(len(names) + 1):
            listed.scan(ALONE, {})
        return disk.wanted()

    listed = catalog.Catalog(disk, ALONE, "a")
    assert scan(listed) == []
    os.truncate(disk.objects.file(names[0]), size)
    if restarts:
        listed.close()
        listed = catalog.Catalog(disk, ALONE, "a")
    assert scan(listed) == names[:1]
    listed.close()
