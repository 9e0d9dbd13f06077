# A copied removal asks the index

## The problem

A copy carries no times, so a copied removal dates from its arrival, after all the receiver's work. 0.8.0 refused it only if the receiver's cell listed a put of the removed content that the copy lacked, or had with an earlier time. Three scripts showed what that missed, each with no conflict:

- An equal rerun that was merged as unchanged leaves no time in the cell. The removal took it.
- So does an import from before the first copy, whose time is the earlier one.
- A sender detaches a value twice, and the receiver's revert has brought the first one back. The copy can only name the second, so the first stayed.

## The rule

A copied removal conflicts with every write of that cell that the other side has and its own side lacks, if that other side shows something else than its own side does. A put that a revert or `prefer` made counts as a write. An import or attach that its own branch left unchanged does not (law 4).

| option | result |
| --- | --- |
| Store the time of every rerun | [Tried before](bugs/copied_removal_takes_a_later_restore.md): a merge of 10,000 equal rows took 168 ms and 428 KB, against 21 ms and 0.4 KB, in every store. It misses the other two cases. |
| Refuse every copied removal | Not built. Each release with a withdrawal would need `prefer`, which users would then always pass. |
| **Ask the index, for cells with a copied removal alone** | Chosen. Nothing new is stored, and it holds for the copies that 0.8.0 made. |

The rules run as before, and say for which cells a copied removal meets other content. For those, `drafting/copied_removals.py` compares the two sides' writes, and the rules run again if any is late. A write is known by its cell and its time, since a cell lists one of several equal writes, and each side may list another.

## Wrong guesses

- That only the merge of the copy needs it. A branch that merged a rerun as unchanged has seen that segment and does not hold it, so its merge into a trunk with the copied removal passed over it. The next merge down then took the value. `merging/hidden_reruns.py` reads such segments, if the target has revisions that may remove and that the source lacks.
- That the states of segments say which writes a copy has. A subset forgets the reruns of the cells that it keeps, so every removal that came back on a subset of a trunk with duplicates conflicted. The subset's source is asked, for the cells that the subset kept.
- That the short cut "the source knows all of our cell" could stay. It now goes to the rules where the source's revision, or one behind it, stores a cell. A plain detach or replacement stores none.

## What it costs

Some merges that one store would let through now need `prefer`: a copied detach against another value, against a revert of the receiver's own detach, or against the same value from a copy that this one did not build on. Of the tests of copies, 25 cases met one of those. The random histories excuse such a conflict only where `history` shows the unseen write.
