# An import after a revert builds on the reverted cut

**Found by** a model that tested undoing and imports.

**Promise.** A `replace` takes nothing from a reverted row, and a rerun gives the same rows.

**How it shows.** A Lhotse import is reverted, and run with `--replace`. A supervision that omits its speaker gets the reverted one's. A cut that omits its `start` has none, where 0.7.0 and a first import give 0. The status is 0.

**Cause.** The engine no longer starts from a reverted row, but `as_given` and `with_whole_supervisions` expect it to. Nothing calls `Held.without_reverted`.

**Fix.** Corrections see the branch without the rows that only a revert took.
