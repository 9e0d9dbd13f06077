# An edit of `supervisions` is still overruled

**Found by** a model that tested the last fixes of 0.8.0.

**It showed** as a redacted name in an export, with no note: if `text` was corrected before the edit, even by a reverted commit; with `-c text`; and after `import --replace` of a cut that gave only a speaker, which wrote the name back into the stored supervision. 0.7.0 has all four.

**Cause.** `edited_alone` asks whether the column ever changed, and not which side changed last. `needed_for` reads no supervisions for `text` alone. `completed` takes every difference for a correction of the column.

**Fix.** Exports, corrections and copies ask `client/reading/cuts.py`. The supervisions count if their words first came in a write that left the column as it was. To ask which side changed last would fail after a revert, whose row is not the one before. If each side has a word that the other's correction took, the row is left out and named.

**Test.** `test_an_edit_counts_after_other_corrections`, `test_an_edit_counts_for_the_text_alone` and `test_a_correction_of_the_speaker_keeps_an_edit`, in `tests/corpus/test_export_of_edited_supervisions.py`.
