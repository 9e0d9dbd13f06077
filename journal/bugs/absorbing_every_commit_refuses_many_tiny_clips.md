# Absorbing every commit refuses many tiny clips

**Found by** a model that tested links, copies, exports and `enrich`.

**Promise.** `link absorb` with no ref stores the audio of every commit.

**It shows** as "the column 'link' must have 1 to 65,536 values", if more clips than that average under 384 bytes. Release 0.7.0 has no such command.

**Cause.** A page of `linked.first_rows` may have nearly twice `MAX_ROWS`, and `links._batches` cuts only by bytes.

**Open.** [The script](scripts/absorbing_every_commit_refuses_many_tiny_clips.py) shows it.
