"""Makes a change to a folder's list of files durable."""

import os
from pathlib import Path


def sync_folder(path: str | Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
