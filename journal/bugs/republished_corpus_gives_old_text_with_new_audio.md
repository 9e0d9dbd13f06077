# A republished corpus gives old text with new audio

**Found by** a model that tested the clients.

**It showed** when a corpus was replaced, manifest and clips, after an import had read the manifest. Every row got the old text and the new audio, with no report. In a bucket, that takes audio outside the named folder, as with Kaldi, Lhotse, STM and tarred NeMo. 0.7.0 has it too.

**Cause.** A clip is first seen when it is loaded. The manifest has changed too, but its rows are kept from the first pass, or read from the mirror, so nothing looks at it again.

**Fix.** Once a piece's audio is read, its manifest, up to eight files beside that, and its clips' own text files are looked at again. Clips that are replaced before the import first sees them, while those files stay, cannot be told.

**Test.** `tests/corpus/test_republished_corpora.py`, and `scripts/republished_corpus_gives_old_text_with_new_audio.py`.
