# `link absorb` forgets audio whose list is put back

Found by a model that tested the fixes of 0.8.0. It is new since 0.7.0.

**Promise.** A pin reads the same for ever, and absorbed audio needs no source.

**How it shows.** A pin's audio is absorbed, and its source deleted. The hidden branch's head or a segment of it goes missing. `link absorb` of other clips succeeds, with no word of that. The object is then put back, and `check` finds none missing, but the pin still raises `SourceChanged`. 0.7.0 refused the absorb, and the pin read once the object was back.

**Cause.** `absorbing._make_room` releases every segment that the index could not read, and `_set_aside` renames the branch. `absorbed.find` looks neither in the hidden branch's past nor in `damaged-audio/...`.

**Fixed for a lost commit:** readers also look in the branch that was set aside. **Open for a lost segment,** whose rows must be released before the branch takes a write. Without that, one lost segment stopped all absorbing for good.

**Test.** `test_a_lost_list_that_is_put_back_serves_again_after_other_clips_were_absorbed`.
