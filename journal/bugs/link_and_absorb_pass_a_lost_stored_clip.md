# Linking and absorbing pass a stored clip that is lost

**Found by** a model that tested links, copies, exports and `enrich`.

**Promise.** A confirmed import can be read, and after `link absorb` the source may go.

**It shows** when a clip was stored, its object is lost, and its intact file is imported with `--link`. That says "1 unchanged; clips: 1 linked", and `link absorb` says "Absorbed 0 clips", both with status 0. The clip cannot be read, even while the file is there. Release 0.7.0 does the same.

**Cause.** By reading: the stored row is kept, and `healing.vouch_for_rows` is asked only about payloads that a write stores.

**Fix.** An import by link verifies the stored rows that it meets, and is refused if one is lost. **Cost:** one more probe, and reading those clips.

**Test.** `test_a_link_does_not_confirm_a_stored_clip_that_is_lost` in `tests/corpus/test_links_keep_bytes.py`. [The script](scripts/link_and_absorb_pass_a_lost_stored_clip.py) first showed it.
