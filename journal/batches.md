# A batch's number names its window

**Problem.** Batches of a fixed size were 64% padding, and their order depended on the numbers of ranks and workers. We wanted one
sequence by duration, entered anywhere, by a reader whose start does not depend on the size of the pin.

Sorting windows of a seeded permutation gives the padding. The hard part is `seek`: windows need different numbers of batches,
so finding batch k means planning all the windows before it. That is 0.5 s for a million rows, or six minutes at 800 million.

| option | result |
| --- | --- |
| Count the windows before `done` | Simple, but a resume grows with the pin, and a first batch with the number of ranks. Not built. |
| The same quota of batches for every window, with a safe margin; raise if one exceeds it | No reader ever looks at another window. Built, and dropped: see below. |
| A tight quota, and what exceeds it spills to the end of the epoch (chosen) | Always right. The first batch took 0.05, 0.07 and 0.15 s at 0.2, 2 and 20 million rows. |

No scheme is exact without one look at every duration, since the unseen windows may hold anything. The chosen one puts that look
last. It is free for a reader that planned every window anyway, and took 11 s at 20 million rows for one that planned none.
With thousands of readers at 800 million rows, each would have spent minutes on the same question. So the store now counts an epoch's spills
once, [as it does filters](shared-filters.md), and the sequence is the same.

## Why not a margin

The margin was five standard deviations, estimated from neighbouring blocks of four windows, plus 1.5%. `experiments/batch_quotas.py`
plans 1,000 windows of 800 million imagined clips, with 300 in a row for each speaker.

| durations | batches needed | tight quota, and what spills | safe quota, and windows over it |
| --- | --- | --- | --- |
| uniform | 433 ± 2 | 435, 0.03% | 449, 0 |
| sorted | 433 ± 2 | 432, 0.26% | 440, 0 |
| the speaker decides the length | 433 ± 14 | 448, 0.24% | 514, 0 |
| one speaker in 100 is long | 105 ± 5 | 106, 1.3% | 126, 0 |
| one speaker in 2,000 is long | 98 ± 1 | 98, 0.41% | 101, 10 |

It costs up to a fifth more steps, and the last row would still stop a job within its first hundred windows or so. An option to turn
spills on after such an error would lose rows silently if a later resume left it out.

## Windows

Reading one duration costs a page, so a window is made of blocks of 64 rows. With the scan's own permutation of blocks, windows of a
corpus stored in order of length differed by several percent, and batches held 89% of the limit. Taking one block from each of 256
strata gave 95%. Going round the strata by golden steps, so that part of a turn is fair too, and a tight quota, gave 97%.

Sorting exactly would put the same clips together in every epoch of a small corpus. A jitter of 2% cured that, but made padding 1.1%
where Lhotse reached 0.5%. It is now about 64 places, and padding is 0.5%. In a small corpus full batches span too many lengths, so
they are cut further until the window's padding is under 4.5%.

Padding alone misleads: Lhotse with 300 buckets pads 2,000 clips by 0.5%, in five times the steps. So the docs give both figures.
At most settings a few of its batches were over `max_duration`.

## Mixing

| an epoch ends when | drawback |
| --- | --- |
| the first source runs out | A small corpus makes every epoch tiny. |
| each row was given once, dropping sources as they run out | The weights stop holding. |
| it has as many rows as the sources together | Rows of a large corpus are skipped unseen. |
| every row was given (chosen) | Small corpora repeat, which is what their weight asked for. |

## Copies of a clip

We missed that a source may repeat within one window. Its copies have the same length, so sorting put them side by side, and most batches held a clip twice.
Now the sorted window is dealt into as many lanes as any clip has copies, and each lane is cut alone. A window without copies has one lane, and its old batches.
These mixes are with 20,000 clips of log-normal length, at 300 s a batch:

| small source, and its weight | batches with a clip twice, before | batches | padding |
| --- | --- | --- | --- |
| 5,000 at 0.5 | 94% | 864 to 870 | 0.7% to 1.3% |
| 1,000 at 0.5 | 97% | 858 to 903 | 0.7% to 3.7% |
| 200 at 0.05 | 49% | 452 to 462 | 1.0% to 2.2% |
| 100 at 0.5 | 75% | 873 to 4,482 | 0.7% to 4.5% |

The last row is the price: only a few of 100 clips are of like length, so batches that are half made of them must be small.
We did not build two other ways. Cutting each clip's second copies apart, then its third, gives batches of the small source alone.
Carrying a copy over to the next batch ends in runs of batches of one clip. Batches of a fixed size meet copies only by chance, and keep their order.

A checkpoint is two plain numbers, which cannot tell us their release. Refusing them would stop every job that resumes such a mix, for ever, until it was edited.
So the old sequence stays as `order=1`, which an old pickle takes by itself, and `seek` warns if the order matters and none was named.

With fewer batches than ranks, `even` gave an empty epoch. Splitting batches would make the sequence depend on the ranks, so it raises.
