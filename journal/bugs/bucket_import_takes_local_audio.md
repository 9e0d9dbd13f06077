# An import from a bucket took local audio

**Found by** a model that tested imports.

**How it showed.** A `wav.scp` in a bucket got the files of the current folder's `wav/`, with status 0.

**Cause.** The current folder was tried for every manifest, and the folders above one in a mirror reached `TMPDIR`.

**Fix.** A relative path in a bucket's manifest stays in that bucket.

**Cost.** Local audio for such a manifest needs `--audio-root`.

**Test.** `test_a_manifest_in_a_bucket_gets_no_local_file`, in `tests/corpus/test_corpus_faulty_sources.py`.
