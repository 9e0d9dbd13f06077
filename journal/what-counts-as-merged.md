# A branch is merged while a living branch holds it

**Problem.** A mark said only how far a line had been merged, not into what. After `merge main --into feature`, `main`
counted as merged and `prune '*'` deleted it. A job that was merged into a branch which was then deleted by force could
be deleted too, although it was the last to hold its commits. The invariant is now that an unforced delete leaves no
acknowledged commit without a ref.

**Rule.** A branch is merged while its head is in the history of a living branch that is not its own fork. A mark names
each line that merged it, and the depth of the merge commit there. A delete follows marks until it meets a living line.
Each step leads to a later commit, so branches cannot vouch for each other in a ring.

| option | why not, or what it costs |
| --- | --- |
| Write no mark for a merge into a fork. | Reasoned only. It mends the one report. A forced delete of the target still loses commits, and a branch whose fork was then merged onward would be refused. |
| Walk the commit graph at each delete. | Reasoned only. Exact, but it reads every commit since the merge, and a listing would do that for each branch. At 33 cycles a second, a day is 2.9 million merges. A bounded walk is the last resort, below. |
| Ask whether the holder has seen the branch's segments. | Reasoned only. It needs a holder to ask, and says nothing of a commit that wrote no segment. It is kept as a check on guesses, below. |
| Leave a record for every deleted line. | Reasoned only. The simplest, but a fifth key for the archive in every cycle. |
| **Marks that name their holder, and a record only for unusual ends.** | One more guard for the usual delete, and no more reads or writes. |

**The usual job leaves no record.** Nobody merged into it, and the line that it forked from holds it. So a path that
meets a deleted line with no record goes on to that line's origin. Format 1 left the same silence for other reasons, and its
marks name no holder. Such a step is therefore a guess, and counts only if the holder has seen all of the branch's live segments.

**The guard.** The holder must still be there when the delete lands. A trunk's ref changes with every batch, so its revision
cannot be the guard. A trunk's delete always writes `dropped/LINE`, and the guard is that this key is absent. One counter of
forced deletes would also do, but each would then send every delete in flight round again. The process that merged a job
deletes it without reading marks, but only within the same epoch. After that, the record may have left for the archive.

**Commits do not say what is a fork.** They keep 8 earlier lines, and a branch that is forked before its first commit is in
none of them. So a ref also lists the branches that it descends from by name.

**Figures.** On a folder, on a busy machine, the median of 600 deletes after a merge, in three alternating runs: 1,020, 974
and 986 µs in 0.3.0, and 927, 984 and 1,053 µs now. The simulator checks the invariant at the instant of each delete, and was
clean in 200 random histories, half of them with every ref parked. With the guards taken out, each of its four scripted races
loses a commit.

**Where the records give out.** A fork leaves no record, so paths that end in a deleted line, or in a guess, prove nothing either way.
Only then does a delete or a listing walk back from the heads of all branches. Those who ask at once share one walk, and a forced delete makes none.
Each commit names the last 8 lines that it descends from, so a fork of a deleted holder shows at its head, however far it has gone.

**What it refuses needlessly.** It errs towards `NotMerged`, and merging the branch again clears that.

- The walk reads 10,000 refs, and 4,096 commits within 256 steps of their heads. It stops at a subset, and pins do not count.
- Beyond that lies only what the records show. A mark keeps 64 holders, and a search reads 256 lines. Those of 0.3.0 show only a merge into the origin.

**A fresh branch.** It is merged, since deleting it loses nothing, but its worker's next write would be `NotFound` under that op
id for ever. A default age for `prune` would rest on how long jobs take. So `prune` leaves untouched branches unless it is given an
age, and names the head that it saw, in case the branch has been made again since.
