# `copy` carried only the net effect of merges and of the lab's work

**Found by** a model that tested the changes to `copy`.

**How it showed.** A change that was changed back, on a merged branch or between two pins of the lab, lost to the other store's own change. A value that was detached while hidden returned with its row. The lab's removal took a laptop's later work.

**Cause.** Only first parents were repeated, and only on the way back. A diff shows no hidden value.

**Fix.** Commits are repeated as a graph, and a diff can list what was detached: see [the design](../copy-builds-on-a-twin.md). Later work is looked for in both directions. A later pin from the lab now costs a diff of each correction or removal since the last, and sends the earlier values of samples that were corrected more than once.

A search against one store then found that a detach before a removal was lost, and that a second twin's removals were made anew. So were the histories of subsets. All are mended.

**Open.** A sample that was added and removed between two pins is not sent to a store that lacks its id, since a removal names its content. If that store imports it later, on a branch from the earlier pin, the merge keeps it. Sending such rows would mend it, but would put withdrawn audio in a store that never had it. A refusal would stop every pin after a reverted import. The command says that a removal stayed behind, and ends with status 1. Its hidden values stay behind too, as seed 1082 of the search shows. The expected failure is `test_a_withdrawn_sample_conflicts_with_its_import_after_the_copy`.

**Two attempts to send the removal alone.** A revision has no text of its id, only the address of a row that has it, so both imported a row with just the id, and removed that.

| the removal names | the merge, and a later import | a restore with `replace=True` that gives no audio |
| --- | --- | --- |
| In one store, the row | `Conflict` | The row has its audio again. |
| The stand-in, which takes no change to the engine | They keep the sample, as before. An import of the bare id is refused. | The row has no audio. |
| The withdrawn row's content, in a patched engine | `Conflict` | The row has no audio. |

So the second mends this bug without the audio, but gives a new wrong answer. It was not kept. It needs that restore to be refused, a request that reads a row's content name, and a `Remove` that takes one.

**Test.** `tests/client/admin/test_copy_keeps_pasts.py`, and `test_a_change_that_was_changed_back_on_a_merged_branch` in `test_copy_as_one_store.py` beside it.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Its rules define this outcome, so it is no longer held to one store's.
