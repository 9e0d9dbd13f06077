# Leads from a recorded load on the core

A model that tested the core recorded what clients sent and got, and judged that. It also read the code for op ids, refs, pins, garbage and time.

## Found

All came from reading, and show on 0.7.0.

- [A refused write lands later, through its deputy](bugs/refused_write_lands_later_through_its_deputy.md).
- [A refused prune or subset lands later](bugs/refused_prune_or_subset_lands_later.md).
- [A replay by a longer author is refused](bugs/replay_by_a_longer_author_is_refused.md).
- [A command that landed times out with no op id](bugs/command_that_landed_times_out_with_no_op_id.md).
- [Prune deletes a branch that was just made again](bugs/prune_deletes_a_branch_that_was_just_made_again.md).

## Held

Eight runs on three to seven nodes, and three on a folder, gave about 163,000 records, with 188 faults and changes of machines. No confirmed write was lost.
The faults were kills, pauses, cuts, lost answers and packets, power cuts, wrong clocks, and empty, old, full or damaged disks. Three runs were of the first fixes after 0.7.0.

- The load also judged tokens, backups, logs by time, resubmissions in other forms, and racing deletes of merged branches.
- 7,440 contended commits, and 224 random histories, were repeated alone, with the same contents. That cannot show a rule that is wrong in both.
- On a folder, 72 histories matched a model of "merged" and of what `gc` frees. 182 with reverts of collected branches' commits matched a store without `gc`.
- 3,083 merges of a fork's one write matched their dry runs, and the same merge into a fork of the trunk.

## Leads

- In two of the 224 histories, `log(id=)` listed one more commit than in the repeat. In one, `history` also swapped `current` and `equal` between equal writes. One repeats on a folder, also with 0.7.0, if another branch has stored the same rows before. The extra commit is a merge that puts one equal write in place of another, and no content differs. The other did not repeat.
- The architecture says that large work holds others back for 2 s at most, and then that the leader's node takes as long as it needs. By reading, the second is true. It was not measured.
- By reading, `log(until=)` with a future time returns at once, and later commits land within it. It covers only the time that has passed, as a log with no `until` does.
- By reading, a delete can be a needless `NotMerged` if its only holder is forked and deleted during the walk of `holdings`. A second reading found no way: the refs are listed in one scan, and the fork keeps the old head from being collected.
- By reading, a ref named by 16 to 49 digits of a commit's id hides that prefix. A name comes first, as in Git, and the whole id always works.
- Not judged: how soon garbage goes, audio being stored once, expiring tokens, parked refs, buckets, and all timings.
