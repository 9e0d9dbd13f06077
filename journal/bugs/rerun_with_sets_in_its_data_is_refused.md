# A rerun with sets in its data is refused (open for cells)

**Found by** a model that tested the shapes of input. 0.5.0 has it too.

**How it showed.** A second process got `OpIdReused` for `import_rows({"id": a_set})`. With a set in a cell it got that, or a `Conflict`.

**Cause.** Arrow lists a set in the order of its hashes, which differs between processes.

**Fix.** A column that is a set is sorted. The cost: its op id from an earlier release is not replayed, as it was not by that release.

**Open** for a set in a cell, with no fix tried. Finding one takes a walk of every Python value of a write.

**Tests.** `test_a_set_of_ids_is_the_same_request_in_any_process` and the expected failure after it, in `tests/behaviour/test_callers_data.py`.
