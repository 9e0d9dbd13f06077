"""Root runs `cluster add` on a node's own folder of settings. That node cannot start again.

It needs root, and a Python that any user may run. With --control the node's user runs the command.
"""

import os
import signal
import subprocess
import sys
import tempfile
import traceback
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

SERVICE = {"user": 61001, "group": 61001, "extra_groups": [], "umask": 0o077}
HEDGEROW = sys.executable, "-m", "hedgerow"


def shows(top: Path, control: bool) -> bool:
    old, new = (f"127.61.{os.getpid() % 250}.{last}" for last in (1, 2))
    etc, port = top / "etc", "9400"

    def works(*words: object, who: dict = SERVICE) -> bool:
        return not subprocess.call([*HEDGEROW, *map(str, words)], cwd=top, timeout=100, **who)

    @contextmanager
    def serving() -> Iterator[bool]:
        command = *HEDGEROW, "node", etc / "cluster.toml", old
        with subprocess.Popen(command, cwd=top, start_new_session=True, **SERVICE) as node:
            try:
                store = "--store", f"hedgerow://{old}:{port}", "--token-file", etc / "secrets/admin.token"
                yield works("token", "list", *store, "--timeout", 30)
            finally:
                with suppress(ProcessLookupError):
                    os.killpg(node.pid, signal.SIGTERM)

    os.chown(top, SERVICE["user"], SERVICE["group"])
    assert works("cluster", "init", etc, old, "--data", top / "data", "--port", port, "--cores", 1)
    with serving() as serves:
        assert serves
        added = works("cluster", "add", etc, new, "--no-wait", who=SERVICE if control else {})
    print("added:", added, "root's files:", [it.name for it in etc.rglob("*") if not it.stat().st_uid])
    with serving() as serves:
        return not serves


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as scratch:
            status = int(shows(Path(scratch), "--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
