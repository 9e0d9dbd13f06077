# An older pin that was sent second never gets its removals (open)

**Found by** a model that tested the changes to `copy`, with two subsets. Whole pins have it too.

**It shows** on a branch from the older pin. No later pin brings the removals and detaches that lie between the two.

**Cause.** Later pins build on the newer one, which went whole and without a past.

**Tried, and undone.** The commits since the older pin were repeated on its copy, and merged into the next pin. But the newer pin's copy stands for that work already, so it was there twice.
Work on the newer pin [conflicted](older_pin_sent_late_makes_the_next_conflict.md) or [was lost](older_pin_sent_late_drops_the_laptops_correction.md), even if nobody used the older one.

A refusal was [undone](refusals_of_copies_stopped_ordinary_work.md) too. The command now ends with status 1 for such a pin, and for a fork that goes whole.

**Test.** The expected failure `test_a_later_pin_corrects_an_older_one_that_was_sent_second` in `tests/client/admin/test_copy_finds_twins.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
