"""Crowds: claims that many segments make. A job that reruns with other cuts leaves one for each of its ids."""

import numpy as np

from hedgerow.format.claims import I64, Claims, Matches
from hedgerow.index.chain import Search, Sources

CROWD = 16
"""A probe is crowded if it has more matches than this for each cell."""


def search(sources: Sources, claims: Claims, left_out: I64 | None) -> Matches:
    """As `Index.crowd`, without twins. It is one native call, so it leaves the interpreter to the loop."""
    if left_out is None:
        (numbers,) = sources.search([Search(claims, wants_numbers=True)])
        return Matches.unpack(b"")._replace(unlisted=np.frombuffer(numbers or b"", np.int64))
    flags = np.zeros(left_out.max(initial=0) + 1, np.uint8)
    flags[left_out] = 1
    return Matches.unpack(sources.search([Search(claims, left_out=flags.data)])[0] or b"")
