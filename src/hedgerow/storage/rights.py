"""What a user makes inside a store gets the rights of what is around it, so that no umask shuts the others out."""

import ctypes
import os
import stat
import struct
import sys
from contextlib import suppress
from pathlib import Path
from typing import TypeAlias

_ACL, _ACL_HEADER, _ENTRY = "system.posix_acl_access", struct.pack("<I", 2), struct.Struct("<HHI")
"""As in linux/posix_acl_xattr.h. An entry has a kind, rights and an id."""
_OWNER, USER, _OWN_GROUP, GROUP, _MASK, _OTHERS = 1, 2, 4, 8, 16, 32
_NOBODY = 0xFFFFFFFF
_AT_FDCWD, _RENAME_NOREPLACE = -100, 1

Who: TypeAlias = tuple[int, int]
"""A kind, and an id."""


def mkdir(path: Path, like: Path | None = None) -> None:
    """Make a folder, unless it is there, with the rights of `like`, or else of its parent."""
    like = like or path.parent
    with suppress(OSError):
        model = like.stat()
        is_shared = model.st_mode & (stat.S_IWGRP | stat.S_IWOTH) or model.st_uid != os.geteuid()
        if is_shared and sys.platform == "linux" and not os.path.lexists(path):
            _mkdir_with_rights(path, like)
    with suppress(FileExistsError):
        path.mkdir()
        match_path(path, like)


def _mkdir_with_rights(path: Path, like: Path) -> None:
    """It has its rights before its name, so a kill shuts nobody out. NFS cannot do this, and then nothing is made."""
    (draft := _draft_of(path)).mkdir()
    match_path(draft, like)
    # A plain rename would replace an empty folder that another process has just made, and relies on.
    if ctypes.CDLL(None).renameat2(_AT_FDCWD, bytes(draft), _AT_FDCWD, bytes(path), _RENAME_NOREPLACE):
        draft.rmdir()


def _draft_of(path: Path) -> Path:
    return path.with_name(f".{path.name}.{os.urandom(8).hex()}")


def put_file(path: Path, content: bytes, like: Path, room_bytes: int = 0) -> None:
    """Make or replace a file. It has its rights before it has its name, so a kill leaves none without."""
    draft = _draft_of(path)
    try:
        with draft.open("xb") as file:
            match(file.fileno(), like)
            if room_bytes:
                os.posix_fallocate(file.fileno(), 0, room_bytes)
            file.write(content)
        draft.replace(path)
    except OSError:
        draft.unlink(missing_ok=True)
        raise


def match_path(path: Path, like: Path) -> None:
    with suppress(OSError):
        descriptor = os.open(path, os.O_RDONLY | os.O_NOFOLLOW)
        try:
            match(descriptor, like)
        finally:
            os.close(descriptor)


def match(descriptor: int, like: Path) -> None:
    """Give a file of ours the group and mode of `like`, and as root its owner. What is refused stays."""
    with suppress(OSError):
        mine, model, user = os.fstat(descriptor), like.stat(), os.geteuid()
        if mine.st_uid != user:
            return
        mode = stat.S_IMODE(model.st_mode) & (0o7777 if stat.S_ISDIR(mine.st_mode) else 0o666)
        try:
            if (owners := (user or model.st_uid, model.st_gid)) != (user, mine.st_gid):
                os.fchown(descriptor, *owners)
        except PermissionError:  # It has another group, which gains only what everyone may do.
            mode = stat.S_IMODE(mine.st_mode) | (mode & 0o007) * 0o011
        with suppress(PermissionError):
            if mode != stat.S_IMODE(mine.st_mode):
                os.fchmod(descriptor, mode)
        if model.st_mode & (stat.S_IWGRP | stat.S_IWOTH) == stat.S_IWGRP:
            _name_the_rest(descriptor, like, model)


def granted(path: Path) -> dict[Who, int]:
    """The rights of its group, and of each user and group that its access control list names."""
    found = path.stat()
    listed = _access_list(path, found.st_mode >> 3 & 7)
    named = {who: rights for who, rights in listed.items() if who[0] in (USER, GROUP)}
    named[GROUP, found.st_gid] = named.get((GROUP, found.st_gid), 0) | listed[_OWN_GROUP, _NOBODY]
    return named


def _access_list(path: Path, mask: int) -> dict[Who, int]:
    if sys.platform == "linux" and mask:  # Linux heeds no list whose mask is empty.
        with suppress(OSError):
            stored = _ENTRY.iter_unpack(os.getxattr(path, _ACL).removeprefix(_ACL_HEADER))
            return {(kind, who): rights & mask for kind, rights, who in stored}
    return {(_OWN_GROUP, _NOBODY): mask}


def _name_the_rest(descriptor: int, like: Path, model: os.stat_result) -> None:
    """The owner of a team's folder need not be of the team. Then only an access control list lets both in."""
    mine, mask = os.fstat(descriptor), model.st_mode >> 3 & 7
    owner, others, listed = model.st_mode >> 6 & 7, model.st_mode & 7, _access_list(like, mask)
    if model.st_uid not in (0, mine.st_uid):
        listed[USER, model.st_uid] = owner
    if model.st_gid != mine.st_gid:
        listed[GROUP, model.st_gid] = listed.get((GROUP, model.st_gid), 0) | listed[_OWN_GROUP, _NOBODY]
        listed[_OWN_GROUP, _NOBODY] = others
    if any(kind in (USER, GROUP) for kind, _ in listed):
        listed |= {(_OWNER, _NOBODY): owner, (_MASK, _NOBODY): mask, (_OTHERS, _NOBODY): others}
        usable = 7 if stat.S_ISDIR(mine.st_mode) else 6
        entries = (_ENTRY.pack(kind, rights & usable, who) for (kind, who), rights in sorted(listed.items()))
        os.setxattr(descriptor, _ACL, _ACL_HEADER + b"".join(entries))
