# A copy makes a commit for each edited cut

**Found by** a model that tested the last fixes of 0.8.0.

**It showed** after one write that anonymised the speakers in `supervisions`, and the words of every other cut. A copy of 600 rows made 602 commits in 17 s, where 0.7.0 made three in 0.3 s. One of 10,000 rows with mixed edits had not ended after about three minutes, against 0.4 s. The machine was busy.

**Cause.** `with_messages` starts a new write wherever the next row has another verdict.

**Fix.** A message gives one verdict for each column, and a hash of 48 bits for each row that has another. A write is parted only after 128 of those.

**Test.** `test_a_copy_says_that_of_many_rows_in_each_write`.
