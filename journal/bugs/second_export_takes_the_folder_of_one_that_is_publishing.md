# A second export took the folder of one that was publishing

**Found by** a model that tested the change which publishes clips one by one. No release had it.

**How it showed.** An export's folder is absent while its clips get their names: 2.4 s for 50,000 clips on a loaded machine. A second export that started then was let in. The first failed with "Directory not empty" and deleted its work.
An export that failed as it deleted its draft, or at its last sync, left its files and blocked its own retry.

**Cause.** `Output._publish` moved the folder aside, under a random name, and the mark that claims it went too. The clean-up did not cover the last steps.

**Fix.** The name aside follows from the folder's own, and is a lock: a run makes it before it claims the folder, and before it moves it. The clean-up covers the last sync. The draft goes last, and an error there is ignored, since it has only empty folders.

**Weighed.** One rename of `audio` would only shorten the gap. A lock beside the folder for the whole run would outlive every killed export whose folder was deleted.

**Cost.** An export that is killed while it is aside blocks the next until `.export-*` is deleted. The error names it.

**Tests.** `test_a_second_export_is_kept_out_at_every_rename_of_the_first` and the three after it, in `tests/corpus/test_export_is_right.py`.
