# A fairseq manifest with an empty root lost its first row

**Found by** a model that tested imports.

**How it showed.** Two of three rows went in, with status 0.

**Cause.** Blank lines are skipped, so the first clip was taken for the root.

**Fix.** A first line that is a clip is no root.

**Test.** `test_a_fairseq_manifest_with_no_root_keeps_its_first_row`, in `tests/corpus/test_corpus_unreported.py`.
