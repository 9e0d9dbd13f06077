# A backup was called whole beside a warning that it lacked something

**Found by** a model that tested the backups. No release has it.

**How it showed.** A run went without lost objects that no ref showed, and warned of them. Its last line still said "is whole".

**Cause.** The run's result did not say what it had gone without.

**Fix.** The result has `lost`, and `backup` and `restore` print it. The exit status stays 0, since every branch and pin is there.

**Test.** The last in `tests/backup/test_lost_audio_in_history.py`.
