# A copy confirms a pin whose absorbed audio is lost

**Found by** a model that tested links, copies, exports and `enrich`.

**Promise.** `copy` writes the audio itself, or fails.

**It shows** when the receiver has lost an object of absorbed audio. The copy says "The digests match" and stores nothing, and the new pin raises `SourceChanged` once the source goes. In release 0.7.0 the copy fails.

**Cause.** `copying._absorb` lists only links with no row in the hidden branch, and never sends `Secure`. The digest now falls back on the source, which hides the loss.

**Fix.** A copy offers the audio of all its linked rows, absorbed or not, and the store verifies what it has. **Cost:** the sender reads those clips once more.

**Test.** `test_a_copy_stores_again_what_the_receiver_has_lost` in `tests/corpus/test_links_keep_bytes.py`. [The script](scripts/copy_confirms_a_pin_whose_absorbed_audio_is_lost.py) first showed it.
