"""`cluster up --host`. The other machine is a network namespace, or else another address of the loopback."""

import json
import os
import subprocess
import sys

import pytest

import hedgerow
from hedgerow.cluster import local

HEDGEROW = f"{sys.executable} -m hedgerow"
TWO_MACHINES = f"""
set -e
mount -t tmpfs none /run
ip netns add laptop
ip link add server type veth peer name laptop netns laptop
ip address add 10.77.0.1/24 dev server && ip link set server up && ip link set lo up
ip -n laptop address add 10.77.0.2/24 dev laptop && ip -n laptop link set laptop up
trap '{HEDGEROW} cluster down team' EXIT
{HEDGEROW} cluster up team --nodes 1 --cores 1 --host 10.77.0.1 > said
export HEDGEROW_STORE=$(grep -o 'hedgerow://.*' said) HEDGEROW_TOKEN=$(cat team/secrets/admin.token)
if ip netns exec laptop {HEDGEROW} show run --timeout 1 2> untrusted; then exit 1; fi
export HEDGEROW_CA=team/secrets/ca.pem
{HEDGEROW} restore ./store >&2
ip netns exec laptop {HEDGEROW} show run --digest --json
"""


def test_a_folder_moves_into_one_node_which_another_machine_reads(tmp_path):
    namespaces = ["unshare", "--net", "--mount"]
    if os.geteuid() or subprocess.run([*namespaces, "sh", "-c", "ip link add type veth"]).returncode:
        pytest.skip("needs the right to make networks")
    store = hedgerow.connect(tmp_path / "store")
    store.create_branch("main").import_rows({"id": ["a"], "payload": [b"RIFF"]})
    pin = store.pin("main", "run")
    done = subprocess.run(
        [*namespaces, "sh", "-c", TWO_MACHINES], cwd=tmp_path, capture_output=True, text=True
    )
    assert done.returncode == 0, done.stderr
    shown = json.loads(done.stdout)
    assert (shown["id"], shown["digest"]) == (pin.id, pin.digest())
    assert "ca.pem" in (tmp_path / "said").read_text()
    assert "certificate" in (tmp_path / "untrusted").read_text()


@pytest.mark.parametrize("nodes", [1, 3])
def test_a_stopped_cluster_takes_an_address_and_keeps_it(tmp_path, request, nodes):
    request.addfinalizer(lambda: local.down(tmp_path))
    plain = local.up(tmp_path, nodes, cores=1)
    hedgerow.connect(plain["url"], plain["token"]).create_branch("main").import_rows({"id": ["a"]})
    with pytest.raises(hedgerow.InvalidInput, match="cluster down"):
        local.up(tmp_path, host="127.0.0.2")
    local.down(tmp_path)
    moved = local.up(tmp_path, host="127.0.0.2")
    assert moved == local.up(tmp_path) == local.up(tmp_path, host="127.0.0.2")
    assert moved["url"] == plain["url"].replace("127.0.0.1", "127.0.0.2")
    main = hedgerow.connect(moved["url"], moved["token"], ca_file=moved["ca_file"]).branch("main")
    assert main.import_rows({"id": ["a", "b"]}).added == 1


@pytest.mark.parametrize("host", ["", "0.0.0.0", "x" * 300])
def test_what_is_no_address_of_this_machine_is_refused_and_leaves_nothing(tmp_path, host):
    with pytest.raises(hedgerow.InvalidInput, match="this machine"):
        local.up(tmp_path / "team", 1, host=host)
    assert not (tmp_path / "team").exists()
