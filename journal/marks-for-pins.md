# Marks for pins, branches and deletes

**Problem.** These leave no object, and a folder was stamped only once a second. So [refs that lacked only one of them](bugs/older_metadata_frees_the_tables_and_blocks_of_the_newer.md) looked right, and their collector could free what the newer refs needed.

Each option was timed with `hedgerow bench --saturate 64 --processes 16 --rows 1000000 --seconds 8` on a folder, on an idle machine of 32 cores. A cycle there has a branch and a delete.
The first two rows alternated on one such machine, and the last two on another. The pins were timed on three cores of a busy one.

| option | cycles a second, three runs | a branch's p50 there, ms | a lone pin, ms |
| --- | --- | --- | --- |
| Nothing, as in 0.6.0 | 107.6, 109.0, 110.0 | 21 | 3.1 to 3.5 |
| **A stamp before each is acknowledged** | 93.2, 93.6, 96.1 | 61 | 8.8 to 9.5 |
| The same, but a process that has lost a race waits for another's next stamp | 95.9, 96.5, 99.5 | 71 | 9.1 |
| No stamp, but a mark that names the refs' revision | 100.6, 103.8, 104.4 | 29 | 5.0 |

**Chosen:** the plain stamp, which costs a saturated folder 14%. A stamp that loses its race uses the winner's, and leaves that one's mark, in case the winner is killed first.

Waiting for another's stamp gained about 3%, for 40 lines.

The mark of a revision needs no transaction, and we expected it to be as good. It is not: older refs that are used reach that revision again, and the evidence is gone. The simulator's test, which uses them, lost a table.
A folder refuses such refs as it opens, so that takes a program that has them open as they go back. But a stamp's nonce never comes back, and needs no new kind of mark.

Both losers are in `experiments/`. To make it cheaper, the stamp would have to ride in the operation's own transaction, with no guard that all processes race for.

## In a cluster

A stamp lists, writes and deletes a mark on every node, or in the bucket. A pin can afford that. A cycle would pay it twice, so we did not build it for branches and deletes.

Instead each member notes how far it has synced, in `high-water`, outside `journal/`. An election in which most have been further than the winner reports a loss. One member's word would not do, since its last batch may never have been committed. That covers every kind of change.

**When the note must be durable.** Take two runs that are alike up to some instant. In one the power then fails. In the other a branch is confirmed first, the power fails, and each `journal/` is put back to that instant. A power cut keeps only what was synced. So unless something outside `journal/` is synced before each confirmation, every disk has the same bytes in both runs, and no program can report a loss in just one. If that place is put back too, nothing can.

| the note is | result |
| --- | --- |
| Written after the acknowledgement, and never synced | Built first, since it is free. On three real nodes whose power was cut, a lost branch went unnoticed. |
| Synced alongside the batch | A cut between the two syncs leaves the note one batch ahead, and so does a journal that goes back by one confirmed batch. The bytes are the same, so one of the two is judged wrongly. |
| Synced alongside, with a copy of the batch | Exact: a journal that is one sync behind takes the copy. But every byte is written twice, by a second thread, and a start has a second source of batches, on which all safety then rests. Not built. |
| **Synced after the batch, before the acknowledgement** | Exact. It is one write in place, within one sector, for all the batches of a sync. |

**Its cost** is a second sync in every commit. On a busy machine's disk, a synced append of 2 KB and an unsynced note took a median of 0.66 ms, and 1.13 ms with a synced note (300 of each, in turn, apart from the store).
