# Parts of Opus that was taken from WebM are shifted

**Found by** a model that tested the clients and connectors.

**The promise.** A part is cut exactly, or reported. On a rerun, parts that 0.7.0 cut rightly stay `unchanged`.

**How it shows.** `ffmpeg -i talk.webm -c copy talk.opus` is the usual way to keep the sound of a video. Every part of such a file now starts 312 samples, or 6.5 ms, early, with status 0. So does one that was encoded again from WebM, or trimmed by `-ss` with `-c copy`.
Release 0.7.0 cut all of them exactly. So a rerun reports each of its right rows as differing. The changelog's advice, `--replace`, then stores the shifted audio and drops their keys.

**The cause.** In these files the granule positions do not start at 0. Read from its start, libsndfile then does not drop the pre-skip, though its seek does. The length is the same.
`_decoded` takes the reading from the start for the truth, and throws the right seek away.

**Fix.** FFmpeg first writes the packets again, with positions that count from 0, and libsndfile decodes that. FFmpeg's own decoder would not do: it always gives 48 kHz, and not the same samples, so right parts of 0.7.0 would change. It costs copies of the compressed file in memory.

**Test.** "Opus that starts late", in `tests/corpus/test_parts_against_decoding.py`. [The script](scripts/parts_of_opus_taken_from_webm_are_shifted.py) first showed it.
