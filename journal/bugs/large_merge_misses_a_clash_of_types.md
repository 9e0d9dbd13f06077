# A large merge missed a clash of types

**Found by** running the tests of types with every commit's tail forced into its tree. No release had it.

**How it showed.** A merge of 512 segments or more brought numbers into a row column of text. It landed, and a scan of the branch then raised `IndexError`.

**Cause.** A type gives way on the side that brings only nulls. A large merge drafts whole leaves, and `Version`'s walks over leaves left those out, as a comment said. So the source seemed to bring nothing.
Small tests hid it: their one leaf is always in some tail.

**Fix.** Every walk heeds drafted leaves.

**Test.** `test_a_large_merge_is_refused_for_a_clash_in_leaves_that_no_tail_touches`, in `tests/behaviour/test_types_follow_contents.py`.
