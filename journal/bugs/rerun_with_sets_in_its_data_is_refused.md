# A rerun with sets in its data was refused

**Found by** a model that tested the shapes of input. 0.5.0 has it too.

**How it showed.** A second process got `OpIdReused` for `import_rows({"id": a_set})`. With a set in a cell it got that, or a `Conflict`.

**Cause.** Arrow lists a set in the order of its hashes, which differs between processes.

**Fix.** A column that is a set is sorted. The cost: its op id from an earlier release is not replayed, as it was not by that release.

A set in a cell is sorted too. Arrow's own type for the column says where one can lie, so a column with no list is not walked, nor the members of the deepest lists. A set that an earlier release stored in another order now differs from the same set, even one of numbers, whose order used to repeat.

**Tests.** `test_a_set_of_ids_is_the_same_request_in_any_process` and the two after it, in `tests/behaviour/test_callers_data.py`.
