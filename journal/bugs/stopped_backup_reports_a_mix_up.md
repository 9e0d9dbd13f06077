# A stopped backup reports a mix-up

**Found by** a model that tested the operator's tools.

**The promise.** After a stopped run, the folder opens as the last whole backup.

**How it shows.** A later run is killed, or meets a disk error, as it saves its refs. The backup reads rightly. But until the next run, `check` says that its refs are older than its objects, and advises `accept-refs`. Nothing is lost.

**Cause.** `_publish` writes the new mark before the refs, as it must. `identity.survey` takes that mark for a lost write, in a backup too.

**Script.** `scripts/stopped_backup_reports_a_mix_up.py`.

**Fix.** In a backup that has its own mark, only another store's is a stranger.

**Test.** `tests/identity/test_stopped_backups.py`.
