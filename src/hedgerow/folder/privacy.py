"""Keeping a copy of a store from the users who cannot reach the store."""

import stat
from pathlib import Path
from typing import TypeAlias

from hedgerow.errors import InvalidInput
from hedgerow.storage import rights

_Person: TypeAlias = frozenset[rights.Who]
"""Someone who is this user, or of these groups, and nothing more."""


def keep_private(copy: Path, source: Path | None) -> None:
    """Close a copy's folder to its group, to all others, or both. With no source, it is its owner's alone."""
    source_mode = source.stat().st_mode if source else 0
    first, *above = _doors(copy)
    classes: dict[int, set[_Person]] = {
        stat.S_IRWXG: {frozenset({who}) for who in first.admitted},
        stat.S_IRWXO: {frozenset()} if first.is_open else set(),
    }
    guards = [*_doors(source), *_inner_doors(source)] if source else []
    shut_out = {who for guard in guards for who in guard.shut_out}
    denied = 0
    for bits, people in classes.items():
        people |= set(filter(first.lets_in, (person | {who} for person in people for who in shut_out)))
        for door in above:
            people = {through for person in people for through in door.ways_in(person)}
        if not source_mode & bits & 0o111 or not all(it.lets_in(each) for it in guards for each in people):
            denied |= bits
    mode = stat.S_IMODE(copy.stat().st_mode)
    if not mode & ~denied & stat.S_IRWXG and first.shut_out - {first.group}:
        denied |= stat.S_IRWXO  # With no rights for the group, Linux heeds no access control list.
    if mode & denied:
        try:
            copy.chmod(mode & ~denied)
        except OSError as error:
            raise InvalidInput(
                f"{copy} is open to more users than what is copied, and cannot be closed: {error.strerror}. "
                "Use a folder that you own"
            ) from None


class _Door:
    """Who may enter one folder, or has another `right` to a file."""

    def __init__(self, folder: Path, right: int = stat.S_IXOTH) -> None:
        found = folder.stat()
        self.is_open = bool(found.st_mode & right)
        self._owner = rights.USER, found.st_uid
        self.group = rights.GROUP, found.st_gid
        self._listed = rights.granted(folder)
        self.admitted = {who for who, granted in self._listed.items() if granted & right}
        self.shut_out = self._listed.keys() - self.admitted - {self._owner}

    def lets_in(self, person: _Person) -> bool:
        if any(kind == rights.USER for kind, _ in person & self.shut_out):
            return False
        if self._owner in person or not person.isdisjoint(self.admitted):
            return True
        return self.is_open and person.isdisjoint(self._listed)

    def ways_in(self, person: _Person) -> list[_Person]:
        """The least that the person must be as well, to enter."""
        return [person] if self.lets_in(person) else [person | {who} for who in self.admitted]


def _inner_doors(store: Path) -> list[_Door]:
    needed = {store / "objects": stat.S_IXOTH, store / "refs.sqlite": stat.S_IROTH}
    return [_Door(path, right) for path, right in needed.items() if path.exists()]


def _doors(folder: Path) -> list[_Door]:
    real = folder.resolve()
    return [_Door(each) for each in (real, *real.parents)]
