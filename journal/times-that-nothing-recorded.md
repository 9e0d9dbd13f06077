# What a row's times did, where no import recorded it

Undone: see [new audio comes with its times](new-audio-comes-with-its-times.md).

**The problem.** A correction must know whether a row's columns cut its clip. Since 0.7.0, a key records that for `--time-columns` and `--whole-recordings`. Two cases have no record, and each gave a wrong answer.

## A line with a new path and no start

| option | result |
| --- | --- |
| Keep the old times, as 0.7.0 did | A part that becomes a whole file keeps a `start` and an `end` that do not hold. |
| Clear them if the length changes | It [cleared times that had cut nothing](bugs/new_path_clears_times_that_cut_nothing.md). |
| Record `--times ignore` in a key | Not built. The rows of 0.7.0 would still lack it, and their rerun would not be `unchanged`. |
| Clear them if they give the old clip's length | Clips that came already cut have such times too. |
| **Clear them if, besides, the row names a longer file** | Chosen. If that file is gone, the times stay, as in 0.7.0. Nothing is cleared on a guess. |

## A clip that 0.6.0 cut by `--time-columns`

| option | result |
| --- | --- |
| Refuse every change of a number | No score of any clip could be corrected without its audio. |
| Refuse where two of the row's numbers lie its length apart | Two votes for and one against would fix the votes of a clip of 1 s. A start of 0 would fit any column of lengths. |
| **Refuse where they do so in most of 64 rows, and not only from 0** | Chosen. The rows are 32 of those corrected and the branch's first 32. It only refuses, and `--times ignore` overrules it. |

The first draft left rows that start at 0 out of the count, so one row with a label of 1 decided it. The second [took labels for times](bugs/correction_of_a_label_is_refused_for_clips_of_one_length.md) where all clips had one length. Correcting a number in 100,000 rows took 5.5 s of CPU, and 5.5 and 7.1 s without the check (two runs each).

**A start beside a duration cannot be known.** With `--time-columns a,duration`, 0.6.0 stored the row `a=3, duration=1` and 1 s of WAV. It stored the very same for a whole file of 1 s with a score `a` of 3.
The stores are equal, and so is the table that changes `a`, yet one change is wrong and the other right. The same holds for an end if every part starts at 0, or if parts of one length have times in whole seconds and name no shared recording. Running the import again records the columns.
