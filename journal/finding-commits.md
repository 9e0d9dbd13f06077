# Commits are found by time and by short id, with nothing more stored

**Problem.** To undo a bad merge one must find it, among up to 3 million a day, and type its id.

## By time, and by sample

| option | verdict |
| --- | --- |
| A skip pointer in each commit | Every write would read an old pack to compute it, and format 1 has none. |
| A table of times in the refs | One more key in every batch, and more to collect and back up. |
| The pointers that a commit has already | Kept. Its base and each leaf of its tree name the pack of the first parent that wrote them. |

The search bisects the leaves, steps back from base to base within one leaf's 4,096 segments, and walks the last few dozen commits. Old
leaves are sometimes written again, so the order of leaves is only a hint: every candidate is tested, and a bad one only shortens a leap.
With leaves of 32 segments and a cold cache, `tests/simulation/test_log_search.py` finds any of 600 commits in under 60 reads.
A long run of commits that change nothing writes no base, and is walked.

"The first commit that has this segment" is the same search. The index gives the segments that ever held a sample, so its log needs no walk either.

## Short ids

An id is 8 digits of epoch, 40 of the pack's hash and 2 of position. The merges of one batch differ only in the last two, so on a busy
trunk no prefix is unique. Moving the position to the front would change every id of format 1. So the short form is 18 digits, a dot and the position,
and plain prefixes work where they are unique. Either is resolved by listing one epoch's objects, which needs no table. Plain `log`
still prints whole ids, since those are safe to keep for ever.
