# An error page ended a bucket's listing

**Found by** a model that tested imports.

**How it showed.** A relay answered the second page with status 200 and an error. 1,000 of 1,200 clips went in, with status 0.

**Cause.** Any XML with no token counted as the last page.

**Fix.** An answer that is no whole listing is tried again, and then fails.

**Test.** `test_an_error_page_does_not_end_a_listing`, in `tests/corpus/test_corpus_faulty_sources.py`.
