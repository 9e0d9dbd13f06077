# FLAC that FFmpeg joined got its first piece's length

**Found by** a model that tested the clients and connectors.

**How it showed.** Two pieces of 10 s, joined with `-c copy`, were measured as 10 s. And an Ogg file whose first track is FLAC got the length of its second.

**Cause.** The frames' numbers start again in each piece, and only the next number counted. The count of Ogg took the first track that it knew.

**Fix.** A frame with any number counts if the one before ends there with its checksum. FFmpeg cuts the parts beyond the first piece, and measures such an Ogg file.

**Test.** `tests/corpus/test_corpus_inside_a_clip.py`.
