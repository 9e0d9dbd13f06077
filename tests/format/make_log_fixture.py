"""Writes a node's logs, which hold the objects of the first fixture: `python tests/format/make_log_fixture.py`.

The fixture of a released version stays as it is.
"""

import asyncio
import os
import tarfile
import tempfile
from pathlib import Path

from make_fixture import FIXTURES

from hedgerow.storage.object_logs import LoggedObjects
from hedgerow.storage.objects import epoch_of, object_name

LOGS = FIXTURES / "v1-logs.tar.gz"


def first_objects() -> dict[str, bytes]:
    with tarfile.open(FIXTURES / "v1.tar.gz") as packed:
        files = [each for each in packed if each.isfile() and each.name.startswith("objects/0")]
        return {Path(each.name).name: packed.extractfile(each).read() for each in files}


async def write_logs(folder: Path) -> None:
    """Before each object comes one that is then deleted, and a torn record. The last is stored twice."""
    objects, deleted = LoggedObjects(folder), []
    for name, data in first_objects().items():
        deleted.append(object_name(epoch_of(name), name.encode()))
        await objects.put(deleted[-1], name.encode())
        await objects.put(name, data)
        log = objects.log_file(epoch_of(name))
        os.truncate(log, os.path.getsize(log) - 8 - len(data) // 2)
        await objects.put(name, data)
    await objects.put(name, data)
    await objects.delete(deleted)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, tarfile.open(LOGS, "w:gz") as packed:
        asyncio.run(write_logs(Path(scratch)))
        packed.add(scratch, "objects")
