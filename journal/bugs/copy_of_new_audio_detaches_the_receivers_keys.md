# A copy of new audio detached the receiver's keys

**Found by** a model that tested `copy`.

**It showed** as a row that kept its audio by `prefer`, and lost a key that nobody had detached. The copy of a reverted change of audio then conflicted too.

**Cause.** A key that the pin lacked was detached everywhere before any row was written, though the sender had only hidden it.

**Fix.** Keys are freed once the rows are the pin's, and only from rows that still show them. Only a type that is still in the schema after that is freed with its hidden values.

**Test.** The first two, and `test_with_no_work_in_the_receiver_each_copy_merges_and_gives_the_pin`, in `tests/client/admin/test_copy_infers_nothing.py`.
