"""Which files hold a folder's refs, and which host may write them. docs/internals/folder.md has the argument.

SQLite's writers must share locks and memory, so they must share a *view*: one mount, on one running kernel. Each view
that writes gets a *generation*, a copy of the refs in a folder of its own, and never writes to another's.
One *baton* names the current generation. It changes only by a rename, which one process wins, to a name that is new.
Whatever was read or written counts only if the baton is still the same afterwards. So a turn can be taken at any time.
"""

import errno
import hashlib
import os
import re
import shutil
import sqlite3
import time
from collections.abc import Callable
from contextlib import closing, suppress
from math import inf
from pathlib import Path
from typing import NamedTuple

from hedgerow.errors import Unavailable, WrongStore
from hedgerow.storage import locks, rights
from hedgerow.storage.folder_refs import sqlite_commits
from hedgerow.storage.folder_refs import sqlite_layout as layout
from hedgerow.storage.mounts import forget_names, is_local, refresh
from hedgerow.storage.syncing import sync_folder

TURN_SECONDS = 1.0
"""A process that sees a turn begin leaves it alone for this long, so that busy hosts all get on."""

_LOCAL_VIEW = "local"
"""Only one kernel has a local disk at a time, so whoever sees the folder on one has the same view."""
_ROOT = f"0-{_LOCAL_VIEW}-0"
"""The first generation, which is `refs.sqlite` itself."""
_GENERATION = re.compile(r"(\d+)-(\w+)-\w+")
_PROMISE = re.compile(r"r(\d+)$")
"""The end of a generation's name. Its copy began after the one before it had reached this revision."""
_BATON = re.compile(rf"(\d+)\.(open|closed)\.({_GENERATION.pattern})")
_MAPPED_SECONDS = 24 * 3600
"""How long another view's index outlives its generation. Losing a mapped file can kill a process that was paused."""
_SIGNPOST = b"The refs have moved to the folder refs.turns, which needs hedgerow 0.7.0 or later.\n"


class Turn(NamedTuple):
    number: int = 0
    """It rises with every rename. At 0 there is no baton yet."""
    generation: str = _ROOT
    is_closed: bool = False
    """Its generation is being copied, and no write to it counts."""

    @property
    def name(self) -> str:
        return f"{self.number}.{'closed' if self.is_closed else 'open'}.{self.generation}"


class Passing(Unavailable):
    """The turn is changing hands. The call did nothing, and can be made again in a moment."""

    def __init__(self, path: Path) -> None:
        super().__init__(
            f"the turn to write to {path.parent} is passing to another host. Any write ends that"
        )


class HostTurns:
    def __init__(self, root: Path) -> None:
        self.is_local = is_local(root.parent)
        self._root = root
        self._folder = root.with_suffix(".turns")
        self._old_lock = root.parent / "writer/lock"
        """Where the releases up to 0.6.0 keep their turn."""
        self._seen: Turn | None = None
        self._seen_since = -inf

    def current(self) -> Turn:
        refresh(self._root.parent)
        turn = Turn()
        if self._folder.name in os.listdir(self._root.parent):  # A failed look-up may be remembered.
            refresh(self._folder)
            batons = filter(None, map(_BATON.fullmatch, os.listdir(self._folder)))
            # A copy that was brought up to date has several.
            turn = max((Turn(int(it[1]), it[3], it[2] == "closed") for it in batons), default=turn)
            if not turn.number:
                raise Passing(self._root)  # A listing can miss a name that is changing.
        if turn != self._seen and (self._seen or turn.is_closed):
            self._seen_since = time.monotonic()
        self._seen = turn
        return turn

    def main_file(self, turn: Turn) -> Path:
        return self._root if turn.generation == _ROOT else self._folder / turn.generation / self._root.name

    def is_ours(self, turn: Turn) -> bool:
        """Whether this process may open its generation with SQLite."""
        if turn.is_closed or _view_of(turn.generation) != self._view() or self.is_linked(turn):
            return False
        with suppress(OSError):
            return turn.generation != _ROOT or set(os.listdir(self._old_lock)) <= {_LOCAL_VIEW}
        return True

    def is_linked(self, turn: Turn) -> bool:
        """Whether another folder has the same file, as after `cp -al`."""
        if not self.is_local:
            refresh(self.main_file(turn))
        with suppress(OSError):
            return self.main_file(turn).stat().st_nlink > 1
        return False

    def is_held(self, turn: Turn) -> bool:
        """Whether a turn of ours is still the current one."""
        if not turn.number:
            return not os.path.lexists(self._folder)
        try:
            os.rmdir(
                self._folder / turn.name
            )  # No cache can answer this. It fails, since a baton has a file.
        except OSError as error:
            return error.errno in (errno.ENOTEMPTY, errno.EEXIST)
        return False

    def take(self, turn: Turn, revision: Callable[[Path], int], copy: Callable[[Path, Path], None]) -> Turn:
        """Start a generation of ours. `copy` is given the old main file and the new, and makes that durable."""
        if time.monotonic() - self._seen_since < TURN_SECONDS:
            raise Passing(self._root)
        if not (turn.number or self.is_local) and self._is_open_in_an_earlier_release(revision):
            raise Unavailable(
                f"{self._root} is from an earlier release, and another program has it open, "
                "perhaps on another host. End that program first"
            )
        if not turn.is_closed:
            turn = self._pass_on(turn, turn.generation, is_closed=True)
        new = self._folder / f"{turn.number + 1}-{self._view()}-{os.urandom(8).hex()}"
        try:
            if turn.generation == _ROOT:
                self._shut_out_earlier_releases()
            rights.mkdir(new := Path(f"{new}r{revision(self.main_file(turn))}"))
            copy(self.main_file(turn), new / self._root.name)
            sync_folder(new)
            sync_folder(self._folder)
        except Exception:  # Such as a full disk's. The old generation must stay in use.
            shutil.rmtree(new, ignore_errors=True)
            self._seen = self._pass_on(turn, turn.generation)  # It raises `Passing` if another has finished.
            raise
        return self._pass_on(turn, new.name)

    def will_keep(self, turn: Turn, revision: int) -> bool:
        """Whether any copy that may follow a closed turn has a revision that was just read. A later copy will."""
        refresh(self._folder)
        begun = (name for name in os.listdir(self._folder) if name.startswith(f"{turn.number + 1}-"))
        return all((promised := _PROMISE.search(name)) and int(promised[1]) >= revision for name in begun)

    def settle(self, turn: Turn) -> None:
        """Make a turn durable, and delete what it has made useless. Call it before the first write."""
        if not turn.number:
            return
        sync_folder(self._folder)
        sync_folder(self._root.parent)
        forget_names(self._folder / turn.name)
        for name in set(os.listdir(self._folder)) - {turn.name, turn.generation}:
            found = _BATON.fullmatch(name) or _GENERATION.fullmatch(name)
            if found and int(found[1]) <= turn.number:  # No later baton can name it.
                with suppress(OSError):
                    self._delete(name)

    def require_present(self) -> None:
        with self._root.open("rb") as file:
            if file.read(len(_SIGNPOST)) == _SIGNPOST and not self._folder.exists():
                raise WrongStore(f"{self._folder.name} is missing, which holds the refs. Put it back")

    def _view(self) -> str:
        if self.is_local:
            return _LOCAL_VIEW
        return hashlib.sha256(f"{_boot()} {self._root.parent.stat().st_dev}".encode()).hexdigest()[:16]

    def _pass_on(self, turn: Turn, generation: str, *, is_closed: bool = False) -> Turn:
        following = Turn(turn.number + 1, generation, is_closed)
        try:
            if turn.number:
                (self._folder / turn.name).rename(self._folder / following.name)
            else:
                self._make_baton(following)
        except OSError as error:
            if self.current() == turn and error.errno != errno.ENOENT:
                raise
            raise Passing(self._root) from None
        return following

    def _make_baton(self, first: Turn) -> None:
        """A folder is renamed over another only if that is empty."""
        rights.mkdir(self._old_lock.parent, like=self._root.parent / "objects")
        draft = self._old_lock.parent / f"draft-{os.urandom(8).hex()}"
        try:
            rights.mkdir(draft)
            rights.mkdir(draft / first.name)
            for file in draft / first.name / "keep", draft / _ROOT:
                rights.put_file(file, b"", like=draft)
                sync_folder(file.parent)
            draft.rename(self._folder)
        finally:
            shutil.rmtree(draft, ignore_errors=True)

    def _is_open_in_an_earlier_release(self, revision: Callable[[Path], int]) -> bool:
        """Nothing that we write can stop 0.3.0 on another host. But its lock shows, if the hosts share locks."""
        with suppress(OSError, sqlite3.Error, Unavailable):  # Another host may be moving the refs.
            if self._root.exists() and revision(self._root):
                with self._root.open("r+b") as file:
                    is_fenced = layout.is_fenced(file.read(layout.MAIN_HEADER_BYTES))
                    return not is_fenced and bool(locks.held_lock(file.fileno(), layout.MAIN_USERS))
        return False

    def _shut_out_earlier_releases(self) -> None:
        """They acknowledge no write once their file in that folder is gone, and can take no turn at a plain file."""
        rights.mkdir(self._old_lock.parent, like=self._root.parent / "objects")
        shutil.rmtree(self._old_lock, ignore_errors=True)
        rights.put_file(self._old_lock, _SIGNPOST, like=self._old_lock.parent)

    def _fence_root(self) -> None:
        """Release 0.3.0 takes no turns. It would go on with the file that it has open, and collect by that."""
        with suppress(OSError, sqlite3.Error), self._root.open("rb") as file:
            if not (layout.is_fenced(file.read(layout.MAIN_HEADER_BYTES)) or self.is_linked(Turn())):
                with closing(sqlite3.connect(self._root)) as db:
                    sqlite_commits.fence(db)

    def _delete(self, name: str) -> None:
        path = self._folder / name
        if name == _ROOT:
            self._fence_root()
            rights.put_file(self._root, _SIGNPOST, like=self._root if self._root.exists() else self._folder)
            layout.files_of(self._root)[1].unlink(missing_ok=True)
            return path.unlink()
        is_foreign = _GENERATION.fullmatch(name) and _view_of(name) != self._view()
        for file in path.iterdir():
            may_be_mapped = is_foreign and file.name.endswith("-shm")
            if not (may_be_mapped and abs(time.time() - file.stat().st_mtime) < _MAPPED_SECONDS):
                file.unlink()
        return path.rmdir()


def _view_of(generation: str) -> str:
    return generation.split("-")[1]


def _boot() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text()
