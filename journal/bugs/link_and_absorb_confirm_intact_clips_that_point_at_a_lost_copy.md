# `absorb` succeeded and stored nothing

**Found by** a model that tested linked audio.

**It showed** as "Absorbed 0 clips" with status 0, when an object of earlier absorbed audio was lost. The pin could not be read even beside its source, and deleting the source lost the audio.

**Cause.** A link counted as absorbed if the hidden branch had its row.

**Fix.** `link absorb` has the store secure the row and the parts of each link, as an import does. A lost row is dropped and stored again in one commit. A reader of a lost copy goes to the source. **Cost:** running `absorb` again reads all that it had stored. If the hidden branch loses the object of its head commit, readers use the sources, and `absorb` starts that branch again. The old one gets an ordinary name, since dropping it would let `gc` free audio whose sources may be gone (`test_and_is_absorbed_again`).

**Test.** `test_whichever_object_is_lost_the_source_serves_and_is_absorbed_again` in `tests/corpus/test_links_keep_bytes.py`.
