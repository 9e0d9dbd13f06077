# A rerun of a split by a set was refused

**Found by** a model that tested the clients in plain use.

**How it showed.** A job pinned `where=pc.field("speaker").isin(speakers)` under an op id, with a set of texts. Run again, it got `OpIdReused`. Four workers of `enrich` with such a filter formed four runs, and each computed nearly every sample.

**Cause.** Python orders a set of texts anew in each process, and both the request's hash and the run's name took the values in the order given.

**Fix.** Both now take them sorted, without repeats. The store also accepts the hash of the order given, so a pin of an earlier release still replays in its own order; in another order it cannot, since only the hash was kept. A pin with a filter decodes it once more.

**Test.** `tests/behaviour/test_sets_in_filters.py`.
