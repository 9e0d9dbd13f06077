# What a removal supersedes, and for how long

**Problem.** A removal must outlast older branches, twins and retries, yield to anything else, and not let the order of merging
decide the result. The engine's first version was written before any test of it.

**Method.** A model over plain dictionaries was written from the interface's rules, before reading the engine's. Random histories run on both, and
every commit's content, counts, schema and diff are compared. A history is a list of seeds, one a step, so a failure shrinks by leaving steps out.
The same model judges threads that race, and the simulator. The fault checker has its own, over blocks of samples.

## The rule

| option | result |
| --- | --- |
| A removal is a revision like any other, and is gone once it yields | The model's first draft. Dropped on reading the engine: after x is removed and y arrives, a twin of x conflicts or is suppressed, depending on which came first. |
| A removal stays in force beside other content, until any `replace` | The engine's first version. Merging three branches in every order found two that succeed and differ, on seed 58. A `replace` with y ended the removal of x, so x lost or not depending on whether it had met the removal yet. |
| It stays until its own content is restored (chosen) | Those orders agree. A replacement of a revision that may have removals can no longer be a bare link, so it stores its names. |

Equal values pool their names, and a rival that supersedes one of them supersedes the value. The first version let absence do the same. Then
a value survived or not depending on whether it had met its twin before the removal. Absence now takes only the names that it knows.

**What is left.** The rule for rivals was released, and stays. With it, a search of one cell on three branches found no disagreement in 120,000
histories of writes, merges and removals, and one in 60,000 with reverts added:

1. A replaces z with y, and then attaches y again, so its y also counts as a first value.
2. B attaches y, and replaces it with z.
3. C removes z.

If A meets B first, z supersedes y and is then removed. If A meets C first, z is removed and y stays. Either loss is counted. The cure is to make
a rival supersede every name, which would turn merges that succeed today into conflicts.

There is a second exception. Two branches bring different values for a row that was removed. Keys of such a row may not refuse a merge, so
the one that is there stays, and the order shows if the row returns. The model test met that on seed 504, and now leaves such orders out. Letting the
greater content name win would not depend on order, but would look random to whoever restores the row. It was not built.

That settling first gave the value that stayed a new name, as `prefer` does. A replacement of it that was already on its way then counted as one more
rival, and was dropped. Both of our models had copied that choice from the engine. The audit's model, written from the manual alone, caught it once
in 410,000 calls on separate machines. The value now keeps its names.

## What else the tests found

| found by | fault | cure |
| --- | --- | --- |
| Model | A merge gave a row a copy of its predecessor's keys, and then held the source's values for it unread. Conflicts were missed, and the wrong side won. | Nothing is taken unread in a merge that moves keys. |
| Model | Values whose rows had left were still uncontested, so a later merge held them whole and counted them. Scans were right and `count` was not. | A row that leaves contests the segments of its values. So does storing values for a row that is gone. |
| Reading | Reverting a merge skipped the values that it had brought for removed rows. They would have appeared with the row. | Only the keys of rows that the commit first brought are skipped. |
| Reading | On a protected branch, a value that merely followed a removal needed the right to replace, and a real restore did not. | The rules say whether a join restores. |
| Simulator, 4 of 60 seeds | A revert of a commit that the branch never had found a cell absent, rested on nothing, and landed after a write of that cell. | Such a revert rests on all rows and values. |
| Overtaken plans, 1 seed in 1,000 | A revert of another branch's commit put keys on a row with the same id and another payload. Rows without revisions were taken to be equal, which only a merge ensures. | Payloads are compared unless the branch has seen the row's segment. |
| The same, with subsets | A merge took unread a value that its source had out of sight, for a row that the target had restored. The type came from the source's schema, which had freed the column, so no scan showed it. | Only values that the source shows are taken unread. |
| The same, with differing rows | A revert that found its value in place gave it the name of a first value. A later merge then superseded it without a conflict. | It gains no name. |
| Fault checker | A revert's conflicts came as text, since an absent side had a type of its own. | Absent sides take the others' type. |

Wrong guess: that masks in the tree would be the weak part. Tiny segments, short tails and large masks found no fault in them.

## Enrichment

A worker's result names the commit that it read. If the branch has undone nothing since, that costs a look at that commit. Otherwise rows are followed
by id and payload, and values are dropped where a removal is newer than the reading. A branch with no removals was first spared the look, and so
one that was deleted and made again got the values of its predecessor's payloads.

Computing a dropped batch again was rejected. People detach because `fn` was wrong, and the run that is under way still has that `fn`.

## Copies

A copy that builds on its twin sends removals and detaches too. But a twin can differ in what no scan shows: it has a column on every row
where the source had it on a few, so the last of those frees it only in the source. The client cannot see that beforehand. The digests
are compared in any case, so a copy that fails to match is sent whole.

## A refused revert listed too few conflicts

The racing test failed in 2 of 46 seeds at the end of the round: a revert was refused, rightly, over a row, but its `total` left out keys that had changed again.
Once a row conflicts, a write stops planning its rows, since nothing will land. A revert shared that shortcut, so the rows that it would have brought back
stayed out of sight, and their keys were never judged. It now plans on, as a merge does. After that, 50 seeds passed. Our first guess was the renaming fix of the same hour, which had no part in it.

The same hunt found a fault in the test: it tried a refused attach against every head that the branch had meanwhile, and crashed on a head that lacked the row.
Such a head now explains nothing, so another must.

## Rival keys of a removed row

Keys of a removed row must not refuse a merge, so when two branches hold different values for one, a merge has to choose. It keeps the target's.
The manual said that "the first stays", and the independent audit took it at its word: in one of four last runs, a trunk merged into a branch and back ended with the branch's value.
No promise of the design names the first, so we corrected the sentence, and the audit's model with it. In this corner the audit now follows the engine's rule, and is no longer independent.

The review of that change found a real fault. The losing value was counted in `suppressed` only if its branch still held the row, so in three cases a value went with no count and no conflict.
It is now counted by the merge that overrules it. Keeping both rivals until the row returns, and refusing then, would be better, and needs a cell with two values. It is not built.

## What stays undone, case by case, as of 0.9.0

| what arrives after a detach or a revert | by a merge | by a plain import or attach |
| --- | --- | --- |
| The same row or value | It is suppressed, if it was written before the removal. | `Conflict`. Pass `replace=True` to restore it. |
| An older one, which the removed one had replaced | It is suppressed. | It is added. |
| Keys for a removed row, or for an old payload or place | They are suppressed. | `NotFound`, if the row was removed. |

- Any other row or value is added as it is given, even with `replace`.
- Suppressed keys return if their row does. Meanwhile they merge, conflict and are protected as any others.

- A column that no row has any more leaves the schema, and its name can take another type. A row has every column of the write that
  brought it, even where it is null. Once the name has a new type, restoring values of the old one is a `Conflict`.
- A value that was given without its column's extension type takes no other by a restore or a merge: that is a `Conflict`. Restored to a column that has no type, it brings the extension back.
  If that extension was a mistake, revert its commit on a fork of the source, and merge the fork. In place of a restore, read the values from an earlier commit, `detach` them if they are keys, and write them without the extension, with `restore=True` for rows and `replace=True` for keys.
- In a merge, the type of a row's column gives way on a side that has only nulls in it. A key's does if the target has only untyped nulls, and no value was given without its extension type.
