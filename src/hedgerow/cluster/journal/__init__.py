"""The journal, which keeps a cluster's refs.

consensus   its rules and its files
runner      the process of one member: its ticks and messages, with `addresses`, `departures`, `disk`,
            `transfers`, `wire` and `witness_file`
beat        when a crowd's calls travel
membership  how the voters follow the cluster's map
hindsight   what shows a member that its disk is from before they changed
service     what a member answers to callers
segments    what it answers about the log, whose segments the leader numbers
client      the refs, as every other process sees them, by the calls of `protocol`, in `lists`
homes       the queues of shared branches, which run beside the leader, and the way to them
"""

from hedgerow.cluster.journal.client import JournalRefs, ask_status, recover
from hedgerow.cluster.journal.protocol import Status, Voting, folder_of

__all__ = ["JournalRefs", "Status", "Voting", "ask_status", "folder_of", "recover"]
