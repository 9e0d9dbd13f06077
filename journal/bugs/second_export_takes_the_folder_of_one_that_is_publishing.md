# A second export takes the folder of one that is publishing (open)

**Found by** a model that tested the change which publishes clips one by one.

**How it shows.** An export's folder is absent while its clips get their names: 2.4 s for 50,000 clips on a loaded machine, against 2 ms before that change. A second export that starts then is let in. The first fails with "Directory not empty" and deletes its work. Both exit statuses are right.

**Cause.** `Output._publish` moves the folder aside, and the mark that claims it goes too.

**Tried.** Nothing yet. One rename of `audio`, with single renames only if that fails, would shorten the gap without closing it, and needs a second way to undo a failure.

**Test.** `test_a_second_export_is_kept_out_while_the_first_names_its_clips` in `tests/corpus/test_export_is_right.py`, a strict xfail.
