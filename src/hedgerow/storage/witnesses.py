"""Shows other hosts that a process has died, as opposed to being paused or cut off, where the file system can.

NFS and most FUSE file systems cannot delete a file that is open. The client hides it under another name, and deletes
it at the last close, which only that client's kernel can bring about. A *witness* is a folder with just such a file.
So once the server finds the folder empty, its process has closed that file or ended. A host that is down shows nothing.

No write of that process is then still on its way: Linux flushes all files of one that ends before it lets go of any.
"""

import os
from collections.abc import Callable, Collection
from contextlib import ExitStack, suppress
from pathlib import Path

from hedgerow.storage import rights
from hedgerow.storage.mounts import refresh

_HIDDEN = (".nfs", ".fuse_hidden")
"""Not SMB's, whose server deletes the file when it loses the client."""


class Witnesses:
    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def post(self, name: str, until: ExitStack) -> None:
        """The folder gets its name only once the hidden file is in it."""
        draft = self._folder / f"draft-{name}"
        with suppress(OSError), ExitStack() as undo:
            rights.mkdir(self._folder)
            rights.mkdir(draft)
            undo.callback(_remove, draft)
            undo.callback(_remove, self._folder / name)
            undo.enter_context((file := draft / "open").open("xb"))
            file.unlink()
            if any(each.startswith(_HIDDEN) for each in os.listdir(draft)):
                draft.rename(self._folder / name)
                until.push(undo.pop_all())

    def has_ended(self, name: str) -> bool:
        """A listing may be old, but the server renames over no folder that has a file. The evidence stays."""
        witness, probe = self._folder / name, self._folder / f"probe-{os.urandom(8).hex()}"
        refresh(self._folder, witness)
        try:
            if os.listdir(witness):
                return False
            rights.mkdir(probe)
            probe.rename(witness)
        except OSError:
            _remove(probe)
            return False
        return True

    def clear(self, wanted: Callable[[], Collection[str]]) -> None:
        """Remove the other empty ones. A client deletes a hidden file only some time after the close."""
        with suppress(OSError):
            if names := os.listdir(self._folder):
                kept = wanted()
                for name in names:
                    if name.removeprefix("draft-") not in kept:
                        _remove(self._folder / name)


def _remove(folder: Path) -> None:
    with suppress(OSError):
        folder.rmdir()
