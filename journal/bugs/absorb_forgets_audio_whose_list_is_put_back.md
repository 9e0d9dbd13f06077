# `link absorb` forgets audio whose list is put back

Found by a model that tested the fixes of 0.8.0. It is new since 0.7.0.

**Promise.** A pin reads the same for ever, and absorbed audio needs no source.

**How it shows.** A pin's audio is absorbed, and its source deleted. The hidden branch's head or a segment of it goes missing. `link absorb` of other clips succeeds, with no word of that. The object is then put back, and `check` finds none missing, but the pin still raises `SourceChanged`. 0.7.0 refused the absorb, and the pin read once the object was back.

**Cause.** `absorbing._make_room` releases every segment that the index could not read, and `_set_aside` renames the branch. `absorbed.find` looks neither in the hidden branch's past nor in `damaged-audio/...`.

**Fix.** Readers also look in the branch that was set aside, and among the rows that the hidden branch has released. Its history keeps those from the collector, and each was checked against its link's hash. `link absorb` stores such clips again with no source, and until then `check` and backups count them as linked.

Keeping the rows of a lost segment live was the other way. But then one lost segment stops all absorbing, and every backup, for good.

**Test.** `test_a_lost_list_that_is_put_back_serves_again_after_other_clips_were_absorbed`.
