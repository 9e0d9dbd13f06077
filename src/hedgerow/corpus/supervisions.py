"""A Lhotse cut's row has its words twice: in columns, and in its supervisions. The columns count."""

from __future__ import annotations

from typing import Any

from hedgerow.client.reading.replaced_words import SAID_COLUMNS, without_words, words_in


def said_columns(supervisions: list[dict[str, Any]]) -> dict[str, Any]:
    said = [one["text"] for one in sorted(supervisions, key=lambda one: one["start"]) if one["text"]]
    columns: dict[str, Any] = {
        "text": " ".join(said) if any(one["text"] is not None for one in supervisions) else None
    }
    for name in SAID_COLUMNS[1:]:
        values = {one[name] for one in supervisions}
        columns[name] = values.pop() if len(values) == 1 else None
    return columns


def are_lhotses(supervisions: object) -> bool:
    fields = {"recording_id", "start", "duration", "channel", "alignment", "custom", *SAID_COLUMNS}
    return (
        isinstance(supervisions, list)
        and bool(supervisions)
        and all(
            isinstance(one, dict) and fields <= one.keys() and None not in (one["start"], one["duration"])
            for one in supervisions
        )
    )


def corrected(supervisions: list[dict[str, Any]], columns: dict[str, Any]) -> list[dict[str, Any]]:
    """Made to agree with some of the row's `SAID_COLUMNS`, with nothing left of the words that those replaced."""
    if not (changes := _changes(supervisions, columns)):
        return supervisions
    gone = replaced_words(supervisions, columns)
    if changes.get("text") and len(supervisions) > 1:  # Nothing says how to divide it.
        start = min(one["start"] for one in supervisions)
        end = max(one["start"] + one["duration"] for one in supervisions)
        channels = sorted({channel for one in supervisions for channel in one["channel"] or ()})
        joined = {"start": start, "duration": round(end - start, 9), "channel": channels, "custom": None}
        supervisions = [supervisions[0] | said_columns(supervisions) | joined]
    changes |= {"alignment": None} if "text" in changes else {}
    return [one | changes | {"custom": without_words(one["custom"], gone)} for one in supervisions]


def replaced_words(supervisions: list[dict[str, Any]], columns: dict[str, Any]) -> set[str]:
    changes = _changes(supervisions, columns)
    return words_in([one[name] for one in supervisions for name in changes]) - words_in([*changes.values()])


def _changes(supervisions: list[dict[str, Any]], columns: dict[str, Any]) -> dict[str, str | None]:
    then = said_columns(supervisions)
    return {name: None if cell is None else str(cell) for name, cell in columns.items() if cell != then[name]}
