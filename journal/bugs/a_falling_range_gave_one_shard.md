# A falling range gave one shard

**Found by** a model that tested imports.

**How it showed.** `s-{2..0}.tar` imported only `s-2.tar`.

**Cause.** The range was cut to its first number.

**Fix.** It counts down, as in a shell.

**Test.** `test_a_range_may_fall`, in `tests/corpus/test_corpus_unreported.py`.
