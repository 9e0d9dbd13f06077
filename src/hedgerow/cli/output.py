"""Printing for people and for programs. Stored text never reaches a terminal as control codes."""

from __future__ import annotations

import base64
import hashlib
import json
import math
import re
import sys
from collections.abc import Iterable, Mapping, Sequence
from datetime import date, datetime, time
from typing import TYPE_CHECKING, Any

import click

if TYPE_CHECKING:
    from hedgerow import Commit

JSON_MODE = "hedgerow.json"  # the key in click's `Context.meta` that says whether --json was given

# C0 and C1 controls, line separators, the marks that reorder text, and undecodable bytes of file names.
_UNSAFE = re.compile(r"[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069\ud800-\udfff]")


def safe(text: object) -> str:
    """One line of text in which anything that a terminal would act on is written as an escape."""
    return _UNSAFE.sub(lambda match: match[0].encode("unicode_escape").decode(), str(text))


def exact(name: str) -> str:
    """An id or a name, to be given back. One that `safe` or a table's spaces would alter is quoted for the shell."""
    if name == safe(name).strip() and not name.startswith("$'"):
        return name
    return _for_the_shell(name)


def describe_id(id: str) -> str:
    """As `describe` quotes text, unless a shell would read that as other text."""
    return describe(id) if id == safe(id) and set(id).isdisjoint("$`!") else _for_the_shell(id)


def _for_the_shell(name: str) -> str:
    quoted = name.replace("\\", "\\\\").replace("'", "\\'")
    # To a shell, \x9b is a byte and not a character.
    quoted = re.sub(r"[\x80-\x9f]", lambda match: f"\\u{ord(match[0]):04x}", quoted)
    return f"$'{safe(quoted)}'"


def exact_time(when: datetime) -> str:
    """To the microsecond, since commits may be no further apart."""
    return when.isoformat(" ", "microseconds")


def signer(commit: Commit) -> str:
    """The token comes first, since the author is whatever the client said."""
    return f"token {exact(commit.token)}  as {safe(commit.author)}" if commit.token else safe(commit.author)


def describe(value: object, width: int | None = None) -> str:
    """A stored value on one line. Text is quoted, so that `"null"` and `"1"` are told from null and 1."""
    plain = _plain(value, strict=False)
    text = plain if isinstance(value, bytes) else safe(json.dumps(plain, ensure_ascii=False))
    return text if width is None or len(text) <= width else f"{text[:width]}..."


def describe_size(size_bytes: int) -> str:
    power = min((len(str(size_bytes)) - 1) // 3, 5)
    return f"{size_bytes / 1000**power:,.2f} {' kMGTP'[power]}B" if power else f"{size_bytes} B"


def counts_of(result: object) -> dict[str, int]:
    """Those of a commit or a report. The rarer two are left out while they are 0."""
    counts = {name: getattr(result, name, 0) for name in ("added", "unchanged", "removed", "suppressed")}
    return {name: count for name, count in counts.items() if count or name in ("added", "unchanged")}


def describe_counts(result: object) -> str:
    return ", ".join(f"{count:,} {name}" for name, count in counts_of(result).items())


def echo_json(value: object) -> None:
    """Prints one line of strict JSON: bytes as base64, times in ISO 8601, NaN and infinities as text."""
    text = json.dumps(_plain(value, strict=True), ensure_ascii=False)
    click.echo(_UNSAFE.sub(lambda match: f"\\u{ord(match[0]):04x}", text))


def echo_result(as_json: bool, value: object, text: str) -> None:
    if as_json:
        echo_json(value)
    else:
        click.echo(text)


def echo_table(header: Sequence[str], rows: Iterable[Sequence[object]], goes_on: bool = False) -> None:
    """Prints aligned columns. A table that `goes_on` has its header above it already."""
    lines = [[safe(cell) for cell in row] for row in [header, *rows]]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    for line in lines[goes_on:]:
        click.echo("  ".join(map(str.ljust, line, widths)).rstrip())


def _describe_bytes(data: bytes) -> str:
    if len(data) <= 32:
        return f"<bytes {data.hex()}>"
    return f"<{len(data):,} bytes, SHA-256 {hashlib.sha256(data).hexdigest()[:12]}...>"


def _plain(value: Any, strict: bool) -> Any:
    if isinstance(value, float):
        return json.dumps(value) if strict and not math.isfinite(value) else value
    if value is None or isinstance(value, str | int):
        return value
    if isinstance(value, bytes):
        return base64.b64encode(value).decode() if strict else _describe_bytes(value)
    if isinstance(value, date | time):
        return value.isoformat()
    if (pa := sys.modules.get("pyarrow")) and isinstance(value, pa.Array):  # It is slow to load.
        from hedgerow.values import as_text

        return as_text(value, sys.maxsize // 8)[0].as_py()
    if hasattr(value, "__struct_fields__"):
        return {name: _plain(getattr(value, name), strict) for name in value.__struct_fields__}
    if isinstance(value, Mapping):
        return {str(name): _plain(item, strict) for name, item in value.items()}
    if isinstance(value, list | tuple):
        return [_plain(item, strict) for item in value]
    return str(value)
