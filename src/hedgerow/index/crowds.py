"""Crowds: claims that many segments make. A job that reruns with other cuts leaves one for each of its ids."""

import numpy as np

from hedgerow.format.claims import I64, NO_SEGMENTS, Claims, Matches
from hedgerow.index.chain import Search, Sources

CROWD = 32
"""A probe is crowded if it has more matches than this for each cell."""
_STEP_CLAIMS = 512


def search(sources: Sources, claims: Claims, among: I64 | None) -> Matches:
    """List only the matches that lie in these segments, unless that is None. It holds few others at a time."""
    listed, unlisted = [], NO_SEGMENTS
    for start in range(0, len(claims.keys), _STEP_CLAIMS):
        step = claims.take(slice(start, start + _STEP_CLAIMS))
        if among is not None and not len(among):
            numbers = sources.search([Search(*step, wants_numbers=True)])[0] or b""
            unlisted = np.union1d(unlisted, np.frombuffer(numbers, np.int64))
            continue
        found = Matches.unpack(sources.probe(step))
        if among is not None:
            is_listed = np.isin(found.numbers(), among)
            unlisted, found = np.union1d(unlisted, found.numbers()[~is_listed]), found.take(is_listed)
        listed.append(found._replace(queries=found.queries + start))
    return Matches.join(listed)._replace(unlisted=unlisted)
