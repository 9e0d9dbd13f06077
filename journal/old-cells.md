# One package for the cells of earlier formats

**Problem.** The code that makes up for what formats 1 to 5 did not store lay in five files among today's rules, and
each caller combined the pieces itself. Nothing showed whether a new store ran any of it. One part did: every read of a
revised row searched its cell for a withdrawal that a revert of 0.7.0 had ended, and asked the reverts' commits if it looked like one.

**Chosen.** `engine/cells/old/` holds it all, and an import contract lets other code use only its `__init__.py`. Each
function there first asks whether the version or cell is old. `tests/format/test_old_cells_stay_apart.py` shows that
neither a new store nor a new trunk of an old one goes further, and that an old trunk reaches all five decoders.

Only one question is new: the search for ended withdrawals is now skipped unless the version has a segment of format 5
or earlier. To see that this changes no answer, the skipped search was still run during the plain tests of the laws,
behaviour, formats and copying. Of 14,761 skipped searches, 1,872 met a cell that looked old, and none would have changed one.
The time that it saves was not measured.

| option | why not |
| --- | --- |
| Decode each cell once, so that no caller knows | [Twins and types depend on both sides](unreleased/one-door-for-old-cells.md). |
| Put the three repairs of merges there too | They use `drafting`, which uses the decoders, so the packages would form a cycle. They are one file, `engine/notes/old_formats.py`. A new store calls each, and it returns when it finds no old note, subset or segment. |
| Rewrite old cells at the upgrade | A commit's id depends on the bytes that it holds. |
