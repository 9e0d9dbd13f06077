# A killed `gc` brought erased entries of the log back

**Found by** a model that tested the collector. With no room for objects, `gc` was killed while it returned a large block to the refs. After the next `gc`, every backup said that the store had lost objects. Nothing that was held was lost, and no release had it.

**Cause.** The pieces that had been written hid the block's object from readers. So the next collection did not count their erased entries as dead, and deleted their objects. It then made new pieces from the object, or moved the block out by deleting the pieces, and either way those entries were alive again.

**Fix.** Whatever rewrites a block's object, or deletes the parts that overlap it, first erases in it what those parts have erased. A move stores the block again only if that changes it: the same bytes in the same epoch would have the name that it retires.

**Cost.** One more scan of the refs for each block that is edited.

**Test.** `test_what_the_pieces_of_a_stopped_return_erased_stays_erased`, in `tests/simulation/test_gc_without_room.py`.
