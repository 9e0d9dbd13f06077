# Leads on merges

## The audit's complaints about old forks and subsets

A load that forked at old commits and at subsets drew complaints from the audit's model. A new search of about 3,000 such histories drew six kinds. In each the model was wrong, and no scan had a wrong row or value.

| complaint | why the store is right |
| --- | --- |
| A fork of a subset has a column with no value. | A subset keeps its source's schema. |
| An attach of another type to that column is refused. | The same. |
| A subset of a reverted job is let in. | It has none of the work, or only part of it. |
| A fork of a subset refuses a source after it reverted the merge of an ancestor. | A subset has not had what it left out, so that merge brought work. |
| A protected branch counts a rerun that the source had merged. | A rerun counts, though the source keeps only one of two equal rows. |
| A fork of a subset counts a row that the subset's source had lost. | A subset does not have what was superseded. The manual is silent, so either count passes. |

`tests/faults/test_forks_and_subsets.py` keeps the search.

A model that reviewed those allowances found two wider than needed. A subset's fork may no longer count work that came through a reverted merge.
The allowance for a rerun that loses is needed, and has its own test, but now covers only the content that the source shows.
A longer search drew a seventh complaint, and again the store was right: work that a subset of a reverted merge left out, and got later by another way, did not come through that merge.

## Replacements that 0.3.0 made twice

These [are fixed](bugs/same_replacement_by_030_conflicts_with_a_later_one.md), where each side's past is one line of replacements. The lead was older than the fix.

## Counts that depend on a collection

A search ran about 450 histories with and without a full collection after each deleted branch, and with emptied caches. No content or refusal differed.
In one, `unchanged` was 2 without the collection and 0 with it. A merge stores a rerun's time if a removal came between the two writes on any branch, even a deleted one that is not yet collected.
The next merge then counts that revision as unchanged. Both counts are true of what was stored. To make them equal, every rerun would have to be stored, so this was left.

## A raced merge that counted `suppressed` 0, and 1 alone

No race is needed. That history was made again one commit at a time, in 120 orders with the same parents. The 8 that gave 0 all had a rerun of an attach come after a detach on another branch, and the other 112 gave 1.
So the order of writes across branches decides, as above, and the replay that showed it did not keep that order. Whether the manual settles both counts was not judged. About 100 new races of two or four samples had no count that differed.

## A raced merge that counted `unchanged` 45, and 53 alone

That run's record was not kept, and no race made such a difference again. In 72 races, and in 153 histories whose merges were overtaken on purpose, every merge counted what it counted alone, at the same parents in the same store.

The order of writes on two branches does make one. A trunk and a job correct row y alike, and the job also corrects x. They merge down, up and down again.
The last merge counts 2 as `unchanged` if the trunk wrote first, and 1 if the job did. 0.5.0 does the same. Contents and the other counts are equal, and a repeated merge counts nothing.
A replay that keeps the parents but not the journal's order can therefore differ.

This is no bug. The manual says that `unchanged` is what arrived where the branch had an equal one, and that is true of both counts. No promise says which equal revisions arrive, and law 5 leaves `unchanged` out.
`tests/behaviour/test_counts_of_raced_merges.py` holds both orders to what is promised.

## A subset of reverted work that is refused, or counted

This repeats. A job imported twice, and its merge was reverted. A subset of the job is refused if it has any row of the job's last segment, and otherwise counted in `suppressed`, whatever its size.
Either way no reverted row comes, and none is left out unseen. The manual allows both for a subset. To refuse all would also refuse a subset that has none of the work, so this was left.
A subset never holds the removal of a row that it lacks. So if the job ended in a `remove`, even a subset of all its rows is counted. 0.5.0 let that in uncounted.

## A clash of types in one direction

The stricter witness found two refusals of which only one listed a clash. The values of one type were keys of a row that had a rival.
A refusal supposes that the target's row stays, and the clash arises only if that row wins. The `prefer` that keeps that row is refused for the clash, and the other succeeds, so this is no bug.

## Detaches between newer subsets

A model that tested these left three leads.

- Merges of newer subsets slow down as detaches pile up: 0.21 s after 120 rounds of both, against 0.02 s. Each such detach leaves a note, which later merges look up. This was not measured again.
- A detach still covers a newer subset whose merge was reverted, since no revert takes back the note of the newest source. That can only refuse more, and the manual says "that it has merged", so it was left. It was not run again.
- A detach does not cover a newer subset that came through a plain trunk. This repeats, and is [a wrong merge](bugs/undo_on_a_subset_misses_what_it_left_out.md).
