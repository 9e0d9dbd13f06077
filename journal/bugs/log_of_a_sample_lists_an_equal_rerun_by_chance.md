# `log(id=)` lists the merge of an equal rerun by chance

**Found by** two models that compared loads under faults with quiet repeats.

**It showed** as one more merge in the log of a sample, if an unrelated branch had removed that sample or value.

**Cause.** The log listed each commit that changed where the sample is stored. A merge keeps the later of two equal writes if any branch may have a removal between them.

**Fix.** A merge is left out if the sample shows, and has the row and values that it had before.

**Test.** `test_it_lists_no_merge_of_an_equal_rerun`.
