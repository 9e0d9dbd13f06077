"""What `Store.enrich` returns, and `EnrichmentFailed` carries. It is never sent or stored."""

import msgspec


class EnrichmentReport(msgspec.Struct, frozen=True):
    """How many samples one worker computed, and for how many it put values on the trunk."""

    computed: int
    committed: int
