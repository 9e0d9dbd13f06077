"""Finds the columns from which an export takes its transcripts."""

from __future__ import annotations

from collections import Counter

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import Snapshot
from hedgerow.api.column_names import is_key_column
from hedgerow.corpus.model import Report
from hedgerow.corpus.names import TEXT_COLUMNS, is_named_text, is_text_column, words_of
from hedgerow.errors import InvalidInput
from hedgerow.filters import Where
from hedgerow.format.claims import Mask

# Two words, or two letters of a script that has no spaces. Not JSON.
_WORDS = r"^[^{]*\pL[\pP\pM]* +[\pP<]*\pL|^[^{]*[\p{Han}\p{Hiragana}\p{Katakana}\p{Thai}\p{Lao}\p{Khmer}]{2}"
_LABELS = frozenset(("version", "license", "licence", "author", "annotator", "status", "quality", "format"))
"""A column with one of these words in its name is about a transcript."""
_TRANSLATION = "tgt_text"
"""It is the transcript of a corpus that has no other."""


def transcript_columns(
    snapshot: Snapshot, schema: pa.Schema, where: Where | None, report: Report
) -> list[str]:
    """The columns that hold transcripts, best first. Raises if samples without one have words in another."""
    names = [field.name for field in schema if field.type == pa.string()]
    usual = [name for wanted in TEXT_COLUMNS for name in names if name.lower() == wanted]
    others = [
        name for name in names if name not in usual and (is_named_text(name) or not is_text_column(name))
    ]
    rivals = [
        it
        for it in others
        if is_named_text(it) and _LABELS.isdisjoint(words_of(it)) and not is_key_column(it)
    ]
    if _TRANSLATION in map(str.lower, usual):
        rivals += filter(_is_source_text, names)
    _require_clear(snapshot, usual, rivals, where)
    filled, worded, beside = Counter[str](), Counter[str](), set()
    for batch in snapshot.scan(usual + others, where=where) if others else ():
        bare = np.ones(len(batch), bool)
        for name in usual:
            bare &= batch[name].is_null().to_numpy(zero_copy_only=False)
        for name in others:
            values = batch[name].filter(bare).drop_null()
            filled[name] += len(values)
            worded[name] += pc.match_substring_regex(values, _WORDS).true_count
            if len(values) < len(batch) - batch[name].null_count:
                beside.add(name)  # of a transcript, so it may be something else
    others = [name for name in others if filled[name]]
    named = list(filter(is_named_text, others))
    wordy = [name for name in others if 2 * worded[name] > filled[name]]
    if len(named) == 1 and named[0] in set(wordy) - beside and not is_key_column(named[0]):
        report.notes.append(f"the transcript is {named[0]!r}; to choose another, use --text-column")
        return usual + named
    if doubtful := named or wordy:
        raise _unclear(usual[:1] + doubtful)
    if not usual:
        report.notes.append("the samples have no transcript; if a column holds it, use --text-column")
    return usual


def _require_clear(snapshot: Snapshot, columns: list[str], named: list[str], where: Where | None) -> None:
    """A row's transcript is in the first of `columns` that is not null. Raises where that could be the wrong one."""
    stands_in, differs_from = None, None
    for batch in snapshot.scan(columns + named, where=where) if columns and (columns + named)[1:] else ():
        has_words = {name: _has_words(batch[name]) for name in columns + named}
        bare = np.ones(len(batch), bool)
        for at, name in enumerate(columns):
            chosen = bare & batch[name].is_valid().to_numpy(zero_copy_only=False)
            bare &= ~chosen
            if name.lower() == _TRANSLATION and (chosen & has_words[name]).any():
                stands_in = name
            for later in columns[at + 1 :] + named:
                if (chosen & ~has_words[name] & has_words[later]).any():
                    raise _unclear([name, later], f"some samples have an empty {name!r}, so ")
                both = chosen & has_words[later]
                if _TRANSLATION in (name.lower(), later.lower()) and batch[name].filter(both) != batch[
                    later
                ].filter(both):
                    if name.lower() == _TRANSLATION:
                        raise _unclear([name, later])
                    differs_from = name
        if stands_in and differs_from:
            raise _unclear([differs_from, stands_in], f"some samples have no {differs_from!r}, so ")


def _is_source_text(name: str) -> bool:
    words = words_of(name)
    return len(words) == 2 and words[0] == "source" and is_named_text(words[1])


def _has_words(texts: pa.Array) -> Mask:
    return np.asarray(pc.match_substring_regex(texts, r"\S").fill_null(False))


def _unclear(names: list[str], reason: str = "") -> InvalidInput:
    return InvalidInput(
        f"{reason}the transcript may be {' or '.join(map(repr, names)):.500}; "
        "name it with --text-column, or use --text-column '' if there is none"
        + (". If it differs between corpora, export each with --where" if reason else "")
    )
