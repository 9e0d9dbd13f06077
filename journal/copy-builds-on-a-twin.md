# Copying work back

**Problem.** A copy goes through the public client, which writes values but not their histories. So a value that was
replaced on a laptop would come back as a first revision. It would conflict with the value that it replaced, and a
change back to an older value would lose to the newer one without a word.

**Options.** A write that carries names and pasts was not built: it would let any client forge what supersedes what.

**Chosen.** A copy's pin names the commit that it came from. A later copy finds the nearest ancestor that has such a
twin, branches from the twin, and applies the diff with `replace`. The ordinary merge rules then hold.

**Revised in 0.6.0.** A diff with `replace` restored what nobody had asked for, and the fallback to a whole copy lost corrections without a word.

- Work that returns to its origin is repeated commit by commit, at some ten requests each. Each line of commits gets a branch, and merges, reverts and subsets
  are made as what they are, so that the cells get the same pasts. No commit records `prefer`, so it is read from the merge's result.
- The other way, a trunk may have had a million commits, and a replay would send samples that were added and withdrawn. So the net difference goes, and the commits
  are repeated only for the samples that it does not explain. The two are merged, and the net difference's values come last. The net difference then removes nothing of those samples, since it might remove another value than the source did.
- A write that only added needs no diff, and the commits' counts show which those are. With 300 merged jobs, a later pin takes 0.3 s of CPU, where a diff of each write took 4.9 s.
- A repeated removal is named after the source's commit, so two copies that share it make it once. That lets a client choose a name, but not a past: ending a removal still takes the right to replace.
- Samples that went only with another subset have their commits repeated on that one, which is then merged in. Doing so for an older pin that was sent after the twin [lost corrections](bugs/older_subset_sent_second_never_gets_its_detach.md).
- A revert whose commit has no image [reverts the opposite change](bugs/copied_revert_leaves_other_hidden_values.md), made on a spare branch.
- A job that was forked before the twin has no base in the target. The twin stands in, and the cells in which the two differ are written after the job's merge.
- `tests/client/admin/two_stores.py` does random work in two stores and in one, and compares every branch after every step, hidden values too.
- Rows are scanned in the order of their addresses, so a slow branch can merge rows in among the twin's. Removing and restoring them would
  give the order, but would override the target's own removals. So the pin is also sent whole, and the twin's branch is merged into that: a merge keeps
  its target's order, and brings its source's pasts. The whole copy's rows and values are also first revisions, which may conflict needlessly later.
- Where merges only mixed the new rows, the net difference takes the whole copy's place in that merge.
- If the twin cannot take a write, as when it keeps a column in an old type, its branch only takes away, and the whole copy brings what is new.
  Samples with more to tell then have their whole histories repeated on an empty branch.
- A past that cannot be carried is named by `left_behind.py`. [Refusing those pins](bugs/refusals_of_copies_stopped_ordinary_work.md) stopped ordinary work.
- If the result still differs from the pin, and there was anything to correct or remove, the copy is refused, and its branches are deleted.
- Two copies of one commit are twins too, and so is a copy of a copy. A whole copy of corrected work says so in its pin's message, and is refused by a store that has the original.

**What it cannot do.** No client can date a write or a removal, so some merges conflict that one store would settle. What happened before the first copy stays behind,
and so does the removal of a sample that the target never had. If the target imports that one later, it keeps it, and copying it back is refused.

**Measured** before that revision, between two folders on a heavily shared machine, with the benchmark's rows. Both copies include reading
both sides for their digests. Memory includes both embedded stores' caches, of up to 2 GiB each.

| rows | whole copy, s of CPU | peak memory | four more cycles, s of CPU | their diff (40,000 records), first / again |
| --- | --- | --- | --- | --- |
| 1.2M | 5.2 | 0.7 GB | 3.0 | 0.25 / 0.06 s |
| 10.2M | 37.7 | 1.5 GB | 9.7 | 1.2 / 0.06 s |

The first diff is dearer in the larger store, most likely because a scattered attach needs ids from most pages.

**Replaced in 0.7.0** by [a copy that carries content](copy-carries-content.md). Twins stay, and the replay is gone.
