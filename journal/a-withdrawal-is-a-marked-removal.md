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

## Each `remove` is new

At first a `remove` of a withdrawn id changed nothing, to spare a daily consent list. A model that tested the rules found three ways in which a speaker's clip then came back. [They are one kind of bug](bugs/a_later_removal_is_undone_with_an_earlier_one.md).
Now each one stores a withdrawal with no content, and a revert is refused for any withdrawal that its commit did not know.

| option | why not |
| --- | --- |
| Refuse the revert for a twin's removal too | A job that ran twice could then never be reverted. Equal imports are reverted as one, and 0.6.0 did that for removals. |
| Let a new withdrawal take the place of the earlier ones | A union would bring those back, and then call a side unaware of them. |

The cost is 43 bytes in the cell for each repeat, and a cell is stored whole. Removing the same 10,000 ids stored 1.3 MB the first time and 19 MB the 41st, in 0.2 and 0.3 s of CPU.

## A repeat stores only itself

At that rate a list that is removed daily for a year would store some 30 GB for 10,000 ids. Since format 6, a revision that only withdraws an id that was gone already links to the one before it, whether a `remove` or its merge makes it.

| option | why not |
| --- | --- |
| A coded column of the shared withdrawals | It saves little once the list grows. |
| Notes beside the cell, as in format 4 | A merge would store them in the cell again. |
| Link every revision of a row, as values do | Each correction would lengthen every later read of its cell, to save little. |
| Read a chain as one step for each link, as for values | Reasoned only: a list that grows gives chains of each length, and each step makes a new cell, so the work is cubic in the days. |

One operation's withdrawals have one name, so the ids that the same lists named have gained the same bytes. A read follows the links, puts each distinct set together once, and hands the rules one more step. A cell that needs facts of an earlier format, or a renewal, is stored whole, since the link would lose those.

One run on a folder, with the MB stored and the seconds of CPU of one day's removal:

| list | day | format 5 | with links |
| --- | --- | --- | --- |
| The same 10,000 ids | 2 | 1.8; 0.08 | 0.31; 0.07 |
| | 41 | 19; 0.22 | 0.31; 0.14 |
| | 100 | 44; 0.41 | 0.31; 0.22 |
| 100 more ids each day | 100 | 23; 0.68 | 0.32; 0.32 |

## What is left open

- Each repeat still reads all the earlier withdrawals of its ids.
- A row that format 4 imported after a removal counts as restored. Its side knew of the removal, and a merge of it into a protected branch takes the right to replace.
