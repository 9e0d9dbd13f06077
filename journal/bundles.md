# Bundles for scattered values

**Problem.** A scattered attach is one segment with values all over the store. With 50,000 of them, each scan window
visits nearly all, for a few values each. We knew this from the design, not from a measurement at that size.

**Choice.** A derived copy for each producer, sorted by row and merged 16 at a time. An entry is (row, segment number,
value), which is true for ever. The index and the live set still choose the segment, so a bundle needs no list of what it
covers, is shared by all branches, and can be lost. Compacting inside commits was not tried: it would undo merges by union.

**Measured**, after `hedgerow bench --mix scattered --rate 30` on 5 million rows: 11.9 million values of 9 producers.
The figures are CPU time for a warm window. The machine's load average was over 200, which inflates them.

| window | values from each segment | from segments | from bundles |
| --- | --- | --- | --- |
| 100,000 rows | 200 | 179 ms | 150 ms |
| 2,000 rows | 4 | 25.7 ms | 9.2 ms |

The second row is the regime of a large store, with 1,200 segments in place of 50,000. The cost from segments grows
with their number. We had guessed that bundles would also win clearly in the first row. They do not, because the work
for each value (sorting matches, searching, taking) dominates there.

Bundles kept up with that run. They took 9.8 bytes for each 8-byte value, since addresses are stored as differences and
compressed by byte plane. Sparser producers will take a little more.

**Also needed.** Liveness, and which keys a segment holds, are now arrays indexed by segment number (`Memo`), so a
window does no Python for each segment that it matches.

## The work for each value, in C

A scan of scattered keys was 17 times slower than one of keys in import order. The aim was 3 times. **It is missed: about 12 times.**

In a profile of the front, sorting the matches took 16%, searching the bundles' entries 14%, joining their byte planes 5%, and each match's state and kind 7%.
Now one native pass puts each match at its row, one picks the entries, one joins the planes, and states are asked once for each segment. They were not timed apart.

One node on a very busy machine, a million rows, 2,000 values a job, in turn, in seconds:

| | before | now |
| --- | --- | --- |
| scan of 8 scattered keys | 2.00, 1.37, 1.29 | 0.96, 0.73, 1.03 |
| the front's CPU for it | 1.50, 1.25, 1.20 | 0.83, 0.62, 0.85 |
| scan of 8 keys in import order | 0.12, 0.08, 0.06 | 0.07, 0.09, 0.07 |
| `get` of 1,000 ids with 24 scattered keys, one run | 0.49 | 0.41 |

The profile is now flat. The index's process takes another 30 to 40 ns a value, of which the search is about an eighth, and the rest copies and sends 18 bytes.
So 3 times needs a scan that does not ask the index, and so a bundle that can prove that nothing overlays its entries. That was not built.

A `get` was to be 5 times as fast, and is hardly faster. It visits a segment for nearly every value, at 40 µs each: a third reads and checks a page, and the rest is Python, with no peak. The index is under a tenth.
