"""Restoring a cut brings back the words from before a fork redacted and withdrew it.

Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. `--control` merges the redaction first.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

import hedgerow

CONTROL = "--control" in sys.argv


def load(folder, line, *options, may_fail=False):
    (path := Path(folder, "t.jsonl")).write_text(json.dumps(line) + "\n")
    command = [Path(sys.executable).with_name("hedgerow"), "import", path, "--no-audio", "--into", "main"]
    status = subprocess.run([*command, "--store", f"{folder}/store", *options]).returncode
    if status and not may_fail:
        sys.exit(2)
    return status


def cut(*said):
    usual = [{"id": f"s{n}", "recording_id": "r", "start": n, "duration": 1} for n in range(2)]
    return {"id": "a", "duration": 3, "supervisions": list(map(dict.__or__, usual, said))}


with tempfile.TemporaryDirectory() as folder:
    store = hedgerow.connect(f"{folder}/store")
    load(folder, cut({"text": "secret"}, {"text": "two"}))
    fork = store.create_branch("consent", "main")
    load(folder, cut({"text": "redacted"}, {"text": "two"}), "--replace", "--into", "consent")
    if CONTROL:
        store.merge("consent", "main")
    fork.remove(["a"])
    store.merge("consent", "main")
    load(folder, cut({}, {"text": "2"}), "--restore")
    print(rows := store.snapshot("main").scan().read_all().to_pylist())
sys.exit(int("secret" in str(rows)))
