# An edit of `supervisions` is still overruled

**Found by** a model that tested the last fixes of 0.8.0.

**It showed** as a redacted name in an export, with no note: if `text` was corrected before the edit, even by a reverted commit; with `-c text`; and after `import --replace` of a cut that gave only a speaker, which wrote the name back into the stored supervision. 0.7.0 has all four.

**Cause.** `edited_alone` asks whether the column ever changed, and not which side changed last. `needed_for` reads no supervisions for `text` alone. `completed` takes every difference for a correction of the column.

**Fix.** None yet.

**Test.** `scripts/edit_of_supervisions_is_still_overruled.py`.
