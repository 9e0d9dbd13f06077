"""Prefixes of refs whose content only some tokens may read, and the marks that say what lies under one.

A ref's line has the mark, and each commit has its line. So a commit from before the rule never falls under it.
"""

import msgspec

KEY = "restricted"
_MARK_AT = 17
"""The hash of a request has this many bytes, or one fewer."""


class Restrictions(msgspec.Struct, frozen=True, array_like=True):
    prefixes: tuple[str, ...] = ()
    pending: tuple[str, ...] = ()
    """Those of which some front may not know yet. No ref can be made there."""


def covering(prefixes: tuple[str, ...], name: str) -> str:
    """The one that the name starts with, or empty text."""
    return next(filter(name.startswith, prefixes), "")


def marked_line(line: str, prefix: str) -> str:
    return f"{line}/{len(prefix)}" if prefix else line


def of_line(line: str) -> str:
    return line[: int(line.rpartition("\t")[2].partition("/")[2] or 0)]


def marked_request(request: bytes, prefix: str) -> bytes:
    return request.ljust(_MARK_AT, b"\0") + prefix.encode() if prefix else request


def of_request(recorded: bytes) -> str:
    return recorded[_MARK_AT:].decode()


def unmarked_request(recorded: bytes) -> bytes:
    return recorded[:_MARK_AT].removesuffix(b"\0") if len(recorded) > _MARK_AT else recorded
