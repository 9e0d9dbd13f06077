# The same clip under another id

Many ids are made from paths, so they depend on the folder that is named, on the format that is detected and on the columns of times. Four bugs doubled a corpus in this way.
Stable ids for each reader would have changed the ids of earlier imports. So `corpus/known.py` checks the result instead, for all readers at once and before any write.

It searches the branch's ids for those that the corpus does not name, and that end in the name of one of its clips. Usually there are none, and that is all.
Otherwise each new row is looked up under the other ids that it could have had. A name is never enough, since `0001.wav` is in many corpora: the payloads are compared.
The row takes the branch's id only if it is surely that clip and both ids are forms of one path. In doubt the import stops. [The table](#the-search-as-of-090) is below.

A first version also took equal columns for proof where there was no audio. But two corpora may agree in a file's name and a label, and a row would have vanished into another.

**Cost.** At first every import into a branch with rows read its ids: a correction of one row among a million went from 0.04 s to 0.8 s, and a fork of a large trunk would have taken minutes.
Now the scan is used only where it is the cheaper, up to 256 rows of the branch for each of the import. Beyond that, the index is asked for each id that a row could have had: every end of its path, with each audio suffix in lower and upper case or as the row spells it.
The index holds hashes, so it cannot list ids by a part of them. Two cases therefore still scan, at 0.8 s a million: a new row with a start, whose twin may have any duration, and under `--replace` a new row without audio, whose twin may have any longer path. The first [no longer does](finding-the-parts-of-a-recording.md).
`--id-column` skips the search. Likely twins are downloaded once. `tests/corpus/test_corpus_costs.py` counts the scans, and the tests of known clips run both ways.

`--replace` also asked for the history of each new row whose audio was found by name, to learn whether it had been removed. One request now answers that for many ids.

**Not found:** in a large branch a clip whose id has another suffix in mixed case, a segment whose start was changed without `--replace`, which looks like a new one, and a clip with two ids that both come from the corpus's own columns, other than NeMo's path and `id`.

## The search, as of 0.9.0

An id that is made from a path depends on the folder that you name, the format and the times. So an import looks for each new row
under a longer or shorter path, with or without its suffix, with another duration or unit of time, and under its `segment_id`.

| what it finds | what happens |
| --- | --- |
| The same payload, or the same part of a recording with the same columns | The row takes that id, with a note. If that was removed, it stays out. |
| Another payload, or an overlapping part | The row is new. With `--replace` the import stops, since it may be a correction. |
| The same clip under an id of another kind, a part with the same start and other columns, or no payload to compare | The import stops and names both ids. |

Two ids from an id column are two samples, even of one clip, unless they name audio files. `--id-prefix` keeps the search to that prefix. `--id-column` turns it off, but a row still stops the import if the branch has, or has withdrawn, its usual id with the same value in that column.

The search costs the size of the import, with these exceptions:

- New parts read the ids that were removed, and the list of recordings of each segment that has parts. The store reads the ids of those with no list.
- One column of the branch is scanned, at about a million rows a second, for a new row without audio under `--replace`, or if a column such as `segment_id` could also give the ids.
