"""Finds the etcd program, and refuses a release that could lose writes."""

import re
import shutil
import subprocess
import sys
from pathlib import Path

from hedgerow.errors import InvalidInput

_FIRST_SOUND_PATCH = {(3, 4): 22, (3, 5): 6}
"""The oldest that etcd's makers recommend. Earlier ones can lose writes in a crash, or let members differ."""
_WANTED = " or ".join(f"{x}.{y} (from {x}.{y}.{z})" for (x, y), z in _FIRST_SOUND_PATCH.items())
_ADVICE = (
    f"Hedgerow needs etcd {_WANTED}. Run scripts/get-etcd in a hedgerow checkout, "
    "or put one of etcd's own releases on the PATH"
)
_PATIENCE_S = 30


def find_etcd() -> str:
    """The path of the etcd that a node runs. Call it before changing anything that only etcd can put back."""
    program = shutil.which("etcd", path=Path(sys.executable).parent) or shutil.which("etcd")
    if program is None:
        raise InvalidInput(f"etcd is not on the PATH. {_ADVICE}")
    try:
        said = subprocess.check_output(
            [program, "--version"], stderr=subprocess.STDOUT, text=True, errors="replace", timeout=_PATIENCE_S
        )
    except (OSError, subprocess.SubprocessError) as error:
        raise InvalidInput(f"{program} does not run: {error}. {_ADVICE}") from None
    found = re.search(r"^etcd Version: (\d+)\.(\d+)\.(\d+)", said, re.MULTILINE)
    if not found:
        raise InvalidInput(f"{program} does not tell its version. {_ADVICE}")
    major, minor, patch = map(int, found.groups())
    first = _FIRST_SOUND_PATCH.get((major, minor))
    if first is None or patch < first:
        flaw = "is not supported" if first is None else "can lose acknowledged writes"
        raise InvalidInput(f"{program} is etcd {major}.{minor}.{patch}, which {flaw}. {_ADVICE}")
    return program
