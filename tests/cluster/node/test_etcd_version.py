"""Which releases of etcd the upgrade from 0.3.0 runs, and which scripts/get-etcd installs."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from hedgerow import InvalidInput
from hedgerow.cluster.node.migration.etcd import find_etcd

ACCEPTED = ["3.4.22", "3.4.37", "3.5.6", "3.5.16", "3.5.100"]
REFUSED = ["3.3.25", "3.4.3", "3.4.16", "3.4.21", "3.5.0-rc.1", "3.5.5", "3.6.7", "4.5.30"]


def program(path, body):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(f"#!/bin/sh\n{body}\n")
    path.chmod(0o755)
    return path


def etcd(path, version):
    return program(path, f"echo 'etcd Version: {version}'; echo 'Go Version: go1.24.0'")


@pytest.fixture
def beside_python(tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "executable", str(tmp_path / "python"))
    return tmp_path / "etcd"


@pytest.mark.parametrize("version", ACCEPTED)
def test_a_sound_release_is_found(beside_python, version):
    assert str(etcd(beside_python, version)) == find_etcd()


@pytest.mark.parametrize("version", REFUSED)
def test_any_other_is_refused_by_name(beside_python, version):
    etcd(beside_python, version)
    with pytest.raises(InvalidInput, match=f"{beside_python} is etcd {version.partition('-')[0]}.*3.5.6"):
        find_etcd()


@pytest.mark.parametrize(("body", "cause"), [("exit 1", "does not run"), ("echo hi", "does not tell")])
def test_a_broken_program_is_refused(beside_python, body, cause):
    program(beside_python, body)
    with pytest.raises(InvalidInput, match=cause):
        find_etcd()


@pytest.mark.parametrize("version", ACCEPTED + REFUSED)
def test_the_script_installs_only_what_a_node_accepts(tmp_path, version):
    (tmp_path / "scripts").mkdir()
    script = shutil.copy(Path(__file__).parents[3] / "scripts/get-etcd", tmp_path / "scripts")
    offered, path = etcd(tmp_path / "offered", version), tmp_path / "path"
    etcd(path / "etcd", "3.4.16")
    etcd(tmp_path / ".tools/bin/etcd", "3.4.16")
    program(path / "apt-get", "true")
    program(path / "dpkg", f"mkdir -p unpacked/usr/bin && cp {offered} unpacked/usr/bin/etcd")
    program(path / "micromamba", f"mkdir -p .tools/etcd/bin && cp {offered} .tools/etcd/bin/etcd")
    done = subprocess.run([script], env={"PATH": f"{path}:/usr/bin:/bin"}, capture_output=True, text=True)
    assert (done.returncode == 0) == (tmp_path / ".venv/bin/etcd").exists() == (version in ACCEPTED)
    assert (version in done.stdout) if version in ACCEPTED else ("3.5.6" in done.stderr)
