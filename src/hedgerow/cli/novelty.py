"""Saying that a command has made a branch or a folder, and what the user may have meant instead."""

from __future__ import annotations

import re
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from difflib import get_close_matches
from pathlib import Path

import click

import hedgerow
from hedgerow import Store
from hedgerow.cli.output import safe
from hedgerow.service.messages import GetRef, ListRefs
from hedgerow.storage.refs import prefix_end

_LIKENESS = 0.75
"""That of "main" and "mian"."""
_MOST_PAGES = 8


@contextmanager
def making_store(target: str) -> Iterator[None]:
    """Around a call that makes a store, or a backup, if the folder has none."""
    is_new = "://" not in target and not is_store(Path(target))
    yield
    if is_new:
        click.echo(f"Made a new store in the folder {safe(repr(target))}.{close_stores(target)}", err=True)


def connect(target: str, token: str | None, timeout: float, ca_file: str | None = None) -> Store:
    with making_store(target):
        return hedgerow.connect(target, token, timeout, ca_file)


def close_stores(target: str) -> str:
    """A sentence that names any store beside this folder whose name is nearly the same."""
    path = Path(target)
    with suppress(OSError):
        beside = [each.name for each in path.parent.iterdir() if is_store(each)]
        return _question(str(path.parent / name) for name in _close(path.name, beside))
    return ""


@contextmanager
def making_branch(store: Store, name: str) -> Iterator[None]:
    """Around a call that makes the branch if need be. The note comes even if the call fails later."""
    is_new = store.session.call(GetRef(name)) is None
    try:
        yield
    except hedgerow.Unavailable:
        is_new = False  # To ask again would take as long again.
        raise
    finally:
        with suppress(hedgerow.HedgerowError):  # The note is not worth the command's outcome.
            if is_new and store.session.call(GetRef(name)):
                close = _close(name, _branches_near(store, name))
                click.echo(f"Made a new branch {safe(repr(name))}.{_question(close)}", err=True)


def is_store(folder: Path) -> bool:
    """Whether opening the folder would either work or say what is wrong, and not make a store."""
    try:
        return any((folder / sign).exists() for sign in ("refs.sqlite", "objects/marks", "cluster.toml"))
    except OSError:
        return True


def _branches_near(store: Store, name: str) -> Iterator[str]:
    """A bounded part of the names: one page at most of each large family, such as `import/`, and the name's own."""
    after = ""
    for _ in range(_MOST_PAGES):
        if not (page := store.session.call(ListRefs(after, False))):
            return
        yield from (ref.name for ref in page if ref.kind == "branch")
        after = page[-1].name
        families = (after[: slash.end()] for slash in re.finditer("/", after))
        if family := next((each for each in families if not name.startswith(each)), None):
            after = prefix_end(family)


def _close(name: str, others: Iterable[str]) -> list[str]:
    """Names that differ only in their numbers, as those of jobs do, are meant to differ."""
    plain = _without_numbers(name)
    kinds = {kind: other for other in others if (kind := _without_numbers(other)) != plain}
    folded = {kind.casefold(): other for kind, other in kinds.items()}
    return [folded[kind] for kind in get_close_matches(plain.casefold(), folded, cutoff=_LIKENESS)]


def _without_numbers(name: str) -> str:
    return re.sub(r"\d+", "0", name)


def _question(names: Iterable[str]) -> str:
    listed = " or ".join(safe(repr(name)) for name in names)
    return f" Did you mean {listed}?" if listed else ""
