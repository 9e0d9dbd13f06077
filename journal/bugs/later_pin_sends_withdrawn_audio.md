# A later pin from the lab sent withdrawn audio

**Found by** a model that tested the changes to `copy`.

**It showed** when the lab imported and removed a sample between two pins. The partner's files held its audio, if the lab had once got an unrelated pin from there, or its own pin back, or if both had a corpus from a third store.

**Cause.** Work counted as returning, and was repeated in full, if the oldest twin was a copy. That twin did not have to be an ancestor of the pin, or to come from the target.

**Fix.** It must be both. A twin that has gone both ways unchanged counts only in the store where a copy wrote it. Counting it in neither gave the laptop new refusals. So a lab that passes a vendor's pin on, and gets it back unchanged, still counts it. Other copies send the net difference.

**Cost.** If the oldest twin comes from the target and is not the nearest, the log since it is read.

**Open.** With two subsets at first, seed 131 of the search has gained a refusal by this rule, which writes nothing. It is the expected failure of `test_work_still_returns_after_its_first_pin_went_back_unchanged` in `test_copy_keeps_pasts.py`.

**It showed again** in five ways, which the model that fixed it and one that tested that fix found:

- The lab had merged a pin that the partner made, so its work counted as going back.
- Audio was replaced before its sample was first sent, or between two subsets.
- Audio lost a merge with `prefer`, or was suppressed by one.
- A redaction from before the first pin was reverted, and that revert was reverted.
- A column changed its type, so that whole histories were repeated.

**Their cause.** To repeat a row's removal or replacement, a copy first writes that row, with its audio.
Keeping back the whole past of such samples was [undone](refusals_of_copies_stopped_ordinary_work.md).

So was [sending only the payload's name](../copy-sends-names-of-payloads.md), which lost imports. The last two are [refused](undone_revert_sends_audio_from_before_the_first_pin.md) now, and the first three are [open](../copy-refuses-old-payloads.md).

Work that goes back cannot be told from a release to the partner who made the first pin.
That is the expected failure `test_a_store_that_merged_a_partners_pin_sends_it_no_withdrawn_sample`.

**Tests.** `test_only_work_that_returns_takes_its_withdrawn_samples_along` in `tests/client/admin/test_copy_finds_twins.py`, and the expected failures in `test_copy_sends_no_withdrawn_audio.py` beside it.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
