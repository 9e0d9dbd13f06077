# A copy took the wrong samples from an earlier pin

**Found by** random histories in three stores, before [the new `copy`](../copy-carries-content.md) was released. Each showed once in some hundreds, and needed a subset that came back or went on.

A copy drops from each base the samples that a subset left out on every way to the pin. All four got that set wrong.

| how it showed | cause | fix |
| --- | --- | --- |
| A withdrawal did not arrive. | A filter had rejected the sample on the way from that base, but the pin had its removal by another way. | A sample that the pin has withdrawn, or keeps out, is not dropped. |
| That fix withdrew a restored sample again. | The base had seen the pin's removal, and ended it. | Such a sample stays dropped. |
| A restored sample was withdrawn in a third store. | Only shown rows counted as left out. A copy's own subset leaves out removed ids too, so a relay took such an id for removed. | What a subset does not know, and its source does, is left out. |
| A detach did not arrive. | One commit had come twice, and only its latest copy was a base. A subset lay on the way from that one. | Each twin is a base, unless one that reaches the pin whole holds it. |

**A dropped sample lost the pin's own work.** If the pin showed it by a way with no twin on it, it arrived as new: its corrections conflicted, and its detaches were missed with no word (seed 1120, with 50 steps).
A model that tested `copy` found the same for a sample that was dropped because one of its values met a removal in the receiver. The test of Arrives had let that removal explain the whole sample, and now lets it explain one key.

| option | verdict |
| --- | --- |
| Keep the sample if the pin's `history` has all of the base's writes | Built and undone. It detached the keys of a row that was left out and imported again. |
| Keep it if it is unchanged since the two pasts met | Not built. One key that the pin never saw, and the detach of another is missed again. |
| Refuse the copy | Not built. The answer can be known. |
| Decide for each cell | Chosen. A row or value that is as it was where the pasts last met is one that the pin has had. The copy reads it from the receiver's twin, writes it there again, and then replaces or detaches it. |

Only dropped samples that both pins show pay for that. A key that was detached from 200,000 of them took 6.8 s on busy cores.

**Still so.** If the base has the newer row or value and the pin the older, and the receiver never had the older, they are rivals there, and the merge conflicts (seeds 1061 and 2064). So it is for an older pin that is sent second.
A repeated value also has a new name, so a correction of one that was itself a correction in the receiver conflicts. A detach names content, and always arrives.

**The refusal of relayed work had the wrong scope.** Only a first copy noted what it lacked. A store in between with any older pin noted nothing, so a detach or a withdrawal of what the newer pin had added was lost with no word. Now every copy notes it, cell by cell.
And, since 0.6.0, work was refused on its way back to the very store whose pin had the note. Now a pin that both stores have stops nothing. See `test_copy_by_way_of_a_store.py`.
A store's own pins were not noted, so a pin that went by way of a new disk silently brought no removals. [Now they are](../what-a-copy-cannot-know.md).

**Tests.** `test_a_withdrawal_that_came_by_another_way...`, `test_a_restore_that_a_filter_kept...`, `test_a_relayed_subset_does_not_withdraw...` and `test_a_commit_that_came_twice...` in `tests/client/admin/test_copy_finds_twins.py`. Also `test_copy_of_samples_sent_anew.py`.
