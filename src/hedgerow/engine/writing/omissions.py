"""The lines of one correction may each omit other columns. Those cells are taken from the rows that they start from."""

from collections.abc import AsyncIterator

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.engine.data import layouts
from hedgerow.engine.drafting import extensions
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.writing import completion
from hedgerow.errors import InvalidInput
from hedgerow.format import segment
from hedgerow.format.claims import Claims
from hedgerow.util.tasks import offload


async def completed(
    draft: Draft, given: pa.Table, claims: Claims, omitted: pa.Table, restores: bool
) -> AsyncIterator[tuple[pa.Table, Claims]]:
    """As `completion.completed`. `omitted` has a column of flags for each column that some rows omit."""
    segments, starts = draft.engine.segments, await completion.starting_rows(draft, claims, restores)
    for part in await layouts.parts(segments, [starts]):
        rows, flags, stored = given.take(part), omitted.take(part), starts[part]
        for name in flags.column_names:
            kept = np.flatnonzero(flags[name].to_numpy() & (stored != 0))
            pieces, order = [values.canonical(rows[name])], np.arange(len(rows))
            async for at, found in layouts.read(segments, stored[kept], [name], widens=False):
                if name in found and found[name].null_count < len(at):
                    await extensions.of_rows(draft, stored[kept[at]], {name: found[name].type})
                    order[kept[at]] = sum(map(len, pieces)) + np.arange(len(at))
                    pieces.append(found[name])
            rows = rows.set_column(rows.column_names.index(name), name, _joined(name, pieces).take(order))
        rows = pa.table({name: values.canonical(rows[name]) for name in rows.column_names})
        for cut in await offload(rows.nbytes, segment.cut, rows):
            async for each in completion.completed(draft, rows[cut], claims.take(part[cut]), restores):
                yield each


def _joined(name: str, pieces: list[pa.Array]) -> pa.Array:
    widest = pa.null()
    for piece in pieces:
        if (wider := values.unify(widest, piece.type)) is None:
            raise InvalidInput(
                f"the column {name!r} is {widest}, but a row that omits it has it as {piece.type}"
            )
        widest = wider
    return pa.concat_arrays([values.canonical(piece, widest) for piece in pieces])
