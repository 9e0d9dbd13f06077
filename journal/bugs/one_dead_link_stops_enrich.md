# One dead link stops `enrich`

**Found by** a model that tested links, copies, exports and `enrich`.

**Promise.** `enrich` gives up only the bad samples.

**It shows** when one of 50 linked files is deleted. Every run ends with `SourceChanged`, and none of the other 49 gets its key. Release 0.7.0 does the same.

**Cause.** The error comes from reading the batch, in `_Worker._read_gaps`, where nothing isolates a sample.

**Open.** [The script](scripts/one_dead_link_stops_enrich.py) shows it.
