"""A Lhotse cut's row has its words twice: in columns, and in its supervisions. The columns count."""

from __future__ import annotations

import json
import re
from contextlib import suppress
from typing import Any

SAID_COLUMNS = ("text", "speaker", "language", "gender")
_NO_WORDS = re.compile(r"<[^>]*>|\[[^]]*]|^(sil|spn?)$")  # as aligners mark silence and noise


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


def is_of_other_words(alignment: object, text: object) -> bool:
    """Whether a supervision's alignment, as JSON text, has a word that its transcript lacks."""
    with suppress(TypeError, ValueError, LookupError, AttributeError, RecursionError):
        tiers = (items for name, items in json.loads(alignment).items() if "word" in name.lower())  # type: ignore[arg-type]
        symbols = [item["symbol"] if isinstance(item, dict) else item[0] for items in tiers for item in items]
        lacking = words_in([_NO_WORDS.sub("", symbol) for symbol in symbols]) - words_in(text)
        return any(
            word.isascii() or word not in str(text).casefold() for word in lacking
        )  # Some scripts have no spaces.
    return False


def has_no_words(alignment: object) -> bool:
    """Whether it has only other tiers, such as phones, which spell a text and cannot be checked against one."""
    with suppress(TypeError, ValueError, AttributeError, RecursionError):
        tiers = json.loads(alignment).keys()  # type: ignore[arg-type]
        return bool(tiers) and not any("word" in name.lower() for name in tiers)
    return False


def words_in(value: object) -> set[str]:
    if isinstance(value, dict | list):
        return set[str]().union(*map(words_in, value.values() if isinstance(value, dict) else value))
    return set(re.findall(r"\w+", value.casefold())) if isinstance(value, str) else set()


def without_words(custom: Any, words: set[str], spared: str = "") -> Any:
    """A JSON object, less the fields that have any of these words, unless their names have `spared` in them."""
    with suppress(TypeError, ValueError, AttributeError, RecursionError):
        kept = {
            name: value
            for name, value in json.loads(custom).items()
            if (spared and spared in name.lower()) or words.isdisjoint(words_in(value))
        }
        return json.dumps(kept, ensure_ascii=False, sort_keys=True)
    return custom
