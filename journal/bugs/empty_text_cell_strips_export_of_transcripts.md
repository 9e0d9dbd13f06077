# An empty `text` cell stripped an export of its transcripts

**Found by** a model that tested the clients in plain use. 0.5.0 has it too.

**How it showed.** A trunk had `sentence` from one corpus and `text` from another. After a correction through a CSV file, whose empty cells are empty texts, half of a NeMo manifest had `"text": ""`, with status 0. In another case, rows with no `src_text` were given their translation, `tgt_text`.

**Cause.** Each row took the first usual column that was not null, and only unusual columns were ever doubted.

**Fix.** The export stops, and names both columns, if a row's choice is blank while another transcript's column has words. So it does if `tgt_text` would stand in for a column that it differs from in other rows. That costs a scan of the text columns, where there are several.
Taking the first column with words would be a guess, since a transcript may be emptied on purpose. Refusing whenever two columns differ somewhere would stop an ordinary trunk, where `normalized_text` is beside `text` in one corpus and alone in another.

**Test.** `test_a_transcript_that_is_unclear_for_some_rows_stops_a_manifest` in `tests/corpus/test_export_is_right.py`.
