# A copy can be refused by its own merge after a subset came back (open)

**Found by** seed 50 of the search in `tests/client/admin/two_stores.py`, with `sends=0.25`.

**It shows** when both stores have removed a sample, the laptop has detached its key, and the lab has merged a subset from the laptop that leaves it out. The lab's next pin is a `Conflict` about a branch under `copy/`, which the manual does not list. Nothing is written.

**Cause.** The copy merges into a branch that comes from a subset, which refuses a value that was removed before it. That merge joins the repeated commits with the net difference. It is retried past the subset only if the source has seen that value give way, and here the laptop detached it. No fix was tried.

**Test.** The expected failure `test_a_pin_is_copied_after_a_subset_with_detaches_came_back` in `tests/client/admin/test_copy_keeps_pasts.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
