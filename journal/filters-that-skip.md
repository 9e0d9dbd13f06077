# Filters skip what cannot pass, and what was answered before

**Problem.** A filter read every row, again for each commit, and a scattered key cost a search of the index for each value.
At 20 million rows, counting one speaker took 14 times as long as in DuckDB, and as long again one commit later.

**Method.** `benchmarks/queries.py`, with a seed that was not used in development. One node, the client and DuckDB share four cores of a quiet machine. The earlier commit wrote the data.
The commits ran in turn, three times each. These are the ranges of the runs' medians, in ms. Each answer was compared with DuckDB's.

| 20 million rows | before | after | DuckDB, or the repeat | times that | target |
| --- | --- | --- | --- | --- | --- |
| Count one speaker | 232 to 288 | 12 to 16 | 16 to 20 | 0.7 to 0.9 | 1 |
| The same, first after a restart | 293 to 394 | **795 to 909** | | | |
| That filter, one commit later | 254 to 322 | 10 to 18 | 3.8 | **2.7 to 4.9** | 2 |
| A filter on a scattered key, one commit later | 2,010 to 2,850 | 9 to 15 | 4.7 to 6.1 | **2.0 to 2.5** | 2 |
| Select 0.015% by a scattered key | 2,030 to 2,260 | 760 to 980 | 175 to 215 | **4.1 to 4.9** | 3 |
| Its mean by language | 1,560 to 1,830 | 540 to 730 | 49 to 67 | **10 to 11** | 3 |
| Select by a key in import order | 470 to 570 | 440 to 550 | 180 to 205 | 2.5 to 2.9 | |
| The mean of a column by language | 267 to 300 | 269 to 305 | 49 to 63 | 4.7 to 5.5 | |

| 2 million rows | before | after | DuckDB, or the repeat | times that |
| --- | --- | --- | --- | --- |
| Count one speaker | 37 to 44 | 15 to 19 | 5.5 | **2.7 to 3.6** |
| That filter, one commit later | 34 to 39 | 10 to 13 | 2.8 to 3.9 | **3.3 to 3.8** |
| A filter on a scattered key, one commit later | 191 to 230 | 9 to 13 | 4.0 to 5.7 | **2.2 to 2.8** |
| Select by a scattered key | 241 to 354 | 165 to 191 | 28 to 32 | **5.2 to 6.8** |
| Its mean by language | 259 to 401 | 158 to 236 | 10 to 12 | **15 to 21** |

So one target was met, at the larger size, and [a fourth change](#a-stream-gathered-on-one-front) met another there. Each row above uses one of the next three, but for the speaker one commit later, which uses the first two.

## Statistics

A segment of rows has, for a column, its least and greatest values. With one distinct integer or text in 16 rows or fewer, it also has a 32-bit fingerprint of each, since speakers' names are in no order.

| where they live | result |
| --- | --- |
| In the segment's header | Every write pays, and old data gains nothing. A filter would still open each segment, which is most of what reading a narrow column costs. Not built. |
| In the log's entry | Every write sends more bytes through the leader. Not built. |
| In objects, made in the background | It reads every new segment, for columns that nobody may ask about. It would outlast a restart. Not built. |
| On the board, from the first filter that can use them (chosen) | No write pays, and no stored form changes. That filter takes two to three times as long, and a cluster forgets them when it restarts. |

A bound is compared by the filter's own fitting, so rounding, the zeros and exact integers need no second set of rules. Each rule proves that no row passes, and NaN or an unknown bound proves nothing.
A filter that could fail on some row, as by a division, skips nothing: its refusal would depend on what the board held.

Keys have no statistics. A row's value depends on the commit, and the scores that we know are spread evenly over every segment.

## Another commit's answer

Spans go by position, so one removed row moves them all, and a name for each span's content would miss. An entry for each segment would take a call to the board for each.
Instead, the board names the last two commits that answered a filter. A new commit compares its tree with one of them, tests the segments whose rows or values differ, and copies the other bits to their new places.
If the spans have not moved, one request gives the count. It still takes 9 ms or more, since it loads a commit, calls the board several times and tests the new rows. A repeat calls nobody.

## Scattered keys

A scan now trusts a bundle's entry if its segment is whole and not contested, as in [the earlier design](unreleased/reading-many-keys.md), whose code this is. The index is asked about the other rows.
The profile is flat: zstd has a sixth of a front's time. Keys of text still go by the index.

`tests/model/test_uncontested_values.py` holds that flag to the index, also in the folders of earlier releases. Once, the same check passed on 5,000 segments from the other model tests and the laws.

## A stream gathered on one front

Four cores selected hardly faster than two. One front often did nine tenths of the work: a read took the newest idle connection, and a stream asks again just when its slowest answer comes.
Now a stream's requests take the oldest, and a filter asks for 8 to 32 spans at once. One node with four fronts on a busy machine, 20 million rows, medians of five in turn:

| | newest | oldest |
| --- | --- | --- |
| Select by a scattered key, 4 to 8 spans at once | 740 ms | 500 |
| 8 to 16 | 470 | 410 |
| 16 to 32 | 380 | 370 |
| A plain scan of four columns | 220 | 180 |
| The busiest front's share of that | 54% | 33% |

On four cores of that machine, with the seed of development, the selection then took 2.5, 2.5 and 2.9 times DuckDB's time at 20 million rows, and 2.7, 3.2 and 3.5 at 2 million. The mean took 7 to 10 times. It was not run again on the quiet machine.

## Why the mean is far off

DuckDB itself takes 0.63 s of CPU to group 20 million rows by an Arrow column of text that is already in its memory. It takes 0.18 s from Parquet, and 0.13 s from an Arrow dictionary.
So no reader that hands it plain text can be within 3 times. It needs dictionaries from the page to the client, and a dataset whose schema says so.

## `count(*)`

For `count(*)`, DuckDB asks an Arrow dataset for its first column, just as for `select id`. `hedgerow sql` hides a first column of nulls behind a view, and gives those from the count.
`to_dataset()` cannot, since its users would see that column.

## Dictionaries for DuckDB

On one thread, DuckDB groups 10 million rows by plain text in 0.38 s of CPU, by string views in 0.36, by a dictionary in 0.09, and from Parquet in 0.16. A dictionary with an entry for each row costs it between 0.8 and 1.3 times what plain text does.

| who makes the dictionary | verdict |
| --- | --- |
| The front, from coded pages | Not built. It needs a new request, and each page has its own codes. |
| The client, with Arrow | 19 to 24 ns a row, which is most of the gain. |
| **The client, in `_assembly.c`** | 6.5 ns a row. Past 4,096 distinct values in a batch, each row gets its own entry, so the schema need not depend on the data. |

DuckDB binds a query by the dataset's schema, which pyarrow's users see too. So `to_dataset` takes `dictionaries=True`, and `hedgerow sql` always uses them.
On two cores of a busy machine, with 6 million rows, the mean of a column by language went from 247 to 223 ms, and that of a scattered key from 393 to 349, where DuckDB took 46. That is far less than we expected.
The fronts take 45 to 60 ns a value for a scattered key, spread over zstd, joining its planes, picking entries and copying. DuckDB's whole query takes 15. One native pass over each page would save about a quarter, and was not built.

## Rows that were only added

After an import, a count decoded the last span's bits, tested the new rows, and put the span on the board, with four calls. Now it adds the new rows' count to the span's, if they are up to 4,096.
A filter also judged the statistics twice: for all spans, and again in the one that it tested. On two cores of a busy machine, in single runs at 6 million rows:

| ms | before | after | the repeat, before and after |
| --- | --- | --- | --- |
| A speaker, one commit later (the first change) | 21 | 14 | 6.9, 5.8 |
| A scattered key, likewise | 19 | 13 | 8.4, 6.5 |
| Counting a new speaker (the second) | 24 | 17 | |

## Against the targets, after these

Three runs on four quiet cores, with a new seed and only the scattered keys loaded. The times are in ms, and then over DuckDB's or the repeat's.

| | 20 million rows | times that | 2 million | times that | target |
| --- | --- | --- | --- | --- | --- |
| Count one speaker | 11 to 13 | 0.6 to 0.7 | 10 to 11 | **2.1 to 2.6** | 1 |
| That filter, one commit later | 9 to 15 | **2.3 to 5.7** | 10 to 13 | **2.9 to 4.1** | 2 |
| A filter on a scattered key, likewise | 8 to 10 | **2.0 to 2.1** | 7 to 10 | **2.0 to 2.1** | 2 |
| The mean of a scattered key by language | 481 to 552 | **9.2 to 10.5** | | | 3 |
| With dictionaries | 355 to 414 | **6.6 to 7.4** | | | 3 |
| The mean of a column, with dictionaries | 183 to 221 | 3.5 to 4.3 | | | |

The speaker one commit later is no better than it was, beyond the noise. Keys still have no statistics.
