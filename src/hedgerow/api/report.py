"""What `Store.enrich` returns, and `EnrichmentFailed` carries. It is never sent or stored."""

import msgspec

from hedgerow.util.names import public


@public()
class EnrichmentReport(msgspec.Struct, frozen=True):
    """How many samples one worker computed, and for how many it put values on the trunk."""

    computed: int
    committed: int
    skipped: int = 0
    """How many of the whole run stay missing or stale: they lack a key in `columns`, or an undo overtook them."""
