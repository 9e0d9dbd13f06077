# A helper that was killed kept the errand's turn

**Found by** a model that tested errands. No release has them.

**How it showed.** The next quick writer waited 10 to 15 s, against 1.

**Cause.** It waited for the turn's key to go, which only a collection brought about.

**Fix.** It takes a turn that has not been renewed for 3 s. **Cost:** two helpers may work at once, if one is very slow.

**Test.** `test_the_turn_of_a_helper_that_was_killed_passes_on`, in `tests/simulation/test_slow_processes_of_a_folder.py`.
