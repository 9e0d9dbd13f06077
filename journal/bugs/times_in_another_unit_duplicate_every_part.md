# Times in another unit duplicated parts, and brought withdrawn ones back

**Found by** a model that tested imports.

**How it showed.** A rerun with `start_ms`, or with other `--time-columns`, added `rec.wav@1000.0+1500.0` beside, or in the place of, `rec.wav@1.0+1.5`.

**Cause.** Starts were compared as they were spelt.

**Fix.** The times in the branch's ids are tried as seconds, ms and samples. A part is the same if both agree within 1 ms in one unit, or if its first sample and its payload do. Ids in seconds for all were rejected, since they would differ from those that branches have.

**Test.** `test_another_unit_adds_nothing_but_new_parts`, in `tests/corpus/test_corpus_respelt_parts.py`.
