# Zeros inside a recording shift its parts

**Found by** a model that tested the connectors.

**It showed** as parts that were over a second off, with no report. Of 640 zeroed blocks in 16 kinds of audio, 277 gave a wrong part.

**Cause.** Demuxers and decoders pass over such a block.

**Fix.** A part is reported if zeros lie before its end where a packet or an element should begin. Timestamps alone would refuse sound WebM with a pause. A whole clip is still stored unseen. The cost is one more pass over a recording's packets, without decoding.

**Test.** `tests/corpus/test_zeroed_recordings.py`.
