# A NeMo set's tars dropped audio silently

**Found by** a model that tested imports.

**How it showed.** A clip that no line named, and the later of two members of one name, were passed over with status 0.

**Cause.** The whole tar counted as used, and its index kept the first member.

**Fix.** In a named folder, each clip that no manifest takes is reported. So is a row whose member is there twice.

**Test.** `test_a_clip_in_a_nemo_tar_that_no_manifest_names_is_reported`, in `tests/corpus/test_corpus_unreported.py`.
