# Two kinds of export did not read back

**Found by** a model that tested the exports.

**How it showed.** A row with a payload of no bytes was reported and left out. An export with both a column `p.k` and a key `p/k` stopped the import.

**Cause.** The check for damaged clips also judged exports, and both names became `p.k`.

**Fix.** An export's empty payload is marked as meant. A key whose name is taken comes back as `source_p.k`, with a note.

**Tests.** `test_an_empty_payload_comes_back` and `test_a_key_comes_back_beside_a_column_of_its_name` in `tests/corpus/test_export_keeps_meaning.py`.
