# A removal by 0.4.0 kept out equal bits of another type

**Found by** a model that tested stores of 0.4.0 after an upgrade.

**How it showed.** 0.4.0 had detached the integer 0. A merge then suppressed the float 0.0.

**Cause.** Format 2 names what it removed by the start of a hash that has no type.

**Fix.** The removal links to the revision that it removed, whose value is stored with its type. If just one put has those bits, the removal takes its type.
That happens only on top of all revisions of formats 2 and 3. Those of format 3 are rebuilt by replaying the rules, and would get other names. What the removal has already kept out stays out, since that value is not stored.

**For rows.** A row's revision has no link, and its past has the same untyped name, which supersedes the other row too. The anchor will not do, since it is only the last row with that payload.
But the parent of the commit that stored the revision holds the very row. `old/row_types.py` gives its type to the removal and the past, on each side, so no union brings the untyped name back.
A row that an earlier release wrongly kept out is not brought by merging its branch again, since the target has seen it. It comes with any later revision, or with an import.

**Cost.** In a history that goes back to format 2, a ruling on revised rows asks the index once more. Rows are read only where an id has had clashing types.

**Tests.** `test_a_detach_keeps_out_only_its_own_type` and `test_a_removal_of_a_row_keeps_out_only_its_own_types` in `tests/format/test_stored_reverts.py`, and those that use `v2-untyped` in `tests/format/test_stored_forgetfully.py`.
