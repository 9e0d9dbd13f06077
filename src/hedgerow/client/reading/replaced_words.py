"""A Lhotse row repeats its words in `alignment` and `custom`, where a correction leaves them.

Only its earlier rows show which words those are. A copy carries none, so the message of its writes names the fields
in which its sender found any.
"""

import json
import re
import unicodedata
from collections import defaultdict
from collections.abc import Container, Iterator
from contextlib import suppress
from functools import cache, lru_cache
from itertools import pairwise
from typing import Any, NamedTuple

import pyarrow as pa

from hedgerow.client.session import Session
from hedgerow.service.questions import PastRows

SAID_COLUMNS = ("text", "speaker", "language", "gender")
COPIED, _FOUND_IN = "Copied from the pin ", ", with replaced words in "
_MOST_NAMED_CHARACTERS = 1000
_ROWS_AT_ONCE = 1024
_NO_WORDS = re.compile(r"<[^>]*>|\[[^]]*]|^(sil|sp)$")  # as aligners mark silence and noise
_UNSPACED = "\u0e00-\u0eff\u1000-\u109f\u1780-\u17ff\u3040-\u30ff\u3400-\u9fff"
_JOINERS = re.compile("[\u00ad\u200c\u200d\u2060]")
_GROUPED_DIGITS = re.compile(r"\d+(?:[-,./() ]{1,2}\d+)+")
_LEAST_JOINED_DIGITS = 5
_MARKED_LETTER = re.compile(r"LATIN SMALL LETTER (?:DOTLESS )?([A-Z])(?: WITH .*)?")
_OTHER_LETTERS = {"æ": "ae", "œ": "oe", "þ": "th", "ð": "d"}
_SPELT_OUT = str.maketrans({"ä": "ae", "ö": "oe", "ü": "ue", "ø": "oe", "å": "aa", "đ": "dj"})


class Rewording(NamedTuple):
    was: set[str]
    said: set[str]

    def shows_in(self, words: set[str]) -> bool:
        """Whether any is a replaced word, whatever its accents. One that is spelt as it is now said is not."""
        return not _plain_forms(words - self.said).isdisjoint(_plain_forms(self.was - self.said))


def columns_in(schema: pa.Schema) -> list[str]:
    """Those that `left_out` reads, if the rows can hold replaced words."""
    texts = {field.name for field in schema if field.type == pa.string()}
    copies = sorted(texts & {"alignment", "custom"}) if "recording_id" in texts else []
    said = [name for name in SAID_COLUMNS if name in schema.names]
    return ["id", "recording_id", *said, *copies] if copies else []


def copy_message(pin: str, fields: set[str] | None) -> str:
    """Without a list of fields, as from 0.6.0, any may hold replaced words."""
    named = "" if fields is None else _FOUND_IN + json.dumps(sorted(fields))
    return COPIED + pin + named * (len(named) <= _MOST_NAMED_CHARACTERS)


def left_out(rows: pa.RecordBatch, session: Session, commit: str) -> tuple[pa.RecordBatch, set[str]]:
    """The rows without replaced words, and the fields that went: `alignment`, and each `custom.NAME`."""
    names, fields = columns_in(rows.schema), set[str]()
    cells = rows.select(names).to_pylist()
    asked = [row for row in cells if row.get("alignment") or row.get("custom")]
    for row, pasts in zip(asked, pasts_of(session, commit, [row["id"] for row in asked]), strict=True):
        fields |= _trim(row, pasts)
    for name in {field.partition(".")[0] for field in fields}:
        at = rows.schema.get_field_index(name)
        rows = rows.set_column(at, rows.schema.field(at), pa.array([row[name] for row in cells], pa.string()))
    return rows, fields


def pasts_of(session: Session, commit: str, ids: list[str], *more: str) -> Iterator[list[dict[str, Any]]]:
    """For each id, the `SAID_COLUMNS` of the rows that it has had, oldest first, and `more` columns."""
    for start in range(0, len(ids), _ROWS_AT_ONCE):
        part, pasts = ids[start : start + _ROWS_AT_ONCE], defaultdict[str, list[dict[str, Any]]](list)
        for past in session.fetch(
            PastRows(commit, [*SAID_COLUMNS, *more]), pa.table({"id": part})
        ).to_pylist():
            pasts[past["id"]].append(past)
        yield from (pasts[id] for id in part)


def _trim(row: dict[str, Any], pasts: list[dict[str, Any]]) -> set[str]:
    was = [(name, each[name]) for each in pasts for name in SAID_COLUMNS if each[name] != row.get(name)]
    doubts = [named for each in pasts if (named := _doubted(each["message"]))]
    if not was and not doubts:
        return set()
    said = words_in([row.get(name) for name in SAID_COLUMNS])
    rewording, custom = Rewording(words_in([old for _, old in was]), said), fields_of(row.get("custom"))
    went = set[str]()
    for name, value in list(custom.items()):
        field, words = f"custom.{name}", words_in({name: value})
        is_named = words - said and any(field in each for each in doubts if not isinstance(each, _All))
        is_doubted = words_in(_texts(value)) - said and any(field in each for each in doubts)
        if rewording.shows_in(words) or is_named or is_doubted:
            went.add(field)
            del custom[name]
    if went:
        row["custom"] = _as_json(custom)
    is_reworded = words_in([old for name, old in was if name == "text"]) - words_in(row.get("text"))
    if (is_reworded or any("alignment" in each for each in doubts)) and not spells_only(
        row.get("alignment"), row.get("text")
    ):
        row["alignment"] = None
        went.add("alignment")
    return went


class _All:
    def __contains__(self, field: object) -> bool:
        return True


@lru_cache(64)
def _doubted(message: str | None) -> Container[str]:
    """The fields in which a write may have brought replaced words from another store. An unknown one has no message."""
    if message is not None and not message.startswith(COPIED):
        return ()
    with suppress(ValueError, TypeError, RecursionError):
        return set(json.JSONDecoder().raw_decode((message or "").partition(_FOUND_IN)[2])[0])
    return _All()


def spells_only(alignment: str | None, text: object) -> bool:
    """Phones cannot be checked against a text, so they need a tier of words beside them, with none unknown."""
    tiers = fields_of(alignment)
    with suppress(TypeError, LookupError):
        words = [item for name, items in tiers.items() if "word" in name.lower() for item in items]
        symbols = [item["symbol"] if isinstance(item, dict) else item[0] for item in words]
        lacking = words_in([_NO_WORDS.sub("", symbol) for symbol in symbols]) - words_in(text)
        return not tiers or (bool(symbols) and not lacking and "unk" not in words_in(symbols))
    return False


def words_in(value: object) -> set[str]:
    """Those of an object's keys too, and numbers. Those have no zeros in front, and 555-1234 is also 5551234."""
    if isinstance(value, dict | list):
        return set[str]().union(
            *map(words_in, [*value, *value.values()] if isinstance(value, dict) else value)
        )
    if type(value) in (int, float):
        value = str(value).removesuffix(".0")
    if not isinstance(value, str):
        return set()
    plain = unicodedata.normalize("NFKC", _JOINERS.sub("", value)).casefold()
    joined = (
        re.sub(r"\D", "", each) for each in _GROUPED_DIGITS.findall(plain) if not _word().fullmatch(each)
    )
    words = _word().findall(plain) + [each for each in joined if len(each) >= _LEAST_JOINED_DIGITS]
    if not value.isascii():
        words += (unicodedata.normalize("NFKC", each).casefold() for each in _word().findall(value))
        words += map("".join, pairwise(re.findall(f"[{_UNSPACED}]", plain)))
    return {word.lstrip("0") or "0" if word.isdecimal() else word for word in words}


def _plain_forms(words: set[str]) -> set[str]:
    return {_without_accents(form) for word in words for form in {word, word.translate(_SPELT_OUT)}}


def _without_accents(word: str) -> str:
    return unicodedata.normalize("NFC", "".join(map(_bare, unicodedata.normalize("NFD", word)))) or word


@cache
def _bare(letter: str) -> str:
    """Unicode takes no stroke or hook off a letter, as in "ł". Only its name tells of it."""
    if marked := _MARKED_LETTER.fullmatch(unicodedata.name(letter, "")):
        return marked[1].lower()
    return "" if unicodedata.combining(letter) else _OTHER_LETTERS.get(letter, letter)


@cache
def _word() -> re.Pattern[str]:
    """A word keeps its combining marks. In a script without spaces each character is one, and so is each pair."""
    marks = "".join(each for each in map(chr, range(0x20000)) if unicodedata.category(each)[0] == "M")
    return re.compile(rf"\d+\.\d+|(?:[^\W_{_UNSPACED}]++[{marks}]*)+|[^\W_]")


def _texts(value: object) -> list[str]:
    if isinstance(value, dict | list):
        return [
            text for each in (value.values() if isinstance(value, dict) else value) for text in _texts(each)
        ]
    return [value] if isinstance(value, str) else []


def without_words(custom: str | None, rewording: Rewording) -> str | None:
    """A JSON object, less the fields that have a word that was replaced."""
    fields = fields_of(custom)
    kept = {name: value for name, value in fields.items() if not rewording.shows_in(words_in({name: value}))}
    return custom if len(kept) == len(fields) else _as_json(kept)


def fields_of(text: Any) -> dict[str, Any]:
    with suppress(TypeError, ValueError, RecursionError):
        return {**json.loads(text)}
    return {}


def _as_json(fields: dict[str, Any]) -> str:
    return json.dumps(fields, ensure_ascii=False, sort_keys=True)
