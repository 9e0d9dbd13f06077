"""What `check` finds damaged is noted for repair, with no need for a scrub to meet it."""

import asyncio
from pathlib import Path
from types import SimpleNamespace

from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.holder import Holder
from hedgerow.storage.coding.fragments import WHOLE
from hedgerow.storage.objects import object_name


def test_only_the_damaged_copy_is_wanted(tmp_path):
    disk = Disk(SimpleNamespace(data=tmp_path))
    names = [object_name(1, data) for data in (b"the sound one", b"the other one")]

    async def damage_and_inspect():
        await disk.objects.put(names[0], b"the sound one")
        await disk.objects.put(names[1], b"the other one")
        log = Path(disk.objects.log_file(1))
        log.write_bytes(log.read_bytes().replace(b"the other one", b"the 0ther one"))
        holder = Holder(disk, SimpleNamespace(map=SimpleNamespace(version=1, layouts=[None])))
        return [(it.sound, it.damaged) for it in (await holder.report(names, verifies=True)).found]

    assert asyncio.run(damage_and_inspect()) == [([WHOLE], []), ([], [WHOLE])]
    assert disk.wanted() == names[1:]
