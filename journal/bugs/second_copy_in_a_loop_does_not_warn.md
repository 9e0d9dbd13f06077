# A loop that copied one pin to several stores warned once

**Found by** a model that tested the [warning of `Store.copy`](python_copy_is_silent_about_what_it_left_behind.md). No release has that warning.

**Cause.** The text named only the pin, and Python's default filter drops a repeat of the same text from the same line.

**Fix.** It names the receiving store too.

**Test.** `test_a_loop_is_warned_of_each_store_by_name` in `tests/client/admin/test_copy_leaves_behind.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
