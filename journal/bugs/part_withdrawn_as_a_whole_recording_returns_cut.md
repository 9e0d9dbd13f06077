# A part that was withdrawn as a whole recording returns cut

**Found by** a model that tested the clients and connectors.

**How it showed.** A part was imported with `--whole-recordings` and withdrawn. Imported without that option, under a longer path, it came back.

**Cause.** A withdrawn part under another path is known by its payload, which that option changes.

**Fix.** Both forms of its payload are tried.

**Test.** `tests/corpus/test_corpus_respelt_parts.py`.
