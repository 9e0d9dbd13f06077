"""A container's limits set a node's defaults, and the memory that a process may take for another's sake."""

from types import SimpleNamespace

import pytest
from test_cluster_file import parse

from hedgerow.cluster.settings import config
from hedgerow.util import memory

VERSION_2 = "30 24 0:26 / TOP rw,nosuid shared:4 - cgroup2 cgroup2 rw,nsdelegate"
VERSION_1 = (
    "31 24 0:27 /outside TOP/cpu,cpuacct ro - cgroup cgroup rw,cpu,cpuacct\n"
    "32 24 0:28 /outside TOP/cpuset ro - cgroup cgroup rw,cpuset\n"
    "33 24 0:29 /outside TOP/memory ro - cgroup cgroup rw,memory\n"
    "34 24 0:30 / TOP/unified ro - cgroup2 cgroup2 rw"
)


def quota(folder, microseconds):
    return {f"{folder}/cpu.cfs_quota_us": f"{microseconds}\n", f"{folder}/cpu.cfs_period_us": "100000\n"}


GROUPS = {
    "none": (VERSION_2, "0::/", {}, (8, 2000, 1000)),
    "not mounted": ("", "0::/job", {"job/cpu.max": "100000 100000"}, (8, 2000, 1000)),
    "version 2, the outer binds": (
        VERSION_2,
        "0::/job/step",
        {"job/step/memory.max": "max", "job/step/memory.stat": "anon 1", "job/step/cpu.max": "max 100000\n"}
        | {
            "job/memory.max": "500",
            "job/memory.stat": "anon 200\nfile 300\n",
            "job/cpu.max": "125000 50000\n",
        },
        (3, 500, 300),
    ),
    "version 2, in a namespace": (VERSION_2, "0::/", {"cpu.max": "20000 100000\n"}, (1, 2000, 1000)),
    "more than the machine has": (
        VERSION_2,
        "0::/",
        {"cpu.max": "6400000 100000", "memory.max": "9000", "memory.stat": "anon 0"},
        (8, 2000, 1000),
    ),
    "version 1, in a container": (
        VERSION_1,
        "5:pids:/outside\n4:memory:/outside\n3:cpuset:/outside\n2:cpu,cpuacct:/outside\n0::/",
        {"memory/memory.limit_in_bytes": "700\n", "memory/memory.stat": "cache 500\ntotal_rss 100\n"}
        | quota("cpu,cpuacct", 400000),
        (4, 700, 600),
    ),
    "version 1, the inner binds": (
        VERSION_1,
        "2:cpu,cpuacct:/outside/a/b",
        quota("cpu,cpuacct", 400000) | quota("cpu,cpuacct/a", -1) | quota("cpu,cpuacct/a/b", 200000),
        (2, 2000, 1000),
    ),
}


@pytest.mark.parametrize(("mounts", "own", "files", "expected"), GROUPS.values(), ids=GROUPS)
def test_each_is_the_least_that_the_machine_and_its_groups_leave(
    tmp_path, monkeypatch, mounts, own, files, expected
):
    for name, text in {**files, "own": own, "mounts": mounts.replace("TOP", str(tmp_path))}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    monkeypatch.setattr(memory, "_MOUNTS", tmp_path / "mounts")
    monkeypatch.setattr(memory, "_OWN_GROUPS", tmp_path / "own")
    monkeypatch.setattr(config.os, "sched_getaffinity", lambda _: range(8))
    monkeypatch.setattr(memory.psutil, "virtual_memory", lambda: SimpleNamespace(total=2000, available=1000))
    assert (parse("").nodes[0].cores, memory.total_bytes(), memory.spare_bytes()) == expected


@pytest.mark.parametrize(
    ("top", "hosts", "gigabytes", "expected"),
    [
        ("", ["a", "b", "c"], 100, 3),
        ("", ["a", "b", "c"], 6, 1.5),
        ("", ["127.0.0.1", "127.0.0.1", "127.0.0.2"], 6, 0.5),
        ("memory_gb_per_core = 3", ["a", "b", "c"], 6, 3),
    ],
)
def test_a_core_gets_no_more_memory_than_there_is(tmp_path, monkeypatch, top, hosts, gigabytes, expected):
    monkeypatch.setattr(memory, "total_bytes", lambda: gigabytes * 10**9)
    tables = (
        f'[[nodes]]\nname = "n{at}"\nhost = "{host}"\nport = {7400 + 10 * at}\ndata = "n{at}"\n'
        for at, host in enumerate(hosts)
    )
    cluster = config.parse("\n".join([top, "cores = 4", *tables]), tmp_path)
    assert config.within_memory(cluster, cluster.nodes[0]).memory_gb_per_core == expected
