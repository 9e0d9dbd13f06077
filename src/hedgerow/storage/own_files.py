"""The one rule for folders that others also use: a file is ours if we could have given it its name.

Anything else, such as an editor's copy or what NFS leaves of an open file, is never read, and never deleted.
"""

import os
import re
from contextlib import suppress
from pathlib import Path


def files(folder: Path, names: re.Pattern[str]) -> list[Path]:
    return _entries(folder, names, are_folders=False)


def folders(folder: Path, names: re.Pattern[str]) -> list[Path]:
    return _entries(folder, names, are_folders=True)


def remove(folder: Path, names: re.Pattern[str]) -> None:
    """Delete those of our files that can be deleted, and the folder too if that empties it."""
    for path in files(folder, names):
        with suppress(OSError):
            path.unlink()
    with suppress(OSError):
        folder.rmdir()


def _entries(folder: Path, names: re.Pattern[str], are_folders: bool) -> list[Path]:
    with suppress(FileNotFoundError, NotADirectoryError, PermissionError), os.scandir(folder) as entries:
        return [Path(it) for it in entries if names.fullmatch(it.name) and it.is_dir() == are_folders]
    return []
