"""The journal, which keeps a cluster's refs.

consensus         its rules and its files
runner            the process of one member, with its `disk`, `messaging`, `stalls` and `witness_file`
rounds            when the calls of many callers travel together
membership        how the voters follow the cluster's map
service           what a member answers to callers
segments          what it answers about the log, whose segments the leader numbers
client            the refs, as every other process sees them, by the calls of `protocol`
suspend_detector  how a process finds out that its machine was suspended
homes             the queues of shared branches, which run beside the leader, and the way to them
"""

from hedgerow.cluster.journal.client import JournalRefs, ask_status, recover
from hedgerow.cluster.journal.protocol import Status, Voting, folder_of

__all__ = ["JournalRefs", "Status", "Voting", "ask_status", "folder_of", "recover"]
