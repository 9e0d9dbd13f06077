# A slow removal held up every write in the store

**Found by** a model that killed a slow removal in a folder.

**It showed** as an import on an unrelated branch that waited for two of the removal's tries, or for 3 s once it had died.

**Cause.** A removal that three writes have overtaken posts a notice, and every write waited for that. But only a write that has met some removal in the index can overtake one.

**Fix.** Only those wait. They find out after they have stored their rows, and so take a later time once more. They still wait 3 s for a holder that has died.

**Test.** `test_a_slow_removal_holds_up_no_write_that_meets_no_removal`, in `tests/simulation/test_dates_of_landings.py`.
