# A copy did not carry the detach of a hidden value

**Found by** a model that read the manual (W7).

**It showed** when the sender detached a value, and removed its row or changed its audio. The receiver restored the row after the next copy, and the value returned.

**Cause.** A copy looked only where the two pins' diff pointed, and a diff has no hidden values.

**Fix.** Before it writes any row, a copy lists all the values of the rows that change or have a past, for every payload. It detaches those that the sender keeps out. That tells the receiver nothing of what it lacks. **Cost:** each later copy reads the keys of all rows that were ever removed or corrected.

**Test.** `test_a_detached_value_does_not_return_with_its_row` in `tests/client/admin/test_copy_infers_nothing.py`. It replaces one that expected the value to return.
