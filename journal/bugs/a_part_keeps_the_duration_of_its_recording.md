# A file that became a part kept the duration of the whole

**Found by** a model that tested the product, as a lead.

**How it showed.** A file was imported with no duration, and later given times with `--replace --whole-recordings`. Its `import/duration` stayed, and batches by duration go by that key first.

**Cause.** The payload is the same, so the row keeps its keys. Parts are never measured.

**Fix.** Before it corrects rows that gain a `payload_start`, the import detaches that key from them. In that order, a rerun after a crash finishes the work.

**Cost.** One more commit for such a batch. To undo the correction, revert that too.

**Test.** `test_a_file_that_becomes_a_part_loses_the_length_of_the_whole` in `tests/corpus/test_corpus_durations.py`.
