"""How a review's changes are put into words, for `diff --merge` and the page."""

from os.path import commonprefix
from typing import Any

from hedgerow import Change
from hedgerow.api.column_names import key_column
from hedgerow.cli.output import describe


def sides(change: Change, width: int) -> dict[str, list[str]]:
    """For each column, its old and its new value, or the only one of a row or value that came or went."""
    held = {"added": [change.new], "removed": [change.old]}.get(change.change, [change.old, change.new])
    if change.producer and change.key:
        held = [{key_column(change.producer, change.key): side} for side in held]
    return {
        name: _where_they_differ(
            [_payload(it[name]) if name == "payload" else describe(it[name]) for it in held], width
        )
        for name in held[0]
    }


def _payload(named: dict[str, Any] | None) -> str:
    return f"<{named['size']:,} bytes, {named['hash'][:8]}>" if named else describe(None)


def _where_they_differ(texts: list[str], width: int) -> list[str]:
    """Shortens long texts to the part around their first difference."""
    if max(map(len, texts)) <= width:
        return texts
    shared = commonprefix(texts) if len(texts) > 1 else ""  # noqa: RUF071 (these are not paths)
    stop = (start := max(0, len(shared) - width // 4)) + width
    return ["..." * (start > 0) + text[start:stop] + "..." * (len(text) > stop) for text in texts]
