# A cell only grows, and a merge is a union

**Problem.** Where undoing met merging, 0.4.0 gave wrong answers on default settings. Rival values of a removed row were mixed. A retry turned a conflict into a loss.
Three branches merged cleanly in all six orders, and two orders lost a value. A reverted key came back, and detaching the integer 0 kept out the float 0.0.
[The entry on undoing](undo.md) had recorded two of these as exceptions, and both of our models had copied them from the engine.

The cause was one thing. A revision was a *summary* (names, removals, past) that each merge rewrote: it ended removals, buried losers and pooled names.
Whatever a merge rewrites can depend on the order of merges. So we wrote down [eight laws](../docs/reference/promises.md#the-laws-of-merging), and changed the cell until they held.

## The rules

| option | result |
| --- | --- |
| Mend the summary case by case | Not built. A restore must suspend a removal only while it stands, and the summary had already forgotten the removal. |
| Sets that only grow, ruled on as NumPy arrays | Not built. The old rules were nine bit planes that nobody could hold against a law, and a search would have had to drive them in batches. |
| Sets that only grow, one cell at a time in plain Python, with short cuts for arrays (chosen) | Order cannot matter, since union commutes. The rules fit a table, and the search runs on the real ones. A cell that takes no short cut is slower: see below. |

What stands is worked out from the sets and never stored. The engine keeps only the value that stands, which is why a merge that would show a third one is refused.

**Later work.** A merge must notice that a removal would take what was written after it. Marking each write with the removals that exist anywhere would cost every write a search.
A put and a removal carry their segment's number instead, which is free. A side has "left that work out before" if it has the same put with a time after the removal.
The catch is the rerun: two equal first writes are one put, the merge drops one unread, and its time goes too. Storing it would make every duplicate write a revision.
So it is stored only if some branch made a removal between the two.

Only imports and attaches have a time. What a revert or `prefer` restores has none, so another branch's removal suppresses it, and counts it.

**Types.** A name ends with a mark of the types that the value uses, and then with its whole type, unless that has a null type in it. Names are equal if one begins the other.
That one rule lets the null type stand for any, and lets a removal of format 2, which has no type, keep out what it kept out. Values are no longer widened as they are read or patched, or their names would move.

## Costs

CPU seconds for 100,000 cells in a folder. The machine had a load of 40 to 60 on 32 cores, so only the ratios mean much.

| | 0.4.0 | now |
| --- | --- | --- |
| 150 plain cycles of 10,000 rows, two runs | 3.1, 3.3 | 3.5, 3.1 |
| Merge a duplicate attach | 0.06 | 0.06 |
| Merge a rerun of a replace | 0.86 | 0.06 |
| Detach | 0.94 | 0.08 |
| Attach after that, and merge it | 0.54, 0.74 | 0.32, 0.05 |
| Remove rows; revert that; correct rows | 1.0; 1.3; 1.8 | 2.7; 4.8; 6.7 |
| `prefer` over rival values | 0.6 | 9.4 |
| Merge old work into, or attach over, values that were settled and then detached | 0.7, 1.0 | 7.3, 8.9 |

The last three lines are the price. They go through the rules cell by cell, at 30 to 90 µs each, and a quarter of that is Python's collector.
Rebuilding a cell also replays its links, in time that grows with the square of their number. [Ruling once for each shape](shapes-of-cells.md) has since won those lines back.

## Checks

| check | result |
| --- | --- |
| Every history of one cell on three branches, on the real rules, with every order of merging (`tests/rules/search.py`) | No fault in 8 steps with two values (1,294,387 operations) or 7 with three (559,163). |
| The same search with a fault put in, at 7 steps | It caught a restore that lasts for ever, names that differ by time, and lateness in one direction. It missed the loss of the refusal of a third value, so that has a test of its own. |
| The engine against the bare rules, in random histories (`test_short_cuts.py`) | No difference in 200 histories of 70 steps. |
| 90 random histories written by 0.4.0, then every pair of branches merged by both releases | No merge that both allow ends otherwise. 40 of 540 are now refused. |

## Wrong guesses

- **That all nulls had to be one content,** since the null type equals each and equality is transitive. Detaching integers with gaps then kept out the gaps among floats. Matching need not be transitive: the union is still a union.
- **That a rerun's own claims would find every removal in between.** A branch that imported the row for itself keeps its values at another address. The first test of the rule failed on that.
- **That only a removal in force needs the right to replace.** The second checker showed a writer who detaches and restores: the removal bites as soon as anyone replaces the value.
- **That ruling in Python would cost about 15 µs a cell.** The first version took 140. That is why a detach, and a write after one, store only a link.
- **That equal values on both sides always stay.** Each side can have superseded the other's put by way of a third branch. The value then left, and was counted. [That is now a conflict](bugs/merge_drops_a_value_both_sides_have.md).

## Left as it is

- A clash of types is reported alone, without the cells that also conflict.
- A removal made in format 2 names only bits. [Its type comes from what is stored](bugs/old_removal_keeps_out_a_value_of_another_type.md).
- Two values with the same bits whose types clash only where they are null can have one name. [A ruling tells them apart](bugs/removal_keeps_out_a_value_of_a_clashing_type.md).

## The terms, as of 0.9.0

Puts and removals have the **time** of their commit: the number of the last segment that its op record lists.
A write or removal that the other kind overtakes appends one more before it lands, so times follow landings (`engine/drafting/landing_order.py`).
`remove` marks its removal as a **withdrawal**. While no row stands, it refuses imports, and the rows of a side that lacks it.

| term | meaning |
| --- | --- |
| **anchor** | The address for which the keys of an id and a payload are stored. It is the row's own while the row is held. A row's revision lists one for each payload, so hidden keys have a place. |
| **patch** | A segment of new revisions of values. The highest address that a commit holds for a cell is the one that stands. |
| **link** | The address of the revision that a value's grew from. Most store nothing else, and their sets are rebuilt only when both sides of a merge changed the cell. |
| **contested** | Of a segment: it has rivals, or values for rows that are not held. No merge takes it without looking. |
