# A mend changed a later count of `suppressed`

**Found by** a model that ran the same histories with and without a lost part. No release had it.

**How it showed.** Two branches had imported an equal row, a merge had joined them and mended the audio, and the row then met a removal of one of the two copies. `suppressed` differed by one from the history with no loss.

**Cause.** A merge keeps the target's copy of equal rows, and the row counts as a rerun only if that copy is news to the branch that removed it. A mend went through the rules, which stood for the later copy.

**Fix.** Where the short cut would have left the source's row out, a mend takes only its audio.

**What stays.** A mended row has a stored revision, so a third copy goes through the rules, as for any row that has one. The audit's model allows either count for a rerun that was kept once.

**Test.** `test_a_mend_does_not_change_what_a_later_merge_suppresses` in `tests/behaviour/test_lost_audio.py`.
