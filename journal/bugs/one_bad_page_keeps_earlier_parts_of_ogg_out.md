# One bad page keeps the earlier parts of an Ogg file out

**Found by** a model that tested the fixes of imports.

**It showed** as "its recording is damaged before it ends" for a part that ends long before the only bad page, in Vorbis and Opus. 0.7.0 cut it.

**Cause.** `gaps.first_gap` gives 0 for a file that fails any checksum.

**Fix.** The pages before the first bad one are measured and decoded as a file of their own. Of 360 damaged files, each part that 0.7.0 cut from such pages has the same bytes again.
A later part is still reported, though 0.7.0's seek often got it right. Only timestamps say how much the bad page held, and a recording with a pause has the same ones.
The first of two joined Opus streams, which was refused too, is now held to its own length.

**Test.** `tests/corpus/test_parts_before_damage.py`, and `scripts/one_bad_page_keeps_earlier_parts_of_ogg_out.py`.
