# Sound Opus with uneven timestamps cannot be cut

**Found by** a model that tested the clients and connectors.

**The promise.** Times count the samples as decoded from the start, whatever the timestamps say. On a rerun, parts that 0.7.0 cut rightly stay `unchanged`.

**How it shows.** Every part of an Opus file is reported as "its recording is damaged (Supported file format but file is malformed.)", if FFmpeg joined it from two, or encoded it from WMA, from AAC in Matroska or from Vorbis in WebM.
FFmpeg decodes them with no warning. Release 0.7.0 cut most of their parts rightly, and now its imports cannot be run again.

**The cause.** libsndfile stops at a page whose granule position has moved by fewer samples than the page holds. `_decoded` reads the whole recording, so one such page costs every part. FFmpeg is not tried, since libsndfile opened the file.

**Fix.** The packets are [given new positions](parts_of_opus_taken_from_webm_are_shifted.md) first. A length now also counts what the positions lost at each join.

**Test.** "joined Opus", in `tests/corpus/test_parts_against_decoding.py`. [The script](scripts/sound_opus_with_uneven_timestamps_cannot_be_cut.py) first showed it.
