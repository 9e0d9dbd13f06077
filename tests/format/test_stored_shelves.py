"""A shelf of the real size reads by docs/reference/format.md, also while a record in the refs overrides it."""

import asyncio

import pyarrow as pa
from make_forms_fixture import fill_a_shelf
from spec_reader import Folder

import hedgerow
from hedgerow.collect import logparts
from hedgerow.folder.opening import open_folder
from hedgerow.format import shelves


def test_a_shelf_reads_by_the_specification(tmp_path):
    store = hedgerow.connect(tmp_path)
    for name in "main", "junk":
        store.create_branch(name).import_rows(pa.table({"id": [name]}))

    def look():
        folder = Folder(tmp_path)
        assert [row["id"] for row in folder.rows(folder.under("ref/")["main"][1])] == ["main"]
        assert sorted(folder.log) == list(range(1, shelves.ENTRIES))
        return len(folder.under("log/")), sorted(number for number, entry in folder.log.items() if entry)

    async def story():
        await fill_a_shelf(engine := await open_folder(tmp_path))
        assert look() == (0, [1, 2])
        await logparts.erase(engine, [2])
        assert look() == (1, [1])
        await logparts.shelve(engine, 2 * shelves.ENTRIES)
        assert look() == (0, [1])

    asyncio.run(story())
