# Lost audio that only history named stopped every backup

**Found by** a model that tested the operator's tools.

**How it showed.** A part was lost, and its rows were removed and imported again, as the manual says. A backup to a new folder still failed, for good, so no branch or pin could get one.

**Cause.** A copy needed every part that a held commit names, and earlier commits still named the lost one.

**Fix.** The copy goes on without such parts, and keeps their entries and commits, so it lacks what the store lacks (`backup/lost_audio.py`). It then looks whether any ref shows a row with that audio.
If none does, it warns. Otherwise it is finished, marked `lacking`, and fails with the name of such a ref.

Two refusals remain. A whole backup is not replaced by a lacking one. And a restore goes without a ref's audio only from a backup so marked: if the backup has itself lost it, another may be whole, and needs an empty store.

**Cost.** While the part is lost, each run walks the whole backup several times. After a run that ends lacking, the next reads every file.

**Test.** `tests/backup/test_lost_audio_in_history.py`.
