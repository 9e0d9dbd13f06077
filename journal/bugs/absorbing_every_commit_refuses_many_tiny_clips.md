# Absorbing every commit refuses many tiny clips

**Found by** a model that tested links, copies, exports and `enrich`.

**Promise.** `link absorb` with no ref stores the audio of every commit.

**It shows** as "the column 'link' must have 1 to 65,536 values", if more clips than that average under 384 bytes. Release 0.7.0 has no such command.

**Cause.** A page of `linked.first_rows` may have nearly twice `MAX_ROWS`, and `links._batches` cuts only by bytes.

**Fix.** A tiny clip weighs enough to keep a batch within a request.

**Test.** `test_tiny_clips_are_absorbed_in_batches_that_fit_a_request` in `tests/corpus/test_links_keep_bytes.py`. [The script](scripts/absorbing_every_commit_refuses_many_tiny_clips.py) first showed it.
