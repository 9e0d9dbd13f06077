"""The memory that a process may take for another's sake."""

from types import SimpleNamespace

import pytest

from hedgerow.util import memory

GROUPS = {
    "none": ("0::/", {}, 1000),
    "version 2": (
        "0::/job/step",
        {"job/step/memory.max": "max", "job/step/memory.stat": "anon 1"}
        | {"job/memory.max": "500", "job/memory.stat": "anon 200\nfile 300\n"},
        300,
    ),
    "version 1, in a container": (
        "5:pids:/outside\n4:memory:/outside\n0::/",
        {"memory/memory.limit_in_bytes": "700\n", "memory/memory.stat": "cache 500\ntotal_rss 100\n"},
        600,
    ),
}


@pytest.mark.parametrize(("own", "files", "spare_bytes"), GROUPS.values(), ids=GROUPS)
def test_it_is_the_least_that_the_machine_and_its_groups_leave(
    tmp_path, monkeypatch, own, files, spare_bytes
):
    for name, text in {**files, "own": own}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    monkeypatch.setattr(memory, "_GROUPS", tmp_path)
    monkeypatch.setattr(memory, "_OWN_GROUPS", tmp_path / "own")
    monkeypatch.setattr(memory.psutil, "virtual_memory", lambda: SimpleNamespace(available=1000))
    assert memory.spare_bytes() == spare_bytes
