# The same replacement, made twice by 0.3.0, conflicted with a later one

**Found by** a model that tested old stores.

**How it showed.** 0.3.0 replaced a value with the same new one on two branches, and one of them was replaced again before they met. Their merge was a `Conflict`, though law 4 makes the two one revision. 0.4.0 did the same.

**Cause.** Formats 1 and 2 gave each replacement a name of its own, so the later one superseded only its own branch's.

**Fix.** `old/twins.py` lists the values that each side went through. If one list continues the other, that side has superseded what the other shows. The result is stored as a whole cell.
A past that is not one line of replacements, as after `prefer`, is compared by its names as before, and may still be refused.

**Cost.** A ruling on such revisions reads their earlier values. For format 1 it asks the index where they are.

**A wrong guess.** Following the links is not enough, because format 1 has none.

**Tests.** The first two in `tests/format/test_stored_forgetfully.py`.
