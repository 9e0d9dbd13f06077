# A backup that once filled its disk never ran again

**Found by** a model that tested the operator's tools. A mistaken import filled the backup's disk. It was deleted and collected in the store, and every later run still failed. 0.5.0 has it too.

**Cause.** Only a run that had published deleted anything.

**Fix.** After a run that did not finish, `backup/leftovers.py` first deletes what neither the last whole backup nor the new cut needs. It lists both without writing, and reads from the store what the folder lacks. If either cannot be listed, it deletes nothing.
Deleting all but the last whole backup would have been simpler, but a long run that was stopped would then start from nothing.

**Cost.** The run after a failed one walks the last backup once more, and if anything is left over, the store's commits too. The disk must still hold the last whole backup and what is new.

**Tests.** The last two in `tests/backup/test_failing_disks.py`.
