"""The folder `index/`, which has a folder for each history of the store."""

import re
from pathlib import Path

from hedgerow.index import run, witness
from hedgerow.storage import own_files

NAME = re.compile(r"[0-9a-f]{16}")
PARTIAL = re.compile(r"[0-9a-f]{16}\.part")
"""A run's file that is still being fetched."""
_FILES = re.compile(
    "|".join(
        [
            *(it.pattern for it in (run.NAME, run.OLD_NAME, PARTIAL)),
            witness.NAME,
            r"(save|merge|copy)\.(lock|tmp)",
        ]
    )
)


def remove_all(index: Path, but: str = "") -> None:
    """0.3.0 kept its files in `index` itself."""
    for folder in own_files.folders(index, NAME):
        if folder.name != but:
            own_files.remove(folder, _FILES)
    own_files.remove(index, _FILES)
