"""The journal, which keeps a cluster's refs.

consensus   its rules and its files
runner      the process of one member: its ticks and messages, with `departures`, `disk`,
            `machines`, `transfers` and `witness_file`
service     what a member answers to callers
segments    what it answers about the log, whose segments the leader numbers
client      the refs, as every other process sees them, by the calls of `protocol`
homes       the queues of shared branches, which run beside the leader, and the way to them
"""

from hedgerow.cluster.journal.client import JournalRefs, ask_status, recover
from hedgerow.cluster.journal.protocol import Status, folder_of

__all__ = ["JournalRefs", "Status", "ask_status", "folder_of", "recover"]
