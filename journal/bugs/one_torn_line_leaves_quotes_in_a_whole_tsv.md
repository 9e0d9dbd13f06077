# One torn line leaves quotes in a whole TSV

**Found by** a model that tested the clients.

**Promise.** A quote that never closes is reported, the other rows go in as they are, and unclear quoting stops the import.

**How it shows.** A TSV by pandas or Python's `csv` has transcripts with quotes, and is cut short inside its last quoted cell. `import` ends with status 0 and no note. Every quoted transcript is stored with its writer's quotes, as `"he said ""no"""`, and the torn row goes in too.
One appended line with a bare quote, such as `a 5" disk`, does the same. So does a short line beside a cell with a line break, though that is reported.

**Cause.** `text.has_csv_quoting` answers False at the first cell that is not well quoted, however many cells before it had doubled quotes. That should be a doubt, which stops the import.

**Fix.** It stops where a writer's cells are at least a quarter as many as the misplaced quotes, or where quoting mends as many rows as stay uneven.

**Test.** `test_one_torn_line_does_not_turn_a_writers_quotes_into_text`, in `tests/corpus/test_corpus_unreported.py`.
