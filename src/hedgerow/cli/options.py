"""Options that many commands share, and the warnings for a name that may be mistyped.

A `PATTERN` that is a branch's name means that branch alone. A commit id may also have the form that `log
--oneline` prints. A new ref may not be named by 8 to 15 digits that start with `00`, or by hex digits that
start with `0000`, since those look like commit ids.

Only `import`, `link add`, `branch create` and `restore` make a store in an empty folder. Making a branch or
store is announced, with any similar names. Control characters in stored text are printed as escapes. Any
time, id or name that is printed can be given back: an unprintable one is quoted for the shell, as `$'a\\nb'`.
"""

from __future__ import annotations

import functools
import os
import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from datetime import UTC, datetime, timedelta
from difflib import get_close_matches
from fractions import Fraction
from pathlib import Path
from typing import Any

import click

import hedgerow
from hedgerow import Store
from hedgerow.cli.output import JSON_MODE, safe
from hedgerow.service.messages import GetRef, ListRefs
from hedgerow.storage.refs import prefix_end

Callback = Callable[..., Any]

FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
UNIT_SECONDS = {"w": 604_800, "d": 86_400, "h": 3_600, "m": 60, "s": 1}
_SIZE = re.compile(r"([0-9]{1,19}(?:\.[0-9]{1,9})?) ?(?:([KMGTP])(I)?)?B")
_AGE = re.compile(r"[0-9]{1,8}[wdhms]")


def parse_age(_: click.Context, __: click.Parameter, text: str | None) -> timedelta | None:
    if text is None:
        return None
    if not _AGE.fullmatch(text):
        raise click.BadParameter("give a whole number and one of s, m, h, d and w, such as 36h")
    return timedelta(seconds=int(text[:-1]) * UNIT_SECONDS[text[-1]])


def parse_size(_: click.Context, __: click.Parameter, text: str | None) -> int | None:
    if text is None:
        return None
    if not (found := _SIZE.fullmatch(text.upper())):
        raise click.BadParameter("give a number and a unit, such as 500GB or 1.5TiB")
    size_bytes = int(Fraction(found[1]) * (1024 if found[3] else 1000) ** " KMGTP".index(found[2] or " "))
    if size_bytes > 2**62:
        raise click.BadParameter("that is more than any store holds")
    return size_bytes


def parse_time(ctx: click.Context, parameter: click.Parameter, text: str | None) -> datetime | None:
    if text is None:
        return None
    try:
        if _AGE.fullmatch(text):
            return datetime.now(UTC) - (parse_age(ctx, parameter, text) or timedelta())
        return datetime.fromisoformat(text)
    except (ValueError, OverflowError):
        raise click.BadParameter("give a time such as '2027-01-05 14:30', or an age such as 36h") from None


def read_token(token_file: Path | None) -> str | None:
    """The token from a file or the environment. No option takes one, since `ps` shows arguments."""
    if token_file is not None:
        if token := token_file.read_text(errors="replace").strip():
            return token
        raise hedgerow.InvalidInput(f"the token file {token_file} is empty")
    return os.environ.get("HEDGEROW_TOKEN") or None


token_file_option = click.option(
    "--token-file", type=FILE, help="A file that holds the token. Default: the value of HEDGEROW_TOKEN."
)

op_id_option = click.option("--op-id", help="Run again with the same id to get the first answer again.")

message_option = click.option("-m", "--message", default="", help="A note that is kept with the result.")


columns_option = click.option(
    "-c",
    "--column",
    "columns",
    multiple=True,
    callback=lambda _, __, names: list(dict.fromkeys(["id", *names])) if names else None,
    help="Print only this column. Can be repeated.",
)


def _remember_json(ctx: click.Context, _: click.Parameter, value: bool) -> bool:
    ctx.meta[JSON_MODE] = value
    return value


json_option = click.option(
    "--json", "as_json", is_flag=True, callback=_remember_json, help="Print JSON, errors included."
)


def _require_store(folder: str) -> None:
    if not is_store(path := Path(folder)):
        lack = f"no store in {folder!r} (is its disk mounted?)" if path.exists() else f"no folder {folder!r}"
        raise hedgerow.NotFound(
            f"there is {lack}; `import` or `branch create` makes a new store.{close_stores(folder)}"
        )


def store_option(command: Callback, may_be_new: bool = False, connects: bool = True) -> Callback:
    """Adds --store, --token-file and --timeout, and passes the connected store as `store`.

    Unless it `connects`, it passes the arguments of `connect` instead.
    """

    @click.option(
        "--store",
        envvar="HEDGEROW_STORE",
        show_envvar=True,
        required=True,
        metavar="TARGET",
        help="A folder, or hedgerow://host:port,...",
    )
    @token_file_option
    @click.option(
        "--timeout",
        type=click.FloatRange(0, min_open=True),
        default=60.0,
        metavar="SECONDS",
        help="How long to retry each request. Default: 60.",
    )
    @functools.wraps(command)
    def connected(store: str, token_file: Path | None, timeout: float, **options: Any) -> Any:
        if not (may_be_new or "://" in store):
            _require_store(store)
        arguments = store, read_token(token_file), timeout
        return command(store=connect(*arguments) if connects else arguments, **options)

    return connected


new_store_option = functools.partial(store_option, may_be_new=True)
"""For the commands that start a store. To the others, a folder without one is a typing mistake, or not mounted."""


# ------------------------------------------------------------------------------------------------------------
# Saying that a command has made a branch or a folder, and what the user may have meant instead.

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
