"""benchmarks/overlap.py still runs, and finds its answers right, at sizes too small to measure anything."""

import subprocess
import sys
from pathlib import Path

import pytest

SCRIPT = Path(__file__).parents[2] / "benchmarks" / "overlap.py"


@pytest.mark.parametrize(
    "rows",
    [
        "replace=4 shared-id=3 same-rows=3 converge=6 storm=2",
        "abandoned=3 reruns=2 long-past=3 recut=300 old-duplicates=3 changed-keys=3 clips=3 big-merge=300",
    ],
)
def test_each_row_prints_its_line(rows, monkeypatch):
    monkeypatch.delenv("HEDGEROW_STORE", raising=False)
    options = ["--processes", "1", "--batch-rows", "100", "--seconds", "0.2"]
    done = subprocess.run([sys.executable, SCRIPT, *options, *rows.split()], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    assert [line.split()[0] for line in done.stdout.splitlines()] == [
        row.split("=")[0] for row in rows.split()
    ]
