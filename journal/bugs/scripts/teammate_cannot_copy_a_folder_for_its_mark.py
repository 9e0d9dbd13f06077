"""After a write by a teammate with umask 077, the owner of a team's folder cannot copy it.

It needs root, and a Python that any user may run. With --control the teammate has umask 002.
"""

import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

TEAM, OWNER, MATE = 61000, 61001, 61002


def shows(top: Path, control: bool) -> bool:
    def run(user: int, umask: int, *command: str) -> int:
        who = {"user": user, "group": user, "extra_groups": [TEAM], "umask": umask}
        return subprocess.call(command, cwd=top, env=os.environ | {"TMPDIR": str(top)}, timeout=100, **who)

    os.chown(top, 0, TEAM)
    top.chmod(0o2775)
    create = sys.executable, "-m", "hedgerow", "branch", "create", "--store", "store"
    assert run(OWNER, 0o002, *create, "main") == run(MATE, 0o002 if control else 0o077, *create, "job") == 0
    return sum(run(OWNER, 0o002, "cp", how, "store", f"copy{how}") for how in ("-a", "-al")) > 0


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as scratch:
            status = int(shows(Path(scratch), "--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
