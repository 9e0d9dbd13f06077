# A time in a folder's name was not checked against its rows

**Found by** a model that tested the fixes to imports. No release has it.

**How it showed.** Under `duration=5/`, a row from 1 s to 3 s of a whole recording got a `duration` of 5, which readers prefer to its end.

**Cause.** Folders become columns after a row's part of its audio is chosen.

**Fix.** The import stops and names `--type duration=skip`, unless the start and end confirm the duration. So it does for a start or an end that the file lacks. Those refusals are the cost.

**Tests.** The last two in `tests/corpus/test_corpus_partitions.py`.
