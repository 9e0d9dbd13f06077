# A failed export deleted files that it did not write

**Found by** a model that tested the fix which brought it. No release had it.

**How it showed.** An `audio/` that was moved into the folder went when the export failed. An export that stalled, and woke after its folder was deleted and exported again, deleted all of the finished export.

**Cause.** The clean-up went by names, which any run or user may have made.

**Fix.** A run writes only in a hidden folder with a random name, and deletes only that. If that has gone, it can write nothing more, and leaves the mark alone. A name that is taken when it publishes is a refusal.

**Cost.** Each clip is renamed at the end.

**Tests.** `test_files_that_were_put_there_meanwhile_are_kept` and the next in `tests/corpus/test_export_is_right.py`.
