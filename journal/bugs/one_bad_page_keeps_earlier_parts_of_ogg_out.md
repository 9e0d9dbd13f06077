# One bad page keeps the earlier parts of an Ogg file out

**Found by** a model that tested the fixes of imports.

**It showed** as "its recording is damaged before it ends" for a part that ends long before the only bad page, in Vorbis and Opus. 0.7.0 cut it.

**Cause.** `gaps.first_gap` gives 0 for a file that fails any checksum.

**Fix.** None yet.

**Test.** `tests/corpus/test_parts_before_damage.py`, expected to fail, and `scripts/one_bad_page_keeps_earlier_parts_of_ogg_out.py`.
