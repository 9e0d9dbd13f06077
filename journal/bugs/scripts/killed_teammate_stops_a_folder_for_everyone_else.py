"""A teammate is killed between making an epoch's folder and giving it its rights.

It needs root, strace, and a Python that any user may run. With --control the teammate is not killed.
"""

import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

TEAM, OWNER, MATE = 61000, 61001, 61002
WRITE = """
import hedgerow, os
main = hedgerow.connect("store", timeout=5).create_branch("main", exist_ok=True)
main.import_rows({"id": [os.urandom(8).hex()]})
"""


def shows(top: Path, control: bool) -> bool:
    def run(user: int, umask: int, *command: str) -> int:
        who = {"user": user, "group": user, "extra_groups": [TEAM], "umask": umask}
        return subprocess.call(command, cwd=top, env=os.environ | {"TMPDIR": str(top)}, timeout=300, **who)

    os.chown(top, 0, TEAM)
    top.chmod(0o2775)
    write, gc = (sys.executable, "-c", WRITE), (sys.executable, "-m", "hedgerow", "gc", "--store", "store")
    assert run(OWNER, 0o002, *write) == run(OWNER, 0o002, *gc) == 0
    # It only times the kill. If no such call comes, the write ends.
    killer = ["strace", "-f", "-o", os.devnull, "-e", "inject=fchmod:signal=KILL"]
    killer += [f"-P{top}/store/objects/{epoch:08x}" for epoch in range(2, 9)]
    print("the teammate's write:", run(MATE, 0o077, *([] if control else killer), *write))
    print({it.name: oct(it.stat().st_mode) for it in (top / "store/objects").glob("0*")})
    statuses = [run(OWNER, 0o002, *command) for command in (write, gc, write)]
    print("the owner's write, gc and write:", statuses)
    return any(statuses)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as scratch:
            status = int(shows(Path(scratch), "--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
