# A withdrawal is a marked removal

## The problem

A removal kept out only the content that it took. So a transcript fix on another branch, a sheet under `--replace` or a corpus's next release each brought a withdrawn clip back, with its audio and no conflict. A script showed all three on a protected trunk.
The importer guessed which removals were withdrawals by searching the log, and a `remove` of a reverted row was a note beside the cell, which no merge ruled on.

## The choice

A row's removal has one more bit. `remove` sets it, and so does any later removal in that cell. A cell is withdrawn if it has such a removal and no row stands. Two lines of the rules use that:

- A write to a withdrawn cell is refused, unless it is a restore or a revert.
- A merge is refused if a row would stand, and the side that has it lacks one of the other side's withdrawals.

Knowing of the withdrawal is enough for the second, because the first leaves no other way to have both it and a row. The union is unchanged, so law 3 holds as before, and values never have the bit.

| option | why not |
| --- | --- |
| Treat every removal of a row so, as the study's prototype did | A reverted job could not be run again, corrected. |
| List withdrawals in each put's `restores` | Every later correction must carry them, which changes names. A row that format 4 restored has none, so it would conflict with its own ancestors. |
| Store nothing, and ask each removal's op record whether it was a revert | A lost record changes the answer, and `copy` has no revert to point to. It is kept for formats 1 to 4 alone, as a step before the ruling. |
| Refuse if the withdrawn side has any unseen removal | It made a revert's removal conflict with a restore that had seen the withdrawal. Marking later removals instead still re-withdraws a reverted restore. |

A `remove` of an id that only a revert took now stores a withdrawal with no content. Its revert puts that in the past. The first plan ended any withdrawal so, but one with content could then let a suppressed twin stand whose row is not held.

## How it was checked

The plain model, the witness, the audit and the search of the rules were taught first. Against the old rules, 39 of the 154 tests that use the first, second and last of them failed, at least three of those for other reasons.

| search, afterwards | result |
| --- | --- |
| The rules alone, on a row: 7 steps, 2 values | No fault in 433,477 operations |
| Every history on the engine, now with corrections: 3 steps | No fault in 474 states |
| Random histories of 40 steps, with the witness | No fault in 121 |

## What is left open

- A second `remove` of a withdrawn id changes nothing. So the revert of the first, or a restore that saw it, brings the row back. A new withdrawal each time would make a daily run of a consent list need the right to replace, and store a revision for each id.
- A row that format 4 imported after a removal counts as restored, since it does not say whether anyone meant that.
- A note of format 4, that a reverted id was removed, is heeded wherever the cell is ruled on. Merging only that note rules on nothing.
