# The first answer after a share is lost

**Problem.** Thirteen machines with 980 million rows were killed, and six came back empty, with all holders of two shares of the index. A branch worked after 10.5 s, **a look-up after 39.6 and a write after 42.7.**
[The runs were objects](runs-as-objects.md), and a holder answered from ranges of them. Yet the pause grew with the rows: on one machine it was 5 s at 20 million, and 12 at 200.

## The limits

A write of 10,000 ids seeks 2,500 in each of a share's 20 runs or so. That is 50,000 lines of 64 bytes, among 0.8 GB of tags. With six fragments of 13 gone, a line costs 3.8 reads on average.

| a holder of that share | moves | takes, by arithmetic |
| --- | --- | --- |
| Copies all | 3.4 GB | 11 s at a link's 300 MB/s |
| Reads each line's block | 1.5 GB in 190,000 reads | Longer than all the tags |
| Reads only the lines, by a new call | 12 MB, but 0.8 GB of pages from cold disks | As long as all the tags, below several billion rows |
| Copies the tags | 0.8 GB | 2.7 s, or 5 at what one process decodes |
| **Copies a third of the tags** | 0.3 GB | 1.7 s |
| Copies a thirteenth, with all machines | 0.06 GB | 1.1 s, since seven links give both shares |

So no design is quite level for a large write, but three holders come close to what all machines could do.

## What the profiles showed

- **Repair had the links.** Six keepers had up to 770 MB of objects in flight, and a holder 32. The seven sources sent 200 MB/s each, and a holder got about 20 of them for its first 12 s.
- **The background starved.** It gave way to any search for up to a second a read, and the look-up waited for the write's blocks, in one queue.
- **A scattered read took about twelve calls in four rounds,** since it asked the empty machines first, and again when it went round them. The look-up alone filled half of a loop for 8 s.
- **One process decodes about 170 MB/s there:** 6 ms a megabyte under the interpreter's lock, much of it for fresh pages.
- Two holders of three idled, and after 15 s fetched the same bytes.

We had guessed at hedged reads and at cold runs on the surviving holders. Neither showed.

## The design

1. **Repair pauses** while a share has no whole copy, until the holders have one among them. A holder asks for 15 s at most in its life, and no step of repair waits over 20.
2. **Whole parts and scattered blocks queue apart,** and the background has a queue of its own. A part is read whole once all searches together have needed a twentieth of it.
3. **The holders deal the share's slots among them,** twice a second, by who answers. Each fetches its own tags, then its own entries, and then the rest. It passes the others' claims on, and joins the answers.
   A whole holder, if there is one, gets them all. Any holder can answer for any slot, so a wrong deal costs only time. This replaced the turns.
4. **A reader goes round a machine** that has lacked eight fragments more than it should, for 2 s. Scans and look-ups of rows gain by that too.

The warden could have divided the lost share in the map instead. That needs no passing on, but it takes seconds to notice, new shards read the tail again, and all is copied twice.

## Measured

`benchmarks/index_recovery.py local --rows 200000000`, on a quiet machine of 32 cores with one disk, in turn. Seconds from the start:

| | branch | look-up of 500 | write and merge |
| --- | --- | --- | --- |
| Before | 3.1, 3.5, 3.7 | 11.3, 10.5, 14.2 | 12.4, 11.6, 16.5 |
| All four changes | 2.9, 3.5, 3.0 | 5.9, 7.1, 5.8 | 6.2, 7.4, 6.3 |

The changes were not timed one by one.

Later, with both sizes in turn, the write took 5.9, 4.4 and 4.6 s at 20 million rows, and 6.8, 6.6 and 7.0 at 200 million. The medians differ by **1.48 times,** where the aim is 1.5, so it is only just level there.
With 200 cycles a second offered throughout, the larger took 9.6 s in one run. The rate was back a second later, and no answer was wrong.

**On 13 machines,** with 1.05 billion rows and two shares lost, in one run: an old op id took 7.2 s, a branch 8.6, a scan 10.3, **a look-up 14.0 and a write with its merge 16.3.** So the aim of 15 s is still missed.

| seconds | what the write waited for |
| --- | --- |
| 0 to 5.5 | The processes' start, and an election |
| to 8.0 | The store, and the ends of 28 runs |
| to 12.7 | Each holder's tags |
| to 15.3 | Entries, the 5,000 old rows from seven fragments each, and its own puts |
| to 16.3 | The merge |

**A holder fetched about 600 MB, and not 300.** A third of a run's tags is only three parts, and its edges and its spilled tags each cost a whole one. The seven sources sent 130 to 170 MB/s each, while some were nine tenths busy, and every read needs all of them.

| not built | by arithmetic |
| --- | --- |
| Parts of 2 MiB, or of 1 | 19 or 28% fewer bytes, and two or four times the names in the catalog |
| Dealing runs, and not slots | Nearly no waste, but a search must then leave out the others' runs |
| Parts below `malloc`'s threshold of 4 MiB | Joining one takes 0.4 ms, and not 1.7, as measured alone |

**Under load it misses by far.** With 290 million rows and 100 cycles a second offered, in one run, a look-up took 27 s and a cycle 54. No answer was wrong. The logs show that the runs were adopted only after 15 s, and that all holders, emptied or not, read the log's last 2,700 segments until 20 s.
Five holders then had their tags after 27 to 37 s, and **writes resumed at 49 s, when the second share had its first whole holder,** so the deal gained nothing. The rest is inferred from the code. Repair's 15 s of pause count from before the runs are opened, and ended at about 23 s.
Hundreds of waiting writes each survey every run on the holder's loop and fetch their own blocks, at all three holders, and after 8 s for all slots. That takes the loop and the links from the copy. Large searches should probably wait for the copy, and fetch nothing.

## Under load

**The cause was mostly another.** A holder took a fellow for whole by its position, which is how far it has read less the segments' worth that it lacks. A tail of 2,700 segments made up for as many that were not copied.
So each of three emptied holders passed *all* its slots to the other two, and repair's pause ended. On one machine such holders logged that their own tags took 0.0 s. In the simulator none of the three kept a slot.

| change | by itself, in the simulator: before | after |
| --- | --- | --- |
| Holders tell each other the bytes that they lack. | With a long tail, none has a slot. | A third each, and repair pauses. |
| One that answers late keeps its slots. A slow helper or a slow start no longer costs it them for 10 s. | With answers 2 s late, each takes all. | A third each |
| A holder waits for another for as long as that gets further. | It fetches the other's slots after 8 s. | It waits. |
| Searches for over 256 claims are surveyed together, in a thread. | 30 writes survey each run 30 times. | Under 15 |
| The log's tail is listed at once, and nine lists of it are read together by twelve helpers. | 2,500 segments take 5.1 s, at 1 s a read. | 1.0 s |
| While all holders load a share, no question is refused for lag. | Each waiting write is stored again twice a second. | Once |
| Repair's 15 s count apart for opening and filling, and last until the tail is read. | Not measured | |

**On one machine** the links are memory, so the stall is small. Seconds until a write and its merge, beside the load:

| | before | after |
| --- | --- | --- |
| 32 quiet cores, 290 million rows, 100 cycles a second, in turn, without the sixth change | 13.0, 14.9, 11.2 | 9.8, 10.3, 12.7 |
| A look-up there | 6.7, 8.7, 7.7 | 7.6, 8.6, 8.3 |
| Eight cores, 100 million rows, 40 a second, likewise | 38.6 | 30.1, 31.3 |
| There, with only the first four changes | | 36.0 |

The ranges overlap, and the store grew with each run. Eight cores are too few for 13 nodes: the start alone took 10 to 12 s, and with all changes 40 million rows still took 27 s. No answer was wrong there, and `check` was clean.

**On 13 machines,** with the first four changes, 1.24 billion rows and 100 cycles a second, in one run, the load's cycles resumed **after about 20 s.** One share of 4.4 GB was lost, and three of another's four holders. No answer was wrong.

| seconds | what the writes waited for |
| --- | --- |
| 0 to 5.5 | The processes' start, and an election |
| to 7.3 | Listing, opening and testing ten runs |
| to 10.1 | The tail of 1,100 segments, beside the next step |
| to 11 or 16 | Each holder's tags |
| to 19, 20 or 24 | Each holder's entries. Hundreds of writes with old rows need nearly all of them. |

So a holder fetched its third at 90 to 125 MB/s. **The aim of 15 s is missed at that size,** and by these rates would be met up to about 600 million rows. Beyond that it takes more shares, or more machines to decode.

**That run stalled again,** for 12 s from second 37. A large merge makes a run for each slot, and a holder summed the segments that it lacked over all eight. So it showed position 0 until seven eighths had come, and after 30 rounds the warden took all three for stuck.
It added three empty holders, who were dealt half of the slots. Both steps were then reproduced in the simulator, and mended there. Neither fix had run on separate machines when this was written.

- The position now rises with the bytes.
- Once a holder has 30% of them, the deal takes in nobody new.
- A holder counts as whole from 99%, and not 90: it is then dealt all slots, and questions would wait for the last 440 MB.

Leaving out whoever has under a quarter of the best holder's bytes, at every deal, was tried first. It took slots from a holder that was only slow, and would have let a late one in as it caught up.

**Built, and not measured:** holders that copy decline to help with the tail, since their reads queue behind their parts (`experiments/helpers_that_decline.patch`). On 13 machines the tail was not the longest step.

## Holders that cannot call out

They answered the warden, so only 30 rounds without progress replaced them, and writes waited for 34 s. Now the warden asks a holder that stands still to read the map, and counts it as silent if it says that it cannot.
In the simulator writes wait under 5 s. Fewer rounds for all who stand still would have replaced holders that were only starting.

## A store of 0.8.0

Seven real nodes of 0.8.0 loaded 30 million rows, and archived 12,000 op ids among 3,500 segments. They served 6 s after the upgrade's start. By 17 s the runs were stored, and the op ids' share had taken over. A write with overlap and a look-up took 0.2 s at most meanwhile.
All were then killed and three emptied: writes resumed after 4.9 s. Every op id was replayed during the hand-over and after the loss, with its first answer, and `check` was clean. A run with 4,000 op ids went alike. Both were on busy cores.
