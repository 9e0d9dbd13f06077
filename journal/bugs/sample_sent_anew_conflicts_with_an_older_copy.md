# A sample that is sent anew conflicts with an older copy

**Found by** the random histories of copies, once they tried every earlier pin and not the last three (T4).

**It showed** at seed 97. A laptop corrects a row, and attaches a value that the lab had detached before its first copy. Copied back, that merges into the lab's latest pins as it should, but its row conflicts with a branch of the first.
A stricter check then showed that the sample's detaches do not reach such a branch either, though the pin grew from it. The copy names them as left behind, where 0.7.0 was silent.

**Cause.** A copy must not end a removal that its sender never saw, so the whole sample is sent as new. It then replaces only what the newest shared pins show.

**Fix.** None yet. **Open.** The conflict writes nothing, and `prefer` settles it. The same stricter check showed that a copy lost the withdrawals which a subset of 0.6.0 now brings, and that is fixed.

**Test.** `test_a_sample_that_is_sent_anew_for_one_value_arrives_on_every_earlier_pin` and `test_so_do_its_detaches`, both expected failures, and `test_after_copies_and_subsets_that_format_4_made`.
