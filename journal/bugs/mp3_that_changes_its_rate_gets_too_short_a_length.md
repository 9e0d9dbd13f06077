# An MP3 that changes its rate gets too short a length

**Found by** a model that tested the clients and connectors.

**The promise.** Each clip's length is attached as `import/duration`, and counts its samples as decoded from the start.

**How it shows.** A jingle of 3 s at 48 kHz is joined to a show of 117 s at 44.1 kHz. The import ends with status 0, and records 3 s.
So a filter for short clips passes it, and `Batches` puts two minutes where it planned three seconds. An inserted piece of another rate is left out of the length likewise.
AAC, MP2 and Ogg that change their rate are measured rightly. 0.7.0 has the bug too.

**The cause.** `mp3` in `corpus/_lengths.c` counts only the frames that have the first frame's rate, and passes over the others as if they were a tag.

**Fix.** Each frame counts at its own rate, once four in a row show a new one. A rerun corrects the length. Parts before the change are cut as before, and later ones are reported.

**Test.** `tests/corpus/test_corpus_inside_a_clip.py`. [The script](scripts/mp3_that_changes_its_rate_gets_too_short_a_length.py) first showed it.
