# `copy` refused a pin whose history it repeated inexactly

**Found by** `tests/model/test_subsets_against_model.py`, before any release had it.

**How it showed.** A later pin was refused with "the pin's corrections and removals cannot be made on the earlier copy", by a store that had done no work of its own.

**Cause.** A job that was forked before the twin is repeated on the twin. If the pin had only a subset of that twin, the job brought the rest.
Also, a repeated merge or revert can settle a cell otherwise than the source did, and nothing put that right.

**Fix.** The twin that stands in for a job's base leaves out the rows on which the pin never saw its work. Cells that still differ get the pin's content,
if the source removed or replaced something in their place. That costs a whole copy, as the refusal did.
Such a job may also remove a row that the target never had. That no longer stops the copy.

**Later** it was still refused if a row column had changed its type, or a repeated merge lacked a key's row. The first guess was that only old jobs did that. But a twin has each column on all its rows,
so its type outlives the rows that gave it. Leaving out the column's declaration did not help.
Where the repeat on the twin fails, the samples that need it now have their whole histories repeated on an empty branch, with no null columns. That is merged with a whole copy, and with the twin less what was taken away.
A first version of that last merge always preferred the pin, which would have restored what the target had removed. A repeated merge that ends in a clash of types now tries the other `prefer`.

**Cost.** Such a copy reads the whole log, with a diff of each write that removed or replaced something, and sends the whole pin. It used to be refused.
With every repeat on a twin made to fail, 60 random histories gave no wrong answer, and 16 ended in a conflict that one store settles.

**Tests.** `tests/model/test_subsets_against_model.py`, seeds 1 and 2 with large masks, and the last three of `test_undoing_against_model.py`.
`test_pasts_are_carried_though_a_column_took_another_type` and `test_a_failed_replay_lets_no_removed_row_back_in` in `tests/client/admin/test_copy_as_one_store.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
