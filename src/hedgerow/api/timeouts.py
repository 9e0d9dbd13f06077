"""The times of failure detection: when a silent process counts as failed, and when a slow one is raced.

They decide how long a fault delays a request, and never its answer. A module that needs a related time derives it from
one here. Clients of earlier releases have their own copy of the first section, so nodes may not speak less often.
"""

# A node that works on a request sends signs of life. Its caller, a client or another node, counts the silence.

LIFE_SECONDS = 0.2
"""The time between two signs of life."""
QUIET_SECONDS = 2 * LIFE_SECONDS
"""After this much silence a node pings its peer, and a client leaves a node that it already doubts."""
SILENCE_SECONDS = 1.5
"""After this much silence a client leaves any node. It allows more after several timeouts in a row."""
LONGEST_SILENCE_SECONDS = 4 * SILENCE_SECONDS
"""A client allows a silence as long as its wait so far, up to this. A crowded node speaks in a third of that."""

# Between nodes.

PING_SECONDS = 2 * QUIET_SECONDS
"""A peer that leaves a ping unanswered for this long is suspect, and its calls fail."""
RECONNECT_SECONDS = 10 * QUIET_SECONDS
"""A connection outlives a shorter silence, since handshakes would only add to an overload."""
CALL_SECONDS = 300
"""Ends a call whose handler hangs while the peer answers pings."""
AVOIDED_SECONDS = 10
"""After a peer has failed a call that another could answer, others are asked first for this long."""

# The journal's leader.

HEARTBEAT_SECONDS = 0.1
"""One tick of the consensus, in which the leader sends each member a heartbeat."""
ELECTION_TIMEOUT_TICKS = 5
"""A member that has heard no leader for so many ticks tries to lead."""
ELECTION_SECONDS = ELECTION_TIMEOUT_TICKS * HEARTBEAT_SECONDS

# Hedging: a call that takes this long is also sent to another peer, and the first answer counts.

READ_HEDGE_SECONDS = 0.05
"""For a read of objects, plus time for its size."""
JOURNAL_HEDGE_SECONDS = 0.1
"""For a question that several members of the journal can answer."""
INDEX_HEDGE_SECONDS = 0.35
"""For a question to a holder of the index, plus the time for which the holder gathers questions."""
PUT_HEDGE_SECONDS = 0.1, 0.5
"""For a put: the earliest, which only a few puts may use, and the time for all the others."""

# Disks. A node whose disk hangs still answers pings.

HUNG_READ_SECONDS = 1
"""While a read is this late, readers go to other machines."""
HUNG_PROBE_SECONDS = 3
"""A node whose probe of its own disk takes this long reports that it waits for the disk."""
PATIENCE_SECONDS = 15
"""Upkeep goes on without a node that takes this long to answer. A node with a read this late counts as stopped."""

# Machines. The time until one is given up and its data is moved is a setting of the cluster, `dead_after_minutes`.

GONE_SECONDS = 20
"""Repair stops waiting for a machine that the map calls away or given up, once it has been silent for this long."""
