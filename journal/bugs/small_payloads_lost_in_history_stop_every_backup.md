# Small payloads that were lost in history stopped every backup

**Found by** a model that tested the backups. Every release has it.

**How it showed.** A row with a payload under 8 KiB was removed, and its segment was then lost. No backup to a new folder succeeded again.

**Cause.** Such a payload lies in its row's segment, and a copy [did without](lost_audio_in_history_stops_every_backup.md) parts only.

**Fix.** A copy also does without lost segments, if no branch or pin holds any of them. That needed [an index that passes them](lost_rows_stop_the_rebuilding_of_the_index.md), or the restored store would have answered nothing.

Our first version crashed if a ref's pack was lost too, since it looked for that pack in refs that a copy does not have. `tests/backup/test_wholeness.py` now loses every pair of objects.

**Cost.** As for lost parts. A segment that a ref still holds, even in part, stops the backup as before, since the restored branch could answer no look-up.

**Test.** `test_small_payloads_that_are_lost_stop_a_backup_only_if_a_ref_shows_them` in `tests/backup/test_lost_audio_in_history.py`.
