# A first copy absorbed none of the receiver's links

**Found by** a model that tested linked audio.

**It showed** as `SourceChanged` from the receiver's own pin, though the guide says that a copy absorbs its links.

**Cause.** Only the rows of the copy itself were looked at.

**Fix.** The receiver is asked for the links of the pin's ids on any branch. **Cost:** a copy to a store that has places reads all the pin's ids.

**Test.** `test_a_first_copy_absorbs_the_receivers_links` in `tests/corpus/test_links_keep_bytes.py`.
