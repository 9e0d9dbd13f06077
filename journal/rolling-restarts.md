# A rolling restart waits for `/ready`, and runs are handed over

## When the next node may stop

**Problem.** `/health` passes once a front can read the journal, which is before its own node votes again. A rolling restart of three nodes that waited on it stopped all writes until the second node was back: 12.8 s in one run.

| option | | |
| --- | --- | --- |
| Make `/health` stricter | A load balancer would drop a node that serves well while it repairs, which can take hours. | Left |
| `/ready` says that the whole cluster can spare a node | One dead machine would make every node unready. | Left |
| `/ready` says that this node counts, by the figures of `status` | It votes, is whole, has room, and its index has the leader's last segment. | **Kept** |

So `/ready` alone does not know of a third node's trouble. `cluster restart` also asks for `spare_failures` before each stop, under the folder's lock, and the manual's recipe does too.
The command leaves a stopped node stopped unless it is named, and restarts the leader last, for one election. It refuses a service's nodes, since it could not start them again.

## `enrich`

**Problem.** A run's state is in one home's memory. Another took over after 2 s of silence, and then granted nothing for 8 s, so that every worker could list its leases. A rolling restart could move the run twice or more.

| option | | |
| --- | --- | --- |
| Shorter waits | A late worker's batch would be computed twice, and crashes are when workers are late. | Left |
| Hand over only the leases | No wait, but the new pass surveys again all that is done, which grows with the trunk. Not built. | Left |
| Keep the state in the journal | A commit for each lease. | Left |
| On SIGTERM, hand the whole state to the next home | A folder already saved it as bytes, with a reader that admits only a run's classes. | **Kept** |

The receiver claims the run's key by itself, at the giver's revision, since the journal's leader may be stopping with the giver. If that claim's answer is lost, the key names the receiver, which then keeps the state.
A state that comes late, or that another release cannot read, is dropped, and the old waits apply. So they do after a crash.

`benchmarks/restarts.py rolling`, with three nodes and four workers on three cores, three rounds each:

| | 0.8.0 | handed over |
| --- | --- | --- |
| longest gap between batches, s | 16.7, 16.4, 15.9 | none over 0.5 |
| rows computed twice | 0 | 0 |
