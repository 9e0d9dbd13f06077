# A reader of a collected commit got wrong values

**Found by** a model that tested collections.

**How it showed.** A snapshot was held while its branch was force-deleted and collected. Its scan gave old transcripts and nulls, with no error.

**Cause.** A read asked whether its commit was gone only if the pack was absent, and the pack was cached. An index that read the log afterwards lacked the erased segments.

**Fix.** Every request that viewed a commit asks whether it is gone after it has its answer or its failure. Gone precedes erasure and is final, so that has no race, as asking first would.

**Test.** `tests/behaviour/test_collected_readers.py`.

**Cost.** One read of the refs for each request, so such a read needs a quorum. A process skips it for a commit that it has reached by a pin's name.
