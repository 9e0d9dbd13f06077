# Padding keeps out, or shifts, the parts of MP3 and MP2

**Found by** a model that tested the fixes of imports. The shifts were found by the model that mended it, in a comparison with 0.7.0 on about 1,400 padded or zeroed files.

**It showed** as "its recording is damaged" for an MP3 with zeros and other bytes after its tag, and for joined MP2 files. Where padding lay before a Xing header, parts were also shifted by the encoder's delay, with no report. 0.7.0 cut all these rightly. In both releases, about 1,024 zeros between two joined MP3 files shifted later parts.

**Cause.** Such zeros were taken for lost frames. After padding, FFmpeg does not heed a Xing header, and it drops an MP2 frame that comes in one packet with a tag. libsndfile gives up its search for a frame after 1,024 bytes.

**Fix.** An MP3 is cut from its Xing frame on, and without long padding. Tags are taken off a packet before it is decoded. Zeros count as padding if the next frame needs no earlier one, and no whole number of frames would fill their place.
Still reported is a file with no Xing header whose zeros and other bytes come first, if it has no tag or its frames vary in size. A file that lost its first frames can have the same bytes.

**Test.** `tests/corpus/test_parts_before_damage.py`.
