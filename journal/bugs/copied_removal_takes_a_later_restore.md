# A copied removal takes a row that was restored after it

**Found by** the models that listed the known bugs of 0.7.0, as D4. The manual had made a rule of it.

**It showed** as a merge that took a row or value with only `removed` to tell of it. The sender had removed it, and the receiver had then restored it, or changed it and changed it back. One store gives a `Conflict`.

**Cause.** A time is a place in one log, so a copied removal dated from its arrival, after all work of the receiver.

**Fix.** A copied removal is marked, and conflicts with any live put of its content that its side does not know. That refuses needlessly where the removal really came later, which no store can tell. An earlier time would not do, since the time also finds the commit that made the removal. So the mark is one more name in the cell's past, which 0.7.0 carries along and ignores. A copied detach now stores a cell for each value, where it stored a link.

An equal rerun is the very put that the sender removed, with a later time. That conflicts too, if the time is later than the one that the removal's side has. So does a row that a later copy sent as new, needlessly. Removals that 0.7.0 copied have no mark.

**Left open by 0.8.0,** and [since closed](../a-copied-removal-asks-the-index.md). A rerun leaves no later time if it was merged as unchanged before the copy came, or is older than the first pin's arrival. A merge keeps that time only if this log has a removal between the two writes.

- To keep it always was tried, and gives the `Conflict` for the merged rerun. In one run of ten merges of 10,000 equal rows, each took 168 ms of CPU and stored 428 KB, against 21 ms and 0.4 KB. Equal values took 57 ms against 23. Every store would pay that, with or without copies, and a copied removal would conflict with every rerun since its pin, earlier ones too. It was not kept, and the other tests were not run with it. Keeping the time only if a pin was made between the two writes is left to try.
- To refuse on an earlier time too would make successive copies conflict with no work in the receiver. That was reasoned, and not built.

**Test.** `test_a_copied_removal_conflicts_with_equal_work_that_its_sender_never_saw`, and `test_a_copied_detach_conflicts_with_a_later_equal_rerun`.
