"""Under `--replace`, JSON lines with optional fields make nearly a commit each, and lose `--in-order`.

Exits 1 while the bug shows, 0 once it is right, and 2 if its set-up failed. `--control` gives every field on each line.
"""

import json
import random
import subprocess
import sys
import tempfile
from pathlib import Path

import hedgerow

SHARE = 1 if "--control" in sys.argv else 0.5
chance = random.Random(0)
lines = [
    {"id": f"clip{row}", "text": "words"} | {f"tag{tag}": 1 for tag in range(10) if chance.random() < SHARE}
    for row in range(300)
]
with tempfile.TemporaryDirectory() as folder:
    store = hedgerow.connect(f"{folder}/store")
    store.create_branch("main").import_rows({"id": ["clip0"], "text": ["wrong"]})
    before = len(list(store.log("main")))
    (path := Path(folder, "t.jsonl")).write_text("".join(json.dumps(line) + "\n" for line in lines))
    command = [Path(sys.executable).with_name("hedgerow"), "import", path, f"--store={folder}/store"]
    if subprocess.run([*command, "--into=main", "--no-audio", "--replace", "--in-order"]).returncode:
        sys.exit(2)
    commits = len(list(store.log("main"))) - before
    ids = store.snapshot("main").scan(["id"]).read_all()["id"].to_pylist()
moved = sum(sample != line["id"] for sample, line in zip(ids, lines, strict=True))
print(f"{len(lines)} short lines made {commits} commits, and {moved} rows are out of order")
sys.exit(int(commits > 10 or moved > 0))
