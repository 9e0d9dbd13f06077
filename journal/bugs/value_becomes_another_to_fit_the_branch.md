# A value became another to fit the branch's column

**Found by** a model that tested the fixes to imports. The cell of CSV was found while fixing that.

**How it showed.** The partition `0x1F` became 31 in a column of integers. In one of floats, 2^60+1 was rounded, and so was 2^53+1 in a cell of CSV.

**Cause.** Arrow's cast of text reads hexadecimal, and rounds.

**Fix.** A partition takes the branch's type only as the same number. An integer that a double would round stops the import, unless `--type` asks.

**Tests.** `test_a_value_does_not_become_another_to_fit_the_branch` in `tests/corpus/test_corpus_partitions.py`.
