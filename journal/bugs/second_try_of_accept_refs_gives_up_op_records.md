# A second try of `accept-refs` gave up lost op records unasked

**Found by** a model that read the collector, as a lead. If the answer to the first try was lost, the call did not report the mix-up that it had settled, and `check` stopped reporting lost op records.

**Cause.** The request gives those records up if it finds no mix-up, and its own first try had removed that.

**Fix.** The client first asks whether objects are kept, and every try of the request then says so. The prompt names both effects.

**Limit.** If it is the try that gives records up whose answer is lost, the next does not name their op ids. `check` had named their commits.

**Test.** The last in `tests/identity/test_folder_mix_ups.py`.
