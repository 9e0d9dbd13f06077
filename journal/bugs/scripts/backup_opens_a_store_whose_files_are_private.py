"""Others may enter the store's folder, but read none of its files. They can read its backup.

It needs root, and a Python that any user may run. With --control the folder itself is closed too.
"""

import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

OWNER, STRANGER = 61001, 61009


def shows(top: Path, control: bool) -> bool:
    def works(user: int, umask: int, code: str) -> bool:
        who = {"user": user, "group": user, "extra_groups": [], "umask": umask}
        command = sys.executable, "-c", f"import hedgerow, os; {code}"
        env = os.environ | {"TMPDIR": str(top)}
        return not subprocess.call(command, cwd=top, env=env, stderr=subprocess.DEVNULL, timeout=100, **who)

    def reads(user: int, folder: str) -> bool:
        return works(user, 0o022, f"hedgerow.connect({folder!r}, timeout=2).snapshot('main').get(['a'])")

    top.chmod(0o1777)
    assert works(OWNER, 0o077 if control else 0o022, "os.mkdir('store')")
    rows = {"id": ["a"], "text": ["private"]}
    assert works(OWNER, 0o077, f"hedgerow.connect('store').create_branch('main').import_rows({rows})")
    assert works(OWNER, 0o022, "hedgerow.connect('store').backup('backup')")
    assert works(OWNER, 0o022, "hedgerow.restore('store', 'restored')")
    assert reads(OWNER, "backup")
    assert not reads(STRANGER, "store")
    opened = [folder for folder in ("backup", "restored") if reads(STRANGER, folder)]
    print("A stranger cannot read the store, and can read:", opened)
    return bool(opened)


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as scratch:
            status = int(shows(Path(scratch), "--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
