"""The journal in a cluster. `hedgerow.metadata` has its rules and its files.

runner      the process of one member: its ticks, its messages and the arbiter; with `disk` and `transfers`
service     what a member answers to callers
homes       the leader's other work: it numbers segments, and lands the commits of shared branches
client      the refs, as every other process sees them; under load it calls through `funnels`
"""

from hedgerow.cluster.journal.client import JournalRefs, ask_status, recover
from hedgerow.cluster.journal.protocol import Status, folder_of

__all__ = ["JournalRefs", "Status", "ask_status", "folder_of", "recover"]
