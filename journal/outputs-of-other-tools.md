# Four ordinary inputs that were refused

Each was refused with a wrong cause. The aim was to read them by facts in the input.

| input | options | chosen |
| --- | --- | --- |
| Whisper's `x.txt` and `x.json` both give `text`, with other white space. | Always prefer one: a transcript that someone corrected would be lost. Compare without spaces: so would a corrected space. Compare word by word: Chinese has no space where the text file breaks a line. | The JSON's, if the other is the same but for its line breaks. Otherwise the row is reported, with both files. |
| YODAS has `text/N.txt` with lines of an id and words, and `audio/N.tar.gz`. | Any lines whose first cells name clips: `duration/N.txt` fits too, and a `README.txt` would have every tar unpacked. | Most first cells must name clips, and the rest be words or lie in a folder named for text. A file that is named like a clip is that clip's own. |
| `save_to_disk` writes Arrow streams. | Refuse, and advise Parquet: users would copy a corpus to import it. Read every `.arrow`: `map` leaves its caches beside the data, with other rows. | Read the files that `state.json` lists, through Parquet's code. A stream must have its end, since one that is cut between batches looks whole. |
| `attach` took `utt_id`, where `import` had taken the path and times. | Always take the import's ids: that breaks branches imported with `--id-column`. Join the two readings by line: JSON may have all its rows on one. Fall back to any column that fits: a column of nearest neighbours would fit. | Make the import's ids for the first rows, and take them if the branch has them. If it has both kinds, refuse. Any other column that fits is named, and not taken. |

## What a second model broke

| find | now |
| --- | --- |
| Arrow files were mapped, to spare the first pass their audio. The rows pointed into the map, so overwriting the file changed rows that had passed the check of its version: 739 of 1,522 stored rows had another's words. Shortening it ended the process with SIGBUS. | They are read a batch at a time. Copying each slice out of the map would have left the signal. For a cached file of 500 MB on busy cores, two runs took 3.6 and 4.1 s, against 3.6 and 3.9. From a slow disk, the first pass now reads the audio too. |
| `notes.txt`, with lines such as `a_1 too noisy`, displaced each clip's own transcript, and a rerun with `--replace` stored the notes in their place. Beside a manifest, it stopped the import. | A list that only its keys show to be one is tried last: where the folder has no other manifest, its clips have no files of their own, and the branch does not have them bare. |
| Saving a `DatasetDict` again leaves the splits that it no longer has, and they were imported. A split with no `state.json` was passed over with status 0. | `dataset_dict.json` says which splits there are. |
