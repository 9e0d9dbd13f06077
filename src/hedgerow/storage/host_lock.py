"""Lets the processes of one host at a time write to a folder, on any file system.

SQLite needs its writers to share locks and memory, so they must share a *view*: one mount, on one running kernel.
Each writing process has a file `writer/lock/VIEW/HOLDER`, and `lock` never holds two views. That rests only on
what every file server does atomically: a folder is renamed over another, or removed, only if that is empty.
No file is taken from a holder for being slow, since it may be paused with writes in its cache.

What looks like an earlier boot of this host may be a paused clone of it. Such a holder is only *displaced*: the next
view puts new files in place of those that it has open. So it must have said that it will use no others.
"""

import errno
import fcntl
import hashlib
import os
import re
import shutil
import socket
import sqlite3
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote, unquote

import psutil

from hedgerow.errors import Unavailable
from hedgerow.storage import byte_locks, rights
from hedgerow.storage.mounts import is_local, refresh
from hedgerow.storage.witnesses import Witnesses

QUIET_SECONDS = 3.0
"""A holder that runs renews its file more often. This is only ever a second witness."""

_LOCAL_VIEW = "local"
"""Only one kernel has a local disk at a time, so whoever sees the folder on one has the same view."""
_SECOND_NS = 10**9
_ATTEMPTS = 20
_ALIVE = byte_locks.Range(0)
"""A holder locks this in its file, and then makes the file longer. Those of releases before 0.6.0 do neither."""
_SETTLED = "+"
_NONCE = re.compile(r"[0-9a-f]{8}")


class _Holder(NamedTuple):
    """It is all in the file's name, which no crash leaves half written."""

    host: str
    machine: str
    boot: str
    pid_space: str
    """It ends in `_SETTLED` while the holder uses only files that it has open. Earlier releases allow no new field."""
    pid: str
    inode: str
    changed_ns: str
    """With `inode`, of `writer/origin`. A copy of the folder has others."""
    nonce: str


class HostLock:
    def __init__(self, folder: Path) -> None:
        self.is_local = is_local(folder)
        self._folder = folder
        self._root = folder / "writer"
        self._lock = self._root / "lock"
        self._displaced = self._root / "displaced"
        self._witnesses = Witnesses(self._root / "witnesses")
        self._mine: Path | None = None
        self._alive, self._witness = ExitStack(), ExitStack()

    def acquire(self) -> None:
        """Raises `Unavailable`, with the name of the host, while another has the lock."""
        rights.mkdir(self._root, like=self._folder / "objects")
        me = self._me()
        view = self._view(me)
        mine = view / ",".join(me)
        for _ in range(_ATTEMPTS):
            if _join(mine) or self._take(mine):
                self._mine = mine
                self._show_life(mine)
                return self.renew()
            for file, holder in self._sweep(me):
                if file.parent != view:
                    raise Unavailable(
                        f"{self._folder} is being written from the host {unquote(holder.host)}, by process "
                        f"{holder.pid}, and takes one host at a time. If that process was killed, write "
                        f"once from that host, or delete {file.parent}"
                    )
        raise Unavailable(f"{self._lock} cannot be taken")

    def renew(self) -> None:
        """Raises `OSError` if the lock is gone, as it is when the folder has been replaced."""
        if self._mine and self.is_local:  # A change would slow the next fsync, and nobody reads its time.
            self._mine.stat()
        elif self._mine:
            refresh(self._mine.parent)  # A file that was moved away may still be found under a cached name.
            os.utime(self._mine, (time.time(),) * 2)

    def fence_displaced(self, replace_files: Callable[[], None]) -> None:
        """Call it with the lock, before opening any file that a displaced holder of another view may have open."""
        assert self._mine
        refresh(self._root, self._displaced)
        if not self._displaced.is_dir():
            return
        with ExitStack() as stack:
            stack.callback(os.close, folder := os.open(self._displaced, os.O_RDONLY))
            fcntl.flock(folder, fcntl.LOCK_SH | fcntl.LOCK_NB)
            if set(os.listdir(folder)) - {self._mine.parent.name}:
                fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
                if views := os.listdir(folder):
                    try:
                        replace_files()
                    except (OSError, sqlite3.OperationalError) as error:
                        raise Unavailable(
                            f"the metadata cannot be put out of reach of a writer from before a reboot: {error}. "
                            f"If that process is gone, and is not on a paused clone, delete {self._displaced}"
                        ) from error
                    for view in views:
                        (self._displaced / view).unlink()
                    os.fsync(folder)

    def settle(self) -> None:
        """Say that this process has opened its files, and will touch none by its path until `unsettle`."""
        self._rename(_SETTLED)

    def unsettle(self) -> bool:
        """Whether the lock is still held. If so, this holder can no longer be displaced."""
        return self._rename("") and self.is_held()

    def _rename(self, suffix: str) -> bool:
        if not self._mine or self.is_local:
            return True
        me = _Holder(*self._mine.name.split(","))
        wanted = self._mine.with_name(",".join(me._replace(pid_space=me.pid_space.rstrip(_SETTLED) + suffix)))
        with suppress(OSError):  # NFS may report as failed a rename that it had to send twice.
            self._mine.rename(wanted)
        if os.path.exists(wanted):
            self._mine = wanted
        return self._mine == wanted

    def is_held(self) -> bool:
        """It renews the lock too."""
        try:
            self.renew()
        except OSError:
            return False
        return True

    def release(self) -> None:
        mine, self._mine = self._mine, None
        if mine:
            with suppress(OSError), self._witness:
                self._alive.close()
                mine.unlink(missing_ok=True)
                self._sweep(_Holder(*mine.name.split(",")))

    def _view(self, me: _Holder) -> Path:
        return self._lock / (_LOCAL_VIEW if self.is_local else f"{me.boot}-{self._root.stat().st_dev}")

    def _show_life(self, mine: Path) -> None:
        """So that its death shows in other containers, and on other hosts. On a local disk no host waits for that."""
        if not self.is_local:
            self._witnesses.clear(lambda: {name.rpartition(",")[2] for name in os.listdir(mine.parent)})
            self._witnesses.post(_Holder(*mine.name.split(",")).nonce, self._witness)
            with suppress(OSError):
                file = self._alive.enter_context(mine.open("r+b"))
                rights.match(file.fileno(), mine.parent)
                if byte_locks.try_lock(file.fileno(), _ALIVE):
                    file.truncate(1)

    def _me(self) -> _Holder:
        origin = self._root / "origin"
        with suppress(FileExistsError):
            origin.touch(exist_ok=False)
        refresh(origin)
        found = origin.stat()
        pid_space = "0"
        with suppress(OSError):
            pid_space = str(os.stat("/proc/self/ns/pid").st_ino)
        return _Holder(
            quote(socket.gethostname())[:100],
            _digest("/etc/machine-id") or "none",
            _digest("/proc/sys/kernel/random/boot_id") or str(int(psutil.boot_time())),
            pid_space,
            str(os.getpid()),
            str(found.st_ino),
            str(found.st_ctime_ns),
            os.urandom(4).hex(),
        )

    def _take(self, mine: Path) -> bool:
        draft = self._root / f"draft-{os.urandom(8).hex()}"
        try:
            rights.mkdir(draft)
            rights.mkdir(draft / mine.parent.name)
            (draft / mine.parent.name / mine.name).touch(exist_ok=False)
            draft.rename(self._lock)
        except OSError as error:
            shutil.rmtree(draft, ignore_errors=True)
            if error.errno not in (errno.ENOTEMPTY, errno.EEXIST, errno.ENOENT, errno.ESTALE):
                raise
            return mine.exists()  # NFS may report as failed a rename that it had to send twice.
        return True

    def _sweep(self, me: _Holder) -> list[tuple[Path, _Holder]]:
        """Remove the files of holders that are gone, and return the others."""
        left = []
        for view in _entries(self._lock):
            if view.is_file():
                self._set_aside(view)
            for file in _entries(view):
                fields = file.name.split(",")
                holder = _Holder(*fields) if len(fields) == len(me) else None
                with suppress(FileNotFoundError):
                    if not (holder and holder.pid.isdecimal() and _NONCE.fullmatch(holder.nonce)):
                        self._set_aside(file)
                    elif self._is_gone(file, holder, me) or self._witnesses.has_ended(holder.nonce):
                        file.unlink()
                    elif self._may_be_displaced(file, holder, me):
                        rights.mkdir(self._displaced)
                        file.rename(self._displaced / view.name)
                    else:
                        left.append((file, holder))
            with suppress(OSError):  # It fails unless the view is empty.
                view.rmdir()
        return left

    def _set_aside(self, stray: Path) -> None:
        """It is not ours to delete, but the lock passes on only when it is empty."""
        with suppress(OSError):
            stray.rename(self._root / f"{stray.name[:200]}.{os.urandom(4).hex()}")

    def _is_gone(self, file: Path, holder: _Holder, me: _Holder) -> bool:
        if holder.boot == me.boot:
            spaces = {each.pid_space.removesuffix(_SETTLED) for each in (holder, me)}
            if len(spaces) == 1 and _has_ended(int(holder.pid)):
                return True
            if file.parent == self._view(me) and _has_let_go(file):  # Only one mount surely shares its locks.
                return True
        elif self.is_local and file.parent.name == _LOCAL_VIEW:
            return True
        # Some file systems make up inode numbers, and a change of permissions moves the time. Only a copy does both.
        is_copy = holder.inode != me.inode and not _same_time(int(holder.changed_ns), int(me.changed_ns))
        return is_copy and _is_quiet(file, since=float("inf"))

    def _may_be_displaced(self, file: Path, holder: _Holder, me: _Holder) -> bool:
        """One that has run since this boot began, or still locks its file, is surely a clone with this host's name."""
        return (
            (holder.host, holder.machine) == (me.host, me.machine)
            and holder.boot != me.boot
            and holder.pid_space.endswith(_SETTLED)
            and _is_quiet(file, since=psutil.boot_time())
            and not _is_locked(file)
        )


def _is_quiet(file: Path, since: float) -> bool:
    refresh(file)
    renewed = file.stat().st_mtime
    return abs(time.time() - renewed) > QUIET_SECONDS and renewed < since


def _is_locked(file: Path) -> bool:
    """Not every file system shows one host the locks of another."""
    with suppress(OSError), file.open("rb") as opened:
        return bool(byte_locks.held(opened.fileno(), _ALIVE))
    return False


def _has_ended(pid: int) -> bool:
    """`/proc` may hide another user's process, where a signal is only refused."""
    try:
        os.kill(pid, 0)
    except (OSError, OverflowError) as error:
        return isinstance(error, ProcessLookupError)
    return False


def _has_let_go(file: Path) -> bool:
    with suppress(OSError), file.open("rb") as opened:
        return bool(os.fstat(opened.fileno()).st_size) and not byte_locks.held(opened.fileno(), _ALIVE)
    return False


def _join(mine: Path) -> bool:
    """It succeeds only while our view has the lock, and from then on that cannot be removed."""
    try:
        mine.touch(exist_ok=False)
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ESTALE):
            raise
        return False
    return True


def _entries(folder: Path) -> Iterator[Path]:
    with suppress(OSError):
        yield from folder.iterdir()


def _same_time(one_ns: int, other_ns: int) -> bool:
    """Some file systems show whole seconds."""
    earlier, later = sorted((one_ns, other_ns))
    return earlier in (later, later - later % _SECOND_NS)


def _digest(path: str) -> str | None:
    try:
        return hashlib.sha256(b"hedgerow" + Path(path).read_bytes()).hexdigest()[:16]
    except OSError:
        return None
