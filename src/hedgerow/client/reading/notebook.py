"""A snapshot in a notebook: its table, and players for its audio."""

from base64 import b64encode
from collections.abc import Sequence
from contextlib import suppress
from html import escape

import pyarrow as pa

from hedgerow.api.limits import PLACE_COLUMNS
from hedgerow.client.reading.streams import Source
from hedgerow.errors import HedgerowError
from hedgerow.service import messages
from hedgerow.service.changes import GetChanged

# ------------------------------------------------------------------------------------------------------------
# A snapshot in a notebook. All that is stored is escaped.

MOST_COLUMNS = 100
FIRST_ROWS = 3
_MOST_CHARACTERS = 60


def as_html(
    commit: str, rows: int, schema: pa.Schema, keys: dict[str, int], first: pa.Table, clips: list[str]
) -> str:
    """A line for each column. `first` has the first rows of those that are cheap to read, and `clips` is HTML."""

    def line(tag: str, *cells: object, markup: Sequence[str] = ()) -> str:
        shown = [*map(_shown, cells), *markup]
        return "<tr>" + "".join(f'<{tag} style="text-align: left">{each}</{tag}>' for each in shown) + "</tr>"

    lines = [line("th", "column", "type", "coverage", *(f"row {at}" for at in range(len(first))))]
    for field in list(schema)[:MOST_COLUMNS]:
        if field.name == "payload":
            lines.append(line("td", field.name, field.type, "", markup=clips))
            continue
        values = first[field.name] if field.name in first.column_names else ["…"] * len(first)
        coverage = f"{keys[field.name]:,} of {rows:,}" if field.name in keys else ""
        lines.append(line("td", field.name, field.type, coverage, *map(_text, values)))
    more = f", of which the first {MOST_COLUMNS} are shown" * (len(schema) > MOST_COLUMNS)
    title = f"Snapshot <code>{_shown(commit)}</code>: {rows:,} rows and {len(schema):,} columns{more}"
    return f"<p>{title}</p><table>{''.join(lines)}</table>"


def _text(value: pa.Scalar | str) -> str:
    """Arrow's own text, since Python cannot hold every date."""
    if isinstance(value, str):
        return value
    if value.type == pa.string() and value.is_valid:
        return repr(value.as_py()[: _MOST_CHARACTERS + 1])
    return str(pa.repeat(value, 1).to_string(top_level_indent=0, skip_new_lines=True))[1:-1]


def _shown(value: object) -> str:
    text = str(value)
    text = text if len(text) <= _MOST_CHARACTERS else text[:_MOST_CHARACTERS] + "…"
    return escape("".join(each if each.isprintable() else ascii(each)[1:-1] for each in text))


# ------------------------------------------------------------------------------------------------------------
# Players for a notebook. Their audio is in the page, since a compute node serves the browser nothing else.

MOST_BYTES = 1 << 20
_TYPE = "audio/wav"
"""Chromium finds the format from the bytes, but refuses a type that is not one of audio."""


def players_as_html(source: Source, schema: pa.Schema, ids: pa.Table) -> list[str]:
    """A cell for each id. A clip that is large, a part of a recording or out of reach gets no player."""
    cells = ["…"] * len(ids)
    places = [name for name in PLACE_COLUMNS if name in schema.names]
    sizes = GetChanged(source.commit, source.commit, ["payload", *places])
    with suppress(HedgerowError):
        rows = pa.concat_tables(source.answers(sizes, ids))
        for at, named in enumerate(rows["payload"].to_pylist()):
            if named is None:
                cells[at] = "null"
            elif named["size"] <= MOST_BYTES and not any(rows[name][at].is_valid for name in places):
                clip = source.look_up(messages.Get(source.commit, ["payload"]), ids[at : at + 1])
                audio = b64encode(clip["payload"][0].as_py()).decode()
                cells[at] = f'<audio controls src="data:{_TYPE};base64,{audio}"></audio>'
    return cells
