"""A copy whose record's header is damaged drops out of its log's listing. It is repaired all the same."""

import os
from pathlib import Path

import pytest
from replica_rig import eventually, with_rig

from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.repair import keeper
from hedgerow.cluster.replicas.repair.catalog import Catalog
from hedgerow.storage.object_logs import records


async def rot_a_header(rig, monkeypatch):
    rig.describe("a b c")
    await rig.start()
    [(name, data)] = (await rig.fill(1)).items()
    await rig.until("a", lambda status: status.whole and status.objects == 1)
    monkeypatch.setattr(Catalog, "scan", lambda *_: None)  # Rot changes neither a file's size nor its times.
    log = Path(rig.folder, "a/objects/00000001/log")
    with log.open("r+b") as file:
        at = log.read_bytes().index(data) - records.HEADER_BYTES // 2
        os.pwrite(file.fileno(), bytes([log.read_bytes()[at] ^ 1]), at)
    return name, data


@pytest.mark.parametrize("finder", ["scrub", "reader"])
@with_rig
async def test_it_is_restored(rig, monkeypatch, finder):
    monkeypatch.setattr(keeper, "SCRUB_REST_SECONDS", 0.1 if finder == "scrub" else 3600)
    if finder == "scrub":  # As after a restart, when no process remembers the log.
        monkeypatch.setattr("hedgerow.storage.object_logs.listing.LogFile.reaches", lambda *_: False)
    name, data = await rot_a_header(rig, monkeypatch)
    if finder == "reader":
        assert Disk(rig.cluster.node("a")).missed({name: []}) == {name}

    async def is_restored():
        return await rig.copy("a", name) == data

    await eventually(is_restored)
