# Leads about copies, imports and exports that changed nothing

- **A Lhotse export has uncorrected words in `custom.source_supervisions`.** That is the row's own column `supervisions`, as in every other format.
  An export must read back with the same values, and `--replace` changes only the columns that it is given, so neither may rewrite it. The cut's supervisions have the current text, and `-c` leaves the column out.
- **A needless `Conflict` between stores that 0.5.0 had copied between** did not show in eight cases. 0.5.0 made the first copy, and a second with a detach and corrections, in either direction.
  This release made a third, with corrections or removals, in either direction. All merged to equal contents. Subsets and merged jobs were not tried.

## Found by the search, and not yet traced

Each was there before the copy of reverts was mended too.

- With two subsets at first, the seeds 30 and 82 of `two_stores.py` differ from one store. The first reverts a commit on a branch that comes from a subset, as in [this bug](bugs/revert_on_a_copied_subset_lacks_values.md).
- With `sends=0.25`, seed 50 is refused with a merge's own `Conflict` about a subset, which the manual does not list.
- A laptop removes a row, sends that, and reverts it. In its next pin's merge, `prefer="source"` also brought back another row that the lab had removed. The whole pin may have been sent for its order.
