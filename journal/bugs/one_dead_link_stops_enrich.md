# One dead link stops `enrich`

**Found by** a model that tested links, copies, exports and `enrich`.

**Promise.** `enrich` gives up only the bad samples.

**It shows** when one of 50 linked files is deleted. Every run ends with `SourceChanged`, and none of the other 49 gets its key. Release 0.7.0 does the same.

**Cause.** The error comes from reading the batch, in `_Worker._read_gaps`, where nothing isolates a sample.

**Fix.** Samples with dead links fail, the others are computed, and `SourceChanged` is raised at the end. A worker that reaches no source in 48 batches stops.

**Test.** `test_a_dead_link_keeps_no_other_sample_from_its_key` in `tests/corpus/test_links_keep_bytes.py`. [The script](scripts/one_dead_link_stops_enrich.py) first showed it.
