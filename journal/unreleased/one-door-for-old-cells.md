# One door for the cells of earlier formats

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Problem.** The readers of what formats 1 to 4 left out lay among today's rules, and nine modules called them directly. A review asked for one decoder that yields today's cells.

**Chosen.** `engine/cells/old/` holds the dating, the rows' types, the twin replacements and the unmarked withdrawals. An import contract lets other code use only its `__init__.py`.
Code was only moved. Dating and then marking was written twice, and is now `old.rows`.

**Why no more.** We judged the rest by reading, and built none of it.

| option | why not |
| --- | --- |
| Decode inside the readers of revisions, so that no caller knows | Twins are found by comparing both sides' histories. A row's types are read only where they clash with the other side's. Neither is a function of one stored cell. Times and marks also depend on what the reading commit has seen. |
| One function for rows | Three callers take dates without marks. Marking there too would add look-ups, and we did not prove that it changes no answer. |
| Move `notes/old_formats.py` and `old_undos.py` in | They decode no cell: one adds detaches to a draft, and the other refuses a merge. They use `drafting`, which uses the decoder, so one package would be a cycle. |
| Rewrite old cells at the upgrade | A commit's id depends on the bytes that it holds, and pins may not change. |
