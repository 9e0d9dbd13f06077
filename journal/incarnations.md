# Work that outlives its store, and writes that outlive their refs

The options that were not chosen were reasoned about, not built.

## A paused process

**Problem.** A writer hashed its ids with an empty store's secret, was paused through a restore, and then read a fresh fence and landed.
Every later import failed. Reading the code for others of the kind found three. A paused collector could close the restored store's only
epoch, with no guard. The journal's leader kept the emptied store's last log entries in memory across a restore. A paused index process
answered from the old log for up to a second.

| option | why not |
| --- | --- |
| Check the secret when the fence is read | It misses every transaction that has no fence, and a new history under the same secret. |
| Close all epochs when the history changes | A batch is guarded only by its oldest fence, and epoch numbers of two histories do not compare. |
| Guard by the history's record | Each stamp rewrites it, so every write under way would start again once a second. |
| Guard by the revision of the store's record | Two new stores have the same revisions. |
| **Guard by the value of the store's record, which gains a nonce** | Kept. |

`BoundRefs` wraps an engine's refs, so no caller can forget it. It adds one key to each read and one guard to each transaction, and no round trip.
Appends, merges and probes run in other processes, so they carry the incarnation's name. A wrong guess: that the record could be encoded again
for the guard. One with an empty nonce differs from one that 0.4.0 wrote, so the guard is the bytes that were read.

The guard showed an older fault. A node's watch took its first look as its baseline, so a restore that began 0.3 s after a cluster's founding
restarted no process. The watch now starts from what the process opened.

Refs that are put back under a running process keep their nonce until someone notices and starts a history. That takes about a second, as before.

## The last second

**Problem.** A mark is made at most once a second. Refs that lack only the writes since then look right, and the first collection deleted those writes' objects.

| option | why not |
| --- | --- |
| A mark before each acknowledgement | It adds a step to every write. |
| Delete nothing for a week after a cold start | Every process that opens a folder is a cold start, so `gc` would never free anything. |
| List the objects whenever a process starts | Short jobs would pay for it, thousands of times. |
| Spare all that is unpublished at the first sweep | What a killed import left, which can be large, would always stay a week. |
| **Spare it only if it includes a pack from before the start** | Kept. An acknowledged write has a pack, which says when it was made. A crashed writer seldom leaves one. |

A cluster's start is when a majority of the journal's members last read their files, so one node's restart spares nothing, and a rolling restart may.
The rule compares a commit's time with the collector's clock, so a collector whose clock is behind by more than the store was down can miss a write.
Nor does it stop the older refs from freeing a commit that only the lost second had pinned.

## Files that are not ours

Each folder had its own loose pattern, or removed a whole tree. `storage/own_files.py` is now the one rule: a file is ours if its whole name is one that we give.
A folder goes only if that empties it. Two folders must be empty to be replaced: a new journal's, whose strays move into its successor, and the writers' lock, whose strays move up into `writer/`.
A disposable etcd's own folder is still removed whole.
