"""Players for a notebook. Their audio is in the page, since a compute node serves the browser nothing else."""

from base64 import b64encode
from contextlib import suppress

import pyarrow as pa

from hedgerow.api.limits import PLACE_COLUMNS
from hedgerow.client.reading.streams import Source
from hedgerow.errors import HedgerowError
from hedgerow.service import messages
from hedgerow.service.changes import GetChanged

MOST_BYTES = 1 << 20
_TYPE = "audio/wav"
"""Chromium finds the format from the bytes, but refuses a type that is not one of audio."""


def as_html(source: Source, schema: pa.Schema, ids: pa.Table) -> list[str]:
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
