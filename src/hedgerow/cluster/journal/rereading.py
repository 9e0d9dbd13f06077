"""Reads a member's files again after a read error, which may pass. Until the member has copied another's journal, its
own may yet prove whole."""

import asyncio
from pathlib import Path

from hedgerow.cluster.journal.consensus.files import Files
from hedgerow.cluster.journal.consensus.member import Saved
from hedgerow.errors import Unavailable

RETRY_SECONDS = 2.0


def load(folder: Path) -> tuple[Files, Saved, bool]:
    """The member's files, what they hold, and whether some file cannot be read for now."""
    saved = (files := Files(folder)).load()
    if not files.damage:
        return files, saved, False
    if not _can_read(folder):
        return files, saved, True
    return (files := Files(folder)), files.load(), False


async def watch(folder: Path, files: Files) -> None:
    """Raise once the damaged files can be read, so that the process starts again."""
    while files.damage:
        if await asyncio.to_thread(_can_read, folder) and files.damage:
            raise Unavailable(f"{folder} can be read again")
        await asyncio.sleep(RETRY_SECONDS)


def _can_read(folder: Path) -> bool:
    try:
        for path in filter(Path.is_file, folder.iterdir()):
            path.read_bytes()
    except OSError as error:
        return isinstance(error, FileNotFoundError)
    return True
