# A later pin from the lab sent withdrawn audio

**Found by** a model that tested the changes to `copy`.

**It showed** when the lab imported and removed a sample between two pins. The partner's files held its audio, if the lab had once got an unrelated pin from there, or its own pin back, or if both had a corpus from a third store.

**Cause.** Work counted as returning, and was repeated in full, if the oldest twin was a copy. That twin did not have to be an ancestor of the pin, or to come from the target.

**Fix.** It must be both. A twin that has gone both ways unchanged counts only in the store where a copy wrote it. Counting it in neither gave the laptop new refusals. So a lab that passes a vendor's pin on, and gets it back unchanged, still counts it. Other copies send the net difference.

**Cost.** If the oldest twin comes from the target and is not the nearest, the log since it is read.

**Open.** With two subsets at first, seed 131 of the search has gained a refusal by this rule, which writes nothing. It is the expected failure of `test_work_still_returns_after_its_first_pin_went_back_unchanged` in `test_copy_keeps_pasts.py`.

**It showed again** if the lab had merged a pin that the partner made. That cannot be told from work that goes back.
The model that fixed this found three more ways: audio that was replaced before its sample was first sent, a row that a merge had suppressed, and audio from before the first pin once a column changed its type.

**Second fix.** `replay.withheld` names the samples that the receiver never had and that lost a row. Their pasts go in neither direction, and returning work that has one goes as a net difference.
A history from the root that would send an earlier payload is refused. Sending all work as a net difference was tried: it gave seed 126 a needless conflict.

**Its cost.** [The removal of such a sample stays behind](copy_carries_only_the_net_effect.md) on the way back too.

**Tests.** `test_no_earlier_exchange_makes_withdrawn_samples_travel`, `test_no_audio_travels_of_a_sample_that_the_receiver_never_had` and the next, in `tests/client/admin/test_copy_finds_twins.py`.
