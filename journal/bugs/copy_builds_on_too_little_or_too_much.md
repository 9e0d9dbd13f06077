# A copy took the wrong samples from an earlier pin

**Found by** random histories in three stores, before [the new `copy`](../copy-carries-content.md) was released. Each showed once in some hundreds, and needed a subset that came back or went on.

A copy drops from each base the samples that a subset left out on every way to the pin. All four got that set wrong.

| how it showed | cause | fix |
| --- | --- | --- |
| A withdrawal did not arrive. | A filter had rejected the sample on the way from that base, but the pin had its removal by another way. | A sample that the pin has withdrawn, or keeps out, is not dropped. |
| That fix withdrew a restored sample again. | The base had seen the pin's removal, and ended it. | Such a sample stays dropped. |
| A restored sample was withdrawn in a third store. | Only shown rows counted as left out. A copy's own subset leaves out removed ids too, so a relay took such an id for removed. | What a subset does not know, and its source does, is left out. |
| A detach did not arrive. | One commit had come twice, and only its latest copy was a base. A subset lay on the way from that one. | Each twin is a base, unless one that reaches the pin whole holds it. |

**Still so.** A sample that is dropped from a base, and that the pin shows by a way which the receiver has no twin on, arrives as a new one. Its merge can conflict where the sender's would not, and brings none of its detaches. That is as for any pin which did not grow from that one. Two histories in some 500 showed the conflict: seeds 1061 and 1120, with 50 steps.
Keeping a sample where the pin's `history` has all of the base's writes was tried. It mended only 1120, and detached the keys of a row that was left out and imported again, so it was undone.

**Tests.** `test_a_withdrawal_that_came_by_another_way...`, `test_a_restore_that_a_filter_kept...`, `test_a_relayed_subset_does_not_withdraw...` and `test_a_commit_that_came_twice...` in `tests/client/admin/test_copy_finds_twins.py`.
