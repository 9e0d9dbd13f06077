# Four ordinary inputs that were refused

Each was refused with a wrong cause. The aim was to read them by facts in the input.

| input | options | chosen |
| --- | --- | --- |
| Whisper's `x.txt` and `x.json` both give `text`, with other white space. | Always prefer one: a transcript that someone corrected would be lost. Compare without spaces: so would a corrected space. Compare word by word: Chinese has no space where the text file breaks a line. | The JSON's, if the other is the same but for its line breaks. Otherwise the row is reported, with both files. |
| YODAS has `text/N.txt` with lines of an id and words, and `audio/N.tar.gz`. | Any lines whose first cells name clips: `duration/N.txt` fits too, and a `README.txt` would have every tar unpacked. | Most first cells must name clips, and the rest be words or lie in a folder named for text. A file that is named like a clip is that clip's own. |
| `save_to_disk` writes Arrow streams. | Refuse, and advise Parquet: users would copy a corpus to import it. Read every `.arrow`: `map` leaves its caches beside the data, with other rows. | Read the files that `state.json` lists, through Parquet's code. A stream must have its end, since one that is cut between batches looks whole. |
| `attach` took `utt_id`, where `import` had taken the path and times. | Always take the import's ids: that breaks branches imported with `--id-column`. Join the two readings by line: JSON may have all its rows on one. Fall back to any column that fits: a column of nearest neighbours would fit. | Make the import's ids for the first rows, and take them if the branch has them. If it has both kinds, refuse. Any other column that fits is named, and not taken. |
