"""Finds the etcd program, and refuses a release that has known faults, or cannot read the folders of 0.3.0."""

import re
import shutil
import subprocess
import sys
from pathlib import Path

from hedgerow.errors import InvalidInput

_FIRST_SOUND_PATCH = {(3, 4): 22, (3, 5): 6}
"""The oldest that etcd's makers recommend. Earlier ones can lose writes in a crash, or let members differ."""
_ADVICE = (
    "The upgrade from 0.3.0 needs etcd 3.4 (from 3.4.22) or 3.5 (from 3.5.6). Run scripts/get-etcd in a hedgerow "
    "checkout, or put one of etcd's own releases on the PATH"
)
_TIMEOUT_S = 30


def find_etcd() -> str:
    program = shutil.which("etcd", path=Path(sys.executable).parent) or shutil.which("etcd")
    if program is None:
        raise InvalidInput(f"etcd is not on the PATH. {_ADVICE}")
    try:
        said = subprocess.check_output(
            [program, "--version"], stderr=subprocess.STDOUT, text=True, errors="replace", timeout=_TIMEOUT_S
        )
    except (OSError, subprocess.SubprocessError) as error:
        raise InvalidInput(f"{program} does not run: {error}. {_ADVICE}") from None
    found = re.search(r"^etcd Version: (\d+)\.(\d+)\.(\d+)", said, re.MULTILINE)
    if not found:
        raise InvalidInput(f"{program} does not tell its version. {_ADVICE}")
    major, minor, patch = map(int, found.groups())
    is_supported = (major, minor) in _FIRST_SOUND_PATCH
    if not is_supported or patch < _FIRST_SOUND_PATCH[major, minor]:
        flaw = "can lose acknowledged writes" if is_supported else "is not supported"
        raise InvalidInput(f"{program} is etcd {major}.{minor}.{patch}, which {flaw}. {_ADVICE}")
    return program
