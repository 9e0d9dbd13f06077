# Leads about copies, imports and exports that changed nothing

- **A Lhotse export has uncorrected words in `custom.source_supervisions`.** That is the row's own column `supervisions`, as in every other format.
  An export must read back with the same values, and `--replace` changes only the columns that it is given, so neither may rewrite it. The cut's supervisions have the current text, and `-c` leaves the column out.
  That was wrong for a redaction: see [the leak](bugs/export_holds_what_its_rows_no_longer_have.md).
- **A needless `Conflict` between stores that 0.5.0 had copied between** did not show in eight cases. 0.5.0 made the first copy, and a second with a detach and corrections, in either direction.
  This release made a third, with corrections or removals, in either direction. All merged to equal contents. Subsets and merged jobs were not tried.
