# A restore times out on lost links that only history has

**Found by** a model that tested links, copies, exports and `enrich`.

**Promise.** A loss in history alone is a warning, for `backup` and `restore`.

**It shows** when a segment of linked rows that were since replaced is lost. `restore` fills the store, waits out its timeout and ends with status 4, on every run. `link absorb` with no ref ends so too, and `check` stops reading sources. Release 0.7.0 restores it with status 0.

**Cause.** `links.count` and `ListAllUnread` raise at the first lost segment, and `backups.restore` does not catch that.

**Fix.** The listing of links passes over a lost segment, and `check` says so.

**Test.** `test_lost_links_that_only_history_had_stop_no_restore` in `tests/corpus/test_links_keep_bytes.py`. [The script](scripts/restore_times_out_on_lost_links_that_only_history_has.py) first showed it.
