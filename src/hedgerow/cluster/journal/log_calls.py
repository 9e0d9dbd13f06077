"""The leader's calls for the log of segments. They stand apart because a supervisor must not load Arrow."""

import msgspec

from hedgerow.cluster.journal.protocol import Decided, LeaderMethod
from hedgerow.engine.data.segment_log import Fence
from hedgerow.format.segment import Segment

APPEND = LeaderMethod[tuple[str, list[tuple[Fence, msgspec.Raw]]], Decided]("append")
"""The caller's incarnation, and `Segment`s, which the leader has no need to decode."""
ENTRIES = LeaderMethod[tuple[int, str], list[Segment | None]]("entries")
"""Some of the log from this number, as far as it is in the map. A follower of this leader answers too."""
