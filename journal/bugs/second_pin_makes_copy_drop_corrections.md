# A second pin made `copy` drop corrections

**Found by** a model that tested the command line.

**How it showed.** A reviewer pinned the copied commit again before starting. The work was copied back and merged with status 0, and a removal and a change to an older value were ignored.

**Cause.** The pins' notes were kept by commit, so a later pin without a note hid the one that named the twin. The whole pin was then sent, with no history, and nothing said so. The same silent fallback followed a merge that rearranged rows.

**Fix.** Every pin's note counts. A whole copy no longer stands in for work that corrects or removes: see [the design](../copy-builds-on-a-twin.md), which gives the costs.

**Test.** `test_other_pins_of_the_twin_change_nothing` and `test_rows_in_another_order_lose_no_correction` in `tests/client/admin/test_copy_as_one_store.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
