"""Lineage in a client: the texts that its writes record, and the sum of a commit's facts."""

import re
from collections import defaultdict
from functools import partial
from typing import Any

from hedgerow.api.limits import MAX_FACT_CHARACTERS
from hedgerow.client.session import Session
from hedgerow.format import facts
from hedgerow.service.questions import GetLineage
from hedgerow.util.threads import on_a_large_stack

_URL = re.compile(r"([A-Za-z][A-Za-z0-9+.-]*://)(.*)", re.S)
_USER_INFO = re.compile(r"\A(?:[^/:]*:.*|[^/]*)@", re.S)
"""A secret key may have slashes and at signs."""


def source_text(path: str) -> str:
    """A URL loses its user, password and query, which may be credentials."""
    if url := _URL.fullmatch(path):
        path = url[1] + _USER_INFO.sub("", url[2].partition("?")[0])
    return _storable(path)


def filter_text(where: object) -> str:
    return _storable(where if isinstance(where, str) else on_a_large_stack(partial(str, where)))


def function_name(fn: object) -> str:
    """As MODULE:NAME. An object that can be called is named by its class."""
    while isinstance(fn, partial):
        fn = fn.func
    named: Any = fn if isinstance(getattr(fn, "__qualname__", None), str) else type(fn)
    module = getattr(named, "__module__", None)
    return _storable(f"{module}:{named.__qualname__}" if module else named.__qualname__)


def read(session: Session, commit: str) -> dict[str, Any]:
    found, paths = list[facts.Fact](), [list[int]()]
    while paths:
        page = session.call(GetLineage(commit, paths.pop()))
        found += facts.decode(page.facts)
        paths += page.rest
    sources = {each.source for each in found if isinstance(each, facts.Import)}
    filters = sorted((each.depth, each.text) for each in found if isinstance(each, facts.Filter))
    by_producer = defaultdict[str, list[facts.Production]](list)
    for each in found:
        if isinstance(each, facts.Production):
            by_producer[each.producer].append(each)
    return {
        "imports": [{"source": source} for source in sorted(sources, key=lambda source: source or "")],
        "producers": {name: _summed(by_producer[name]) for name in sorted(by_producer)},
        "filters": [text for _, text in filters],
        "is_complete": facts.Gap() not in found,
    }


def _summed(runs: list[facts.Production]) -> dict[str, Any]:
    return {
        "keys": sorted({key for run in runs for key in run.keys}),
        "inputs": sorted({column for run in runs for column in run.inputs}),
        "function": ", ".join(sorted({run.function for run in runs} - {""})) or None,
        "messages": sorted({run.message for run in runs} - {""}),
    }


def _storable(text: str) -> str:
    """A file's name need not be UTF-8, and a filter may list a million values."""
    text = text[: MAX_FACT_CHARACTERS + 1].encode(errors="backslashreplace").decode()
    return text if len(text) <= MAX_FACT_CHARACTERS else text[: MAX_FACT_CHARACTERS - 3] + "..."
