"""A backup is killed between its new mark and its refs. `check` then says that the refs went back in time.

It needs strace. With --control the run is not killed.
"""

import json
import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path


def shows(top: Path, control: bool) -> bool:
    def run(words: str, *before: str) -> str:
        command = *before, sys.executable, "-m", "hedgerow", *words.split()
        return subprocess.run(command, cwd=top, check=not before, stdout=subprocess.PIPE, text=True).stdout

    run("branch create main --store lab")
    run("backup --store lab --to nightly")
    run("branch create later --store lab")
    killer = "strace", "-fo", os.devnull, "-e", "inject=fsync:signal=KILL", f"-P{top}/nightly/objects/marks"
    run("backup --store lab --to nightly", *(() if control else killer))
    print("check notes:", kept := json.loads(run("check --store nightly --json"))["kept"])
    return bool(kept)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as scratch:
            status = int(shows(Path(scratch), "--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
