# A withdrawn M4A clip that 0.7.0 stored whole returns

**Found by** a model that tested the clients and connectors.

**The promise.** A rerun from another folder keeps the branch's id for a clip, or stops. Removed clips are recognised too.

**How it shows.** 0.7.0 imports a NeMo manifest whose `duration` is over 0.1 s less than its M4A files, and stores them whole. The padding of raw AAC can be enough for that. One clip is withdrawn.
This release then imports the same files under longer paths. It ends with status 0 and no note: the withdrawn clip is back under a new id, and the other is there twice.

**The cause.** Such a `Head` is now cut, so its digest differs from the stored one. `KnownClips._digests` tries an earlier release's payload only for a `Segment`, and never the whole file.

**Fix.** A clip that is now cut to its `duration`, or reported as damaged, is also known by its whole file.

**Test.** `tests/corpus/test_corpus_inside_a_clip.py`. [The script](scripts/withdrawn_m4a_that_070_stored_whole_returns.py) first showed it.
