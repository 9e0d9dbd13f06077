# A resumed check passed lost audio

**Found by** a model that read the code. No release had it.

**How it showed.** A write can name a part that another uploaded in a later epoch. A check counted that part as an orphan. If it was interrupted between the two epochs, the next one never looked at the part, and passed its loss.

**Cause.** A check goes back through the epochs, and took each for finished once it had left it.

**Fix.** What the commits that are still to be followed need is verified in any epoch. An orphan that one of them names stops counting. For that, an interrupted check hands on the orphans of its oldest epochs, up to about 26,000.

**Test.** `test_a_lost_part_that_is_newer_than_the_commit_that_names_it_is_not_missed`, in `tests/simulation/test_resumed_checks.py`.
