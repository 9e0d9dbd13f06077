# Garbage that the tally had forgotten

**Found by** a model that compared the tally with the mark that it replaced. No release had it.

| how it showed | cause | fix |
| --- | --- | --- |
| Audio whose append had been repeated outlived its last branch, for ever. | The spare entry stopped being loose while its twin was held. Later it was taken for held, since it was not loose. | A twin is judged by its count. |
| What a late put or an old disk brought back stayed until a `check`. | Only untidy epochs were listed, and nothing had noted these. | Each collection patrols some old epochs. |

The patrol takes 1,000 entries of the log, or an eighth of the new ones. So a small store is searched whole, and a large one in time. A fixed number of epochs would cost too much where they are large.
A fault run with old disks still ended with two orphans. So a collection lists every epoch if the map or any voter's life has changed since the last. That one grows with the store's age again.

**Tests.** `test_a_part_that_was_appended_twice_goes_with_its_last_row` and `test_garbage_that_comes_back_goes_again_with_no_check`, in `tests/simulation/test_tally.py`.
