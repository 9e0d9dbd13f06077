# A NeMo-shaped correction cut a whole recording, and kept its place in it

**Found by** a model that tested corrections. 0.5.0 has it too.

**How it showed.** A JSON dump of rows from `--whole-recordings` was imported without that option. The payloads were cut and kept their `payload_start`, so an export applied the offset twice.

**Cause.** Tables leave a line with a `payload_start` uncut. NeMo's reader did not.

**Fix.** It does now. It costs nothing.

**Tests.** `test_a_nemo_line_with_a_place_is_not_cut` and `test_a_dump_changes_only_what_was_edited` in `tests/corpus/test_corpus_dumps.py`.
