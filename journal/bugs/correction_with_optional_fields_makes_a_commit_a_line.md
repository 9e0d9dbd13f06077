# A correction with optional fields makes nearly a commit a line

**Found by** a model that tested the clients and connectors.

**The promise.** An import makes one commit for about every 25 MiB, and `--in-order` keeps the corpus's order.

**How it shows.** Under `--replace --in-order`, 300 JSON lines with ten optional fields make over 250 commits, and most rows are out of order. One optional field is enough to lose the order.
5,000 unchanged lines with 14 optional fields made 4,289 commits in 209 s, on a busy machine. Release 0.7.0 made one in 3 s.

**The cause.** Now that an omitted field keeps its value, `as_given` parts the rows by the fields that they omit, and `_by_columns` writes each part as a commit of its own.
That is so even for new rows, and where the omitted cell is null already, though a null would change nothing there.

**Fix.** The rows stay together, with a flag for each omitted cell, and the store fills those from the row that it replaces. Filling them in the client was not built: it would clear a value that someone wrote meanwhile.

**Test.** `tests/corpus/test_corpus_omitted_fields.py::test_lines_with_optional_fields_make_one_commit_in_their_order`. [The script](scripts/correction_with_optional_fields_makes_a_commit_a_line.py) first showed it.
