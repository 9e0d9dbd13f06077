# A slow removal held up every write in the store

**Found by** a model that killed a slow removal in a folder.

**It showed** as an import on an unrelated branch that waited for two of the removal's tries, or for 3 s once it had died.

**Cause.** A removal that three writes have overtaken posts a notice, and every write waited for that. But only a write that has met some removal in the index can overtake one.

**Fix.** Only those wait. They find out after they have stored their rows, and so take a later time once more. They still wait 3 s for a holder that has died.

**Still wrong in 0.8.0.** A write waited if it had met any removal that its branch lacked, even one of another row that had landed long before. It also overtook every removal that was under way, which is what made those post notices. The first plan was to name rows in the notice. But a removal that has its answer cannot land after the write, so it needs no ordering. A write now reads the op records of the removals that it met, and counts only those with none. In the simulator, with the removal's calls at 1 s, its longest wait fell from over 4 s to under 0.5. A write that races one removal still waits for the notice of another.

**Test.** `test_a_slow_removal_holds_up_no_write_that_meets_no_removal` and `test_nor_one_that_meets_the_removal_of_another_row`, in `tests/simulation/test_dates_of_landings.py`.
