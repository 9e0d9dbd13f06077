# A server with no ETag was not checked

**Found by** a model that mended imports from buckets.

**How it showed.** A shard that was replaced there during an import swapped its samples' audio.

**Cause.** An empty ETag said nothing.

**Fix.** Without one, `Last-Modified` and the size are compared. A change that shows in neither is still unseen.

**Test.** `tests/corpus/test_corpus_faulty_sources.py`.
