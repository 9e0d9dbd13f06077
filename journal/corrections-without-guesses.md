# Corrections without guesses

**Problem.** `import --replace` meant both "import this again" and "edit these cells", and compared a file's values with the branch's to tell which.
`places.py` voted on which column had placed a row, by whether it agreed with the places of half of the corrected rows. `parts.py` cut each recording again, to see whether a repeated path meant new audio.
Each fix added a case: 25 tests of the vote, five of their cases expected to fail, and four known issues.

**Choice.** Three rules.

1. A line that names audio gives the payload and its place by itself. Where a `duration` or `end` that stays would now place the row, the import writes a `payload_duration`.
2. A line that names none writes its cells, and is reported if it would change a column that places its row. To repeat such a column unchanged is no change, so a whole manifest can go in under `--no-audio`.
3. A file that could be either is refused before any write. `--no-audio` and `--format` each settle it.

## What places a row

| option | result |
| --- | --- |
| Always write `payload_duration`, and a column of names | Not built. Each row of 0.6.0 would differ from its rerun, and conflict in a merge with it. |
| Refuse every change of a number in a part | Not built. No score of a segment could be corrected without its audio. |
| A key on every clip that was cut | Not built. Usual names need no record, and every segmented corpus would gain a column. |
| The key `import/time_columns`, only with `--time-columns` or `--whole-recordings` (chosen) | Rows stay as they were. A whole recording's row without it takes no new number, until a rerun of its import adds it. |

A clip that 0.6.0 cut by `--time-columns` has no record until such a rerun. A table can change those columns, as it could then.

## What is a dump

Refusing every table that repeats a path would refuse the commonest correction, a manifest whose file was mended. Refusing every change of length would too.
So a table is refused only if it has the store's own columns, or repeats a row's path and lacks something that cut that row. This reads no audio, but for the header of a file with NeMo's lone `duration`.
The cost: a corpus with the same ids and paths as an earlier one, which 0.6.0 told apart by hashing, now needs `--type id=skip`.

A test dumps 23 corpora, cut and whole, as CSV and JSON, with and without times and keys. Each dump changes only its edit or is refused, and under `--no-audio` each lands. It found two faults of the first draft:
a NeMo manifest was taken for a dump of its own rows, and the empty `payload_start` that `--whole-recordings` makes counted as a time that the file gave.

## Lengths

`import/duration` was attached only where `duration` was missing or wrong, so a filter on either dropped a corpus. Now every clip has it, a part of a whole recording too.
`Batches` at first refused a row without it, and the key came in a commit of its own. [Both were wrong](lengths-with-their-rows.md).

## What it saved

The vote, the second cut and the search of history for withdrawn rows went, and the engine now answers the last. The aim was 700 lines fewer, and it was missed: the redesign with the exports' fixes left the package about 100 lines shorter,
and the headers of the rarer kinds of audio then added 200. Audio that is found by name, and the defaults of Lhotse's lines, still need their rules.

One run each, on three busy cores, in seconds:

| | 0.6.0 | now |
| --- | --- | --- |
| 8,000 FLAC clips from NeMo | 3.7 | 3.6 |
| The same again, with `--replace` | 2.4 | 3.2 |
| Export of 100 parts of one 10-minute FLAC | 6.1, and 1.5 GB | 3.6, and 15 MB |

A sheet of 300,000 transcripts went from 13 s to 21 s while each row was looked up. A file of only ids, transcripts and speakers now looks up no row, and took 15.8 s against 14.6.

## Parts and whole files

Three wrong answers came from taking an empty or missing start for "all of the file".

| case | what happened | now |
| --- | --- | --- |
| `attach` of NeMo's lines | Times were compared only if both sides had a start, and only once the path had failed as an id. Of 49 pairs of a line and a row, 41 attached, among them every part to the whole file. | No start is the beginning, and an end that only one side has must fit the clip's length. Beside a column named `id`, times stay plain keys. |
| A table's line with times and an empty start or `payload_start` | The whole file was stored. | It is reported if the file is longer. Cutting it as NeMo would was rejected, since only NeMo says that. |
| A rerun, where 0.8.0 had passed over `start_ms` beside an empty `start` | The part came as a second row, even if the first was withdrawn. | A row's start is its first that is not empty, and a twin whose id has no times is compared by its cells. |

Random reruns also doubled a part whose path and `--whole-recordings` had both changed. Removed twins were already compared in both forms, and now all are.
A withdrawn row also came back under another path if either side had no audio. That now stops the import, as it does for a row that is there.

## The rules, as of 0.9.0

A row's times are its cells in columns of the usual names, `duration` included, and in those that `--time-columns` named, which the key `import/time_columns` records.

- A line that changes the audio must give them all. Those that needed `--time-columns` need it again, or `--times ignore`, unless they are empty.
- A line without audio may not change `payload_start`, `payload_duration` or `payload_channels`, nor the times or `channel` of a row that has a start. `--times ignore` frees the last two where the payload is the clip alone.
- Any other cell is stored as given.

A file that may be a dump of the branch is refused. Pass `--no-audio` to edit its cells, or this to import its audio:

| the file | option |
| --- | --- |
| It has a key of the branch, or `payload_start` and the like. Or it repeats a row's path, and would not cut it by the row's times or channel. | Its `--format` |
| It has `supervisions`, and columns such as `text` that no Lhotse cut has. | `--format jsonl` |
| It has `audio_filepath`, and an `id` of the branch whose row has that path, or with `--replace` any. | `--format jsonl`, or for NeMo `--id-column id` or `--type id=skip` |

A dump's keys are not written, and a line that changes one is reported. A Lhotse line that omits its `start`, `duration` or `channel` keeps the row's, unless it brings audio, which is cut by Lhotse's defaults.
A supervision that omits a field keeps that of the row's supervision with the same id, except the `alignment` of replaced text. If there is none and the column would change, or if the row's column and supervisions differ, the cut is reported.

Audio that is only named like a row's id may be the recording that it was cut from, so it never replaces a payload. To store it, give a column of paths.
If it differs, it is reported where you named the table's folder, the id is a file's name, or the row is being restored, and is otherwise noted.
