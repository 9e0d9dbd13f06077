"""Two real ranks get every row once, or an error, whatever library runs them."""

import json
import os
import socket
import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path

import pytest

import hedgerow

pytest.importorskip("torch")

ROWS = 1000


def torchrun(ranks, script, *arguments):
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    options = [f"--nproc-per-node={ranks}", "--master-addr=127.0.0.1", f"--master-port={port}"]
    command = [
        sys.executable,
        "-m",
        "torch.distributed.run",
        *options,
        Path(__file__).parent / script,
        *arguments,
    ]
    environment = os.environ | {"GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1"}
    pipe = subprocess.PIPE
    with subprocess.Popen(command, env=environment, stdout=pipe, stderr=pipe, text=True) as launcher:
        try:
            output = launcher.communicate(timeout=300)
        finally:
            launcher.terminate()  # It then ends its ranks.
            try:
                launcher.wait(60)
            finally:
                launcher.kill()
    return subprocess.CompletedProcess(command, launcher.returncode, *output)


@pytest.mark.parametrize(("library", "cases"), [("plain", 6), ("accelerate", 12), ("lightning", 6)])
def test_two_ranks(tmp_path, library, cases):
    if library != "plain" and not find_spec(library):
        pytest.skip(f"{library} is not installed")
    store = hedgerow.connect(tmp_path / "store")
    store.create_branch("main").import_rows({"id": [f"s{i}" for i in range(ROWS)], "n": range(ROWS)})
    store.pin("main", "run")

    done = torchrun(2, "rank_job.py", library, tmp_path)

    assert done.returncode == 0, done.stderr
    first, second = (json.loads((tmp_path / f"{rank}.json").read_text()) for rank in range(2))
    assert len(first) == len(second) == cases
    for case in first:
        both = first[case] + second[case]
        if case.startswith("refused"):
            assert "accelerator.prepare()" in first[case] and first[case] == second[case], case
        elif case == "even":
            assert len(first[case]) == len(second[case]) and len(both) == len(set(both)) == ROWS - ROWS % 14
        else:
            assert sorted(both) == list(range(ROWS)) and len(first[case]) == ROWS // 2, case


def test_a_job_that_is_killed_on_two_ranks_finishes_on_three(tmp_path):
    store = hedgerow.connect(tmp_path / "store")
    seconds = [1 + n * 7919 % 2901 / 100 for n in range(ROWS)]
    store.create_branch("main").import_rows(
        {"id": list(map(str, range(ROWS))), "n": range(ROWS), "duration": seconds}
    )
    store.pin("main", "run")

    assert "SIGKILL" in torchrun(2, "killed_job.py", tmp_path, "2", "10").stderr
    assert len(json.loads((tmp_path / "checkpoint.json").read_text())) == 16
    resumed = torchrun(3, "killed_job.py", tmp_path, "1")

    assert resumed.returncode == 0, resumed.stderr
    taken = json.loads((tmp_path / "checkpoint.json").read_text())
    assert sorted(n for batch in taken for n in batch) == list(range(ROWS))


def test_each_rank_resumes_from_its_own_place_and_is_held_to_it(tmp_path):
    pytest.importorskip("lightning")
    store = hedgerow.connect(tmp_path / "store")
    store.create_branch("main").import_rows({"id": list(map(str, range(16))), "n": range(16)})

    done = torchrun(2, "resumed_job.py", tmp_path)

    assert done.returncode == 0, done.stderr
    first, second = (json.loads((tmp_path / f"{rank}.json").read_text()) for rank in range(2))
    assert not first.pop("other rows") and "other batches" in str(second.pop("other rows"))
    assert first == second == {"plain": True, "seek": True, "sampler": True, "state": True}
