"""A node's workers are forked from one template process."""

import ast
import json
import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import psutil
import pytest
from operator_rig import eventually

import hedgerow
from hedgerow.cluster import local
from hedgerow.cluster.calls.frames import traffic_of

ROLES = {"front", "blobs", "index", "home", "keeper", "journal"}
INSTALLED = """
import importlib.metadata, pathlib
importlib.metadata.version = lambda name: pathlib.Path({file!r}).read_text()
"""
IMPORTS = """
import json, sys
from importlib import import_module
from hedgerow.cluster.worker import __main__, template
sys.meta_path.insert(0, __main__._NoPandas())
for module in (*template.MODULES, "hedgerow.storage.s3"):
    import_module(module)
json.dump({name: it.__file__ for name, it in sys.modules.items() if name.startswith("hedgerow")}, sys.stdout)
"""


class Node:
    def __init__(self, folder):
        self.log, self.installed = folder / "cluster" / "node1.log", folder / "installed"
        cluster = local.up(folder / "cluster", 1, cores=1)
        self.supervisor = psutil.Process(cluster["nodes"][0]["pid"])
        self.store = hedgerow.connect(cluster["url"], cluster["token"])
        eventually(lambda: self.processes().keys() == {*ROLES, "template"})

    def processes(self):
        found = {}
        for child in self.supervisor.children():
            with suppress(psutil.Error, IndexError):
                found[child.cmdline()[-1]] = child
        return found

    def kill(self, role):
        (process := self.processes()[role]).kill()
        eventually(lambda: not process.is_running())


@pytest.fixture
def node(tmp_path, monkeypatch):
    """Its file `installed` says which release a new interpreter finds."""
    (tmp_path / "installed").write_text("1.0")
    (tmp_path / "sitecustomize.py").write_text(INSTALLED.format(file=str(tmp_path / "installed")))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    try:
        yield Node(tmp_path)
    finally:
        local.down(tmp_path / "cluster")


def test_workers_share_nothing_but_their_code(node):
    node.store.create_branch("main").import_rows({"id": ["a"]})
    processes = node.processes()
    assert {os.getpgid(it.pid) for it in processes.values()} == {node.supervisor.pid}
    template = processes.pop("template")
    assert template.num_threads() == 1
    held = [os.readlink(it) for it in Path(f"/proc/{template.pid}/fd").iterdir() if int(it.name) > 2]
    assert sorted(it.partition(":")[0] for it in held) == ["/memfd", "socket"]
    assert not any(traffic_of(template.pid)) and traffic_of(processes["front"].pid).calls
    for worker in processes.values():
        for file in Path(f"/proc/{worker.pid}/fd").iterdir():
            with suppress(FileNotFoundError):
                assert not (link := os.readlink(file)).startswith("socket") or link not in held
    assert node.store.status()["nodes"][0]["cpu_by_role"].keys() == {*ROLES, "supervisor", "exited"}


def test_a_node_never_mixes_releases(node):
    node.store.create_branch("main")
    node.kill("template")
    node.kill("front")
    assert node.store.branches() == ["main"]

    node.installed.write_text("2.0")
    node.kill("front")
    assert node.store.branches() == ["main"]

    node.kill("template")
    node.kill("keeper")
    eventually(lambda: "it runs hedgerow 1.0, and 2.0 is installed" in node.log.read_text())
    assert "2.0 is installed" in node.store.status()["nodes"][0]["waiting_for"]

    node.installed.write_text("1.0")
    eventually(lambda: not node.store.status()["nodes"][0]["waiting_for"] and "keeper" in node.processes())


def test_the_template_has_loaded_all_that_a_worker_imports_on_first_use():
    loaded = json.loads(subprocess.check_output([sys.executable, "-c", IMPORTS]))
    late = {
        (name, statement.module)
        for name, file in loaded.items()
        if file.endswith(".py") and not name.startswith("hedgerow.client")
        for function in ast.walk(ast.parse(Path(file).read_bytes()))
        if isinstance(function, ast.FunctionDef | ast.AsyncFunctionDef)
        for statement in ast.walk(function)
        if isinstance(statement, ast.ImportFrom) and statement.module.startswith("hedgerow")
    }
    assert late and not {it for it in late if it[1] not in loaded}
