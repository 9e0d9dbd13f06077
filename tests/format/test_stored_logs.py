"""A node's logs are as docs/reference/format.md says, and every release reads those that earlier ones wrote."""

import asyncio
import tarfile

import pytest
from make_log_fixture import LOGS, first_objects, write_logs
from spec_reader import logged_objects

from hedgerow.storage.object_logs import LoggedObjects


@pytest.fixture(params=["stored", "stored, without indexes", "written now"])
def folder(request, tmp_path):
    if request.param == "written now":
        asyncio.run(write_logs(tmp_path / "objects"))
    else:
        with tarfile.open(LOGS) as packed:
            packed.extraction_filter = getattr(tarfile, "data_filter", None)
            members = [it for it in packed if request.param == "stored" or not it.name.endswith("index")]
            packed.extractall(tmp_path, members)
    return tmp_path / "objects"


def test_a_reader_of_the_specification_finds_the_objects(folder):
    assert logged_objects(folder) == first_objects()
    assert (folder / "00000000").is_file()


def test_a_node_finds_the_objects(folder):
    objects = LoggedObjects(folder)
    names = [name for epoch in objects.list_epochs() for name in objects.list_names(epoch)]
    assert {name: asyncio.run(objects.get(name)) for name in names} == first_objects()
