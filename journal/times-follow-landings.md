# Times follow landings

## The problem

A commit's time is its last segment's number. A write could take its number, pause, and land after a removal with a higher one. Its merge was then suppressed, where every serial order gives a `Conflict`. A script saw it in about 1 try of 200, and the simulator now forces it.

## The options

All but the last were only reasoned about.

| option | why not |
| --- | --- |
| Record the log's end at the landing | A pause between that read and the swap is the same fault. Guarding on the end would race with every append. |
| Use the op record's revision | The archive and a restore both lose it. |
| Count removals in a key, and put the count in each time's high bits | It is exact both ways. But a time also names its writer, which leaves 24 bits: 8 million removals. |
| Have the later of two rivals fence the earlier | Values of a corrected row lie at another address, so the index does not show them as rivals. |
| Keep the latest removal's time in a key | Removals would then race each other for it. |
| **Guard on a key's revision, and append again** | Chosen. Nothing that reads times changes. |

Each removal writes `last/removal` blindly. A write lands under the revision that it knew before its last append. If that fails, it appends a segment of one null, and proposes the same plan again, so no data is stored twice.
`last/rival-write` does the same for a removal that a write overtakes. If every write changed it, no removal would land on a busy store, so only one that met a removal in the index does.

## What failed

The first version read the key before each append, and again after any stale proposal. Four tests of slow processes then failed: with calls of 3 s, others waited 4.4 s where they had waited 1.5 s, since that read held a reservation.
The key now comes with an attempt's first read, and a folder's queue tells what it has just read. A write that no removal overlaps makes no further call.

The second version starved. Any removal, on any branch, made each write that was under way append again. A process whose calls took 0.3 s never landed beside one that removed twice a second, nor did a slow removal beside rival writes.
Now one that is overtaken a third time leaves a notice in the key that the other kind watches. Those wait until it has an answer, or its lease stands still for 3 s, or for as long as its tries have taken since the first.
At first they waited 10 s for a lease. A model that killed a slow removal on a folder then saw an import on another branch take 11.8 s, with a `timeout` of 5.
If both kinds have notices, the removal waits. When neither did, each new notice overtook the other, until an attempt ran out.

| option | why not |
| --- | --- |
| A key for each producer, and one for rows | It narrows the race, and imports still starve beside removals of other ids. |
| Read the log for removals of the write's own cells | A removal between that read and the swap is the same race. |

## What is left open

- A removal that lands just after a write which the index did not show as its rival can count as the earlier. The merge is then a `Conflict`, and loses nothing. That is no wrong answer: the two calls overlapped, and the conflict is what the order "removal, then write" gives. `test_so_does_one_from_a_corrected_row` asks for the other order, and stays an expected failure.
- While a slow removal has its notice up, [the writes that have met a removal which is under way](bugs/slow_removal_holds_up_every_write.md) wait, for about two of its tries, or 3 s if it dies. That takes three rival writes in a row.
