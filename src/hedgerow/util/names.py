"""The names under which classes are pickled."""

from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")


def public(package: str = "hedgerow") -> Callable[[T], T]:
    """Pickles then name the package that exports it, which never moves, and not the module that defines it."""

    def rename(exported: T) -> T:
        exported.__module__ = package
        return exported

    return rename
