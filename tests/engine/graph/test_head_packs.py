"""A head's pack that did not come with its ref is looked for among the objects first, and found wherever it is."""

import asyncio
from datetime import UTC, datetime

import pytest

from hedgerow.engine.graph.commits import Commits, Packs
from hedgerow.format import pack
from hedgerow.format.pack import Manifest, StoredCommit
from hedgerow.storage.objects import Absent, object_name
from hedgerow.storage.refs import Entry


@pytest.mark.parametrize(
    ("place", "is_offered", "expected"),
    [
        ("objects", False, ["refs", "objects"]),
        ("objects", True, ["objects"]),
        ("refs", True, ["objects", "refs"]),
    ],
)
def test_where_it_is_looked_for(place, is_offered, expected):
    commit = StoredCommit((), "op", "", "", datetime.now(UTC), 0, 0, "main", 0, {}, [], Manifest())
    data, asked = pack.encode([commit], []), []
    head = pack.pointer(object_name(1, data), 0)

    class Refs:
        async def get(self, *keys):
            asked.append("refs")
            return [Entry(data, 1) if place == "refs" else None] * len(keys)

    class Objects:
        async def get(self, name):
            asked.append("objects")
            if place != "objects":
                raise Absent(name)
            return data

    commits = Commits(Packs(Refs(), Objects()), 1 << 20)
    if is_offered:
        commits.offer(head, None)

    assert asyncio.run(commits.get(head)) == commit
    assert asked == expected
