# A tar is replaced with no sign

**Found by** the model that made imports read each source in one version.

**It showed** as swapped audio, when a tar was replaced during an import by one of the same size, on a server that sends neither an ETag nor a time.

**Cause.** Only those signs were compared.

**Fix.** Where there is no ETag, each clip is read with the header before it, in the same request, and that must be the one that was listed. It holds the clip's name, size and time.
**What cannot be known** is a change of only the audio, made before that is read. The server then gives every answer that it would give for a corpus which had the old text and the new audio all along. Reading everything twice would only narrow the window. The same holds for clips that are replaced before their first sight, while their manifest stays.

**Test.** `test_a_tar_that_is_replaced_with_no_sign_gives_no_row_other_audio`, in `tests/corpus/test_corpus_faulty_sources.py`. `test_nor_does_one_whose_headers_stay_too` is expected to fail.
