"""Patches: the new revisions of a producer's keys, stored in as few segments as will do. They overlay the old."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.engine.drafting.draft import Draft
from hedgerow.format.claims import I64, claim_addresses
from hedgerow.util.tasks import map_limited

_SEGMENTS_AT_ONCE = 8


class Patch(NamedTuple):
    key: str
    rows: I64
    columns: Mapping[str, pa.Array]
    is_removal: bool
    overlaid: I64 | None
    """Where the revisions that it overlays are stored, if that is known."""


async def store(draft: Draft, producer: str, patches: list[Patch], is_contested: bool = False) -> None:
    """They are contested if the draft does not hold all their rows."""
    groups: dict[tuple[bytes, bool], list[Patch]] = {}
    for patch in patches:
        if len(patch.rows):
            groups.setdefault((patch.rows.tobytes(), patch.is_removal), []).append(patch)

    async def stage(group: list[Patch]) -> None:
        _, rows, _, is_removal, _ = group[0]
        columns = {name: column for patch in group for name, column in patch.columns.items()}
        if (rows[1:] < rows[:-1]).any():
            order = np.argsort(rows)
            rows, columns = rows[order], {name: column.take(order) for name, column in columns.items()}
        columns = {name: values.canonical(column) for name, column in columns.items()}
        keys = [patch.key for patch in group]
        overlaid = [patch.overlaid for patch in group if patch.overlaid is not None]
        staged = await draft.stage(producer, keys, columns, claim_addresses(producer, rows), is_removal)
        await draft.keep(
            staged, np.concatenate(overlaid) if len(overlaid) == len(group) else None, is_contested
        )

    await map_limited(stage, groups.values(), _SEGMENTS_AT_ONCE)
