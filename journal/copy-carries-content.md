# A copy carries content, not history

**Problem.** 0.6.0 copied a pin by replaying the sender's commits through the public client, so that a merge in the other store would end as in one store.
A removal names its row's content, so the replay had to send [audio that was withdrawn](bugs/later_pin_sends_withdrawn_audio.md). And it could not match one store anyway, since a replayed write has a new time.
Over fifty files in `bugs/` are cases of this, each fix bred the next, and 2,226 lines still left both of the README's leaks and most of its wrong answers. In 30 random histories of three stores, 9 leaked and 9 had a copy that was refused or failed.

**Options.**

| option | verdict |
| --- | --- |
| Replay, with [names in place of payloads](copy-sends-names-of-payloads.md) or [refusals](copy-refuses-old-payloads.md) | Both were built. One lost imports, and the other still leaked. |
| Send revisions | Not built. It reveals withdrawn ids, and lets a client forge a past. |
| A fresh lineage for each copy | Not built. No withdrawal would reach a partner's trunk. |
| Merge the pins that both stores have, and write the pin over them | Chosen. A prototype leaked in none of 145 histories. |

**Rules.** A copy sends what the pin shows, as the difference from the pins that both stores have, and all of it is dated at its arrival. It never ends a removal that the sender has not seen.

**Steps.** A twin is a pin in each store with one origin, known by the line `Copy of commit`, as in 0.6.0.

1. The bases are the twins that are ancestors of the pin, or subsets of one, less those that a newer one holds in the receiver.
2. Each is diffed against the pin, in the sender.
3. `BranchWithout` drops from each the samples that a subset left out on every way to the pin, and those that the pin shows though only the receiver's twin keeps them out (`KeptOut`).
4. The bases are merged into an empty branch, with either `prefer`. What the pin has replaced in a dropped sample is written again, from the receiver's twin.
5. Lost rows are removed, as withdrawals only if the pin has them withdrawn. Columns that the pin lacks, or has in another type, are freed.
6. Rows that differ are written. From the first that is out of place, all are stored again with `moves`, which changes no cell.
7. Values that differ are written or detached.
8. The digests are compared, and the copy is pinned.

**What changed from the prototype.**

- It wrote whatever any base's diff listed. An old subset stays a base for ever, so each copy would have sent all that changed since. Now the diffs only say where to look, and `NameCells` says what still differs. That also resumes a stopped copy with no record of steps.
- It hid a removed id by restoring it on a branch and pinning a filter, which left pins that nobody can delete. It also asked the receiver about ids that only the sender had. Now each store's removed ids are listed, and compared in the client.
- Its `KeptOut` took whole rows, audio included. Now it takes names.

**Wrong guesses.**

- Moving rows by their ids alone, to read no audio. A correction groups its rows by their layout, so the order was not kept. It was dropped before it ran.
- Naming every cell of the diff is cheap. A new key on 300,000 rows took 5.2 s. Asking first which cells have any past, and naming no payload for the comparison, gave 1.4 s.
- Four faults of the new code, which random histories found, are in [one account](bugs/copy_builds_on_too_little_or_too_much.md).

**The properties** are Exact, No leak, Arrives and Stays, in `tests/client/admin/copy_histories.py`. No leak listens to every request, look-ups too.
While the code was written, 360 histories with 3,500 copies broke none but Arrives, 13 times. Two of those were faults, and later seeds found two more. The others, and the prototype's, are of these kinds:

| in the receiver | why it is right |
| --- | --- |
| A conflict, or a clash of types, for a sample that its twin had removed | The sender never saw that removal. The sample's hidden values may have a type that the key has since lost. |
| A branch of its own subset refuses a stale version of a sample that the subset left out | Only the store that made a subset knows its source. |
| A pin refuses work whose merge it has reverted | The sender never saw the revert. It lists no cell, so it was counted as a clash of types. |
| A sample shows that the sender's older pin keeps out | That pin was a first copy, with no removals. |

The prototype's four broken histories were recorded only by kind: a clash of types, a needless conflict, and two that seemed to be unseen removals. Run again on 150 seeds, it broke three, all counted as clashes.
One is an unseen removal, one a reverted merge, and the third does not show on today's code, where an equal row gives way to a copy without a freed column.
The test allows these four kinds, cell by cell, by what the two stores' histories show. It also requires a conflict where the sender has one. An unseen removal explained 65 of its 5,362 merges.

A still later seed found a clash of types: a column's new type came with nulls alone, in a subset. A column with only nulls now gives way in a merge. Another found [a needless conflict that is open](bugs/copy_builds_on_too_little_or_too_much.md).

**A second needless conflict stays.** If an older pin is sent after a newer one, the two have no past in common, and the next copy settles their rivals with a new revision. A correction made meanwhile on the newer pin's branch conflicts with that.
Removing the older value instead would avoid it, but would keep that value out for ever.

**Cost.** Seconds between two folders on three shared cores, as the median and the worst of three alternating runs. Each line is the next copy of one story. The rows have two keys.

| copy | 100 rows: 0.6.0 | now | 300,000 rows: 0.6.0 | now | 5,000 clips of 64 KB: 0.6.0 | now |
| --- | --- | --- | --- | --- | --- | --- |
| first | 0.20, 0.25 | 0.27, 0.28 | 0.46, 0.53 | 0.41, 0.52 | 2.3, 2.4 | 2.9, 3.0 |
| 1% each added, removed and corrected | 0.43, 0.47 | 0.31, 0.32 | 0.48, 0.77 | 0.57, 0.69 | 0.57, 0.61 | 0.53, 0.66 |
| a new key | 0.14, 0.14 | 0.26, 0.31 | 0.78, 0.96 | 1.4, 2.0 | 0.43, 0.49 | 0.50, 0.53 |
| half as many rows again | 0.19, 0.21 | 0.25, 0.28 | 1.0, 1.4 | 1.2, 1.7 | 1.6, 1.7 | 1.8, 2.8 |
| a slow job's rows among the others | 0.42, 0.57 | 0.33, 0.37 | 2.6, 3.0 | 0.82, 0.83 | 3.7, 5.1 | 0.75, 0.85 |
| a subset of half | 0.18, 0.20 | 0.29, 0.30 | 4.4, 4.7 | 3.7, 3.9 | 0.47, 0.75 | 0.78, 0.85 |
| work that goes back | 0.21, 0.36 | 0.30, 0.35 | 0.54, 0.78 | 0.75, 0.85 | 0.66, 1.1 | 0.68, 0.93 |

So it is no quicker, but for rows out of order, and a new key takes nearly twice as long. The package has about 1,000 lines.
A later copy holds the ids of its diffs in memory, and lists the removed ids of the pin and of each base. It looks at every shared pin: the hundredth copy of a small store took 0.6 s, and the second 0.2 s.
Work that goes back reads the receiver's log as far as the oldest shared pin.

## What a copy carries, case by case, as of 0.9.0

A row that `remove` took arrives as withdrawn. One that only a revert took does not, and can be imported again.

What was reverted or detached arrives so, even if it was hidden or written anew since. Lengths arrive with their rows.
An equal pin that the other store made itself is no copy, so its name is refused.

What was undone stays undone: a copy carries each undo of what the receiver has, or is refused, and ends no removal that its sender has not seen. A sample that the lab withdrew and the laptop added arrives as new, so its merge is a `Conflict`, or leaves it out.

| not carried | so in the other store |
| --- | --- |
| Commits, authors and times | Writes date from their arrival, and conflict with an earlier removal of the same row or value. A copied removal conflicts with every write of that row or value that the other side has and the copy lacks, whatever its time or content, and with a revert that brought it back. `prefer` settles both. |
| What happened between two copies | A change that was changed back is no change, but a second withdrawal or detach arrives. A sample that was added and removed leaves no trace, and can be imported there. |
| Removals from before the first copy | An older pin shows what it shows, withdrawn rows too, until a later pin is merged. Send older pins first, or a merge may conflict. |
| Work that grew from no copied pin | A branch from before the first copy sends its samples as new. Their corrections conflict, and their detaches are refused. Merge a copied pin into it first. |
| New values of removed rows and of earlier payloads | A row that you restore has the keys that it last had in that store, less those that the sender undid. The next pin that shows the row brings the sender's. |

A later copy finds an undo that would stay behind only after its writes, and then deletes its branches.
