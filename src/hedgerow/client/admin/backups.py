"""Backups and restores from a caller's process: the folder, its lock, and the way to the store."""

import asyncio
import fcntl
import os
import warnings
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

import pyarrow as pa
from msgspec.structs import replace

from hedgerow.api.outcomes import Copied, Failure
from hedgerow.api.request import Request
from hedgerow.backup import passes, restoring, saving
from hedgerow.backup.destination import CheckedObjects
from hedgerow.backup.passes import Progress
from hedgerow.backup.protocol import Exchange, FindLacking
from hedgerow.client.admin import links
from hedgerow.client.session import Session
from hedgerow.engine import identity
from hedgerow.errors import HedgerowError, InvalidInput, NotFound, WrongStore
from hedgerow.folder.embedded import run
from hedgerow.folder.opening import BACKUP_LOCK
from hedgerow.folder.privacy import keep_private
from hedgerow.index import histories
from hedgerow.service import messages
from hedgerow.storage.folder_refs.sqlite import SqliteRefs
from hedgerow.storage.joined import JoinedObjects
from hedgerow.storage.syncing import make_folder
from hedgerow.util.threads import Pool

_LEFT_BY_A_START = {BACKUP_LOCK, "lost+found", "writer", "refs.turns"}
_NOTICE_SECONDS = 2.5
"""A node looks at the store's role once a second."""


def back_up(session: Session, folder: Path, verify: bool, progress: Progress) -> Copied:
    session.call(FindLacking([]))  # A caller who may not back up leaves no folder behind.
    copied = _back_up(session, folder, verify, progress)
    return _with_links(copied, copied.linked)


def restore(folder: Path, target: Session, progress: Progress) -> Copied:
    return _with_links(_restore(folder, target, progress), links.count(target))


def _with_links(copied: Copied, linked: int) -> Copied:
    if linked:
        warnings.warn(f"the backup lacks {links.left_out(linked)}", links.LinksLeftOut, stacklevel=4)
    return replace(copied, linked=linked)


def _back_up(session: Session, folder: Path, verify: bool, progress: Progress) -> Copied:
    with _entering(folder):
        found_there = {path.name for path in folder.glob("[!.]*")} - _LEFT_BY_A_START
    if found_there and "refs.sqlite" not in found_there:
        raise InvalidInput(
            f"{folder} holds other files, such as {min(found_there)!r}; give the backup a new folder"
        )
    with _alone_in(folder) as (refs, objects), _exchanging(session) as source:

        async def inspect() -> bool:
            keep_private(folder, None if session.is_remote else Path(session.target))
            return await objects.inspect(refs, reads_all=verify)

        try:
            copied = run(saving.save(source, refs, objects, objects.lacking, inspect, progress))
        except (InvalidInput, WrongStore) as error:
            raise type(error)(f"cannot back up to {folder}: {error}") from None
        found = run(identity.read(refs))
        histories.remove_all(folder / "index", but=found.history.mark.history if found else "")
        return copied


def _restore(folder: Path, target: Session, progress: Progress) -> Copied:
    with _entering(folder):
        if not (folder / "refs.sqlite").exists():
            raise NotFound(f"there is no backup in {folder}")
    if not target.is_remote and Path(target.target).resolve() == folder.resolve():
        with _alone_in(folder) as (refs, objects), _exchanging(target) as itself:
            harm, lost = run(restoring.promote(itself, refs, objects))
        histories.remove_all(folder / "index")
        if harm:
            raise HedgerowError(f"the store is made, but lacks {harm}: run `hedgerow check` on it")
        return Copied(lost=lost)

    async def reopen() -> None:
        if target.is_remote:
            await asyncio.sleep(_NOTICE_SECONDS)
        else:
            keep_private(Path(target.target), folder)
            histories.remove_all(Path(target.target, "index"))

    async def is_harmed() -> bool:
        request = messages.Check(os.urandom(8).hex())
        while (found := (await send(request, None))[0]) is None:
            pass
        if isinstance(found, Failure):
            raise found.exception()
        return bool(found.missing - found.unrecorded or found.damaged)

    held = JoinedObjects(folder / "objects")
    with _exchanging(Session(str(folder), None, None, target.timeout)) as source, _exchanging(target) as send:
        copied = run(restoring.restore(source, held, send, reopen, progress, is_harmed))
    target.call(messages.ListRefs("\U0010fffe", False))  # It answers once the store serves.
    return copied


@contextmanager
def _entering(folder: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise InvalidInput(f"{folder} cannot hold a backup: {error.strerror}") from None


@contextmanager
def _alone_in(folder: Path) -> Iterator[tuple[SqliteRefs, CheckedObjects]]:
    with _entering(folder):
        make_folder(folder)
        lock = (folder / BACKUP_LOCK).open("a")
    with lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InvalidInput(f"another backup to {folder} is running") from None
        refs = SqliteRefs(folder / "refs.sqlite")
        try:
            run(refs.verify())
            with closing(CheckedObjects(folder / "objects")) as objects:
                yield refs, objects
        finally:
            run(refs.close())
            fcntl.flock(lock, fcntl.LOCK_UN)  # A child that was forked meanwhile shares the lock.


@contextmanager
def _exchanging(session: Session) -> Iterator[Exchange]:
    async def exchange(request: Request[Any], data: pa.Table | None) -> tuple[Any, pa.Table | None]:
        return await asyncio.get_running_loop().run_in_executor(threads, session.exchange, request, data)

    threads = Pool(passes.CALLS_AT_ONCE + 1, "hedgerow-backup")
    try:
        yield exchange
    finally:
        threads.shutdown(wait=False)
