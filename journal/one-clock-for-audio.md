# Lengths and parts go by a decoding from the start

**The problem.** Parts went by libsndfile's seek, and lengths by counted samples or by our parsers of five containers. Testers found parts up to 3 s off, and lengths nearly five times too long. Yet a rerun of what 0.7.0 cut rightly must give the same bytes.

## Parts

The largest difference between a seek and a whole decoding, over 40 parts, in steps of 32,768:

| audio | steps |
| --- | --- |
| WAV, ADPCM, FLAC | 0 |
| MP3, also trimmed or without a header | 1 |
| Opus of speech, 8 to 96 kbit/s | 52 |
| Opus of a sweep, 16 kbit/s | 2,559 |
| MP3 in WAV | 13,498 |
| Vorbis or Opus with a gap, trimmed Vorbis | over 21,000 |

The first two kinds are still cut by a seek. The others are decoded once into a temporary file. Storing that decoding always would change right parts. Keeping old bytes only for rows that the branch has would make two releases' imports conflict in a merge.
**So both cuts are made, and the seek's is stored if it is within 256 steps and a sixteenth of the part's peak.** A wrong seek still serves to recognise a row that 0.7.0 stored or that was withdrawn.

Two guesses were wrong:

- That reading libsndfile forwards is one clock. In trimmed Vorbis it keeps the audio before time 0, and drops up to 1,024 samples at the end of the first page. Such a file is found by comparing it with FFmpeg's decoding, and cut from that, from time 0. The first frame's timestamp, which would be cheaper, was 0 in all 22 files tried.
- That a part is right where both cuts agree. After a damaged Opus page, both were 1 s late. A recording that decodes to another length than it was measured at is now not cut at all.

## Containers

FFmpeg, through `av`, now measures and cuts what libsndfile does not open. It may read no playlist or URL. Four parsers of lengths are gone. Two things stay in `containers.py`:

- The test for a file that is cut short. It was measured against FFmpeg on the 14 kinds that it covers, each cut by half, by 500 bytes and by 6. Taking any error, corrupt packet or shortfall of 0.1 s as a sign, FFmpeg missed 13 of the 42: of AIFF, AU, SPHERE, M4A, WMA and WebM, and half of a live WebM. `containers.py` misses none.
- The count of AMR frames. FFmpeg decodes padding as frames, and made 13.24 s of 3.

The wheel of `av` is 30 MB. Its FFmpeg states LGPL 3, and it bundles x264 and x265, which are GPL. hedgerow ships none of it, but whoever distributes an image with it must heed those. It is loaded only when such audio, or a part of Vorbis, is met.

## Cost

`benchmarks/importing.py`: 960 rows of about 5 s, as seconds of CPU. These are single runs on three cores of a busy machine, where WAV's clips show the noise.

| audio | clips, 0.7.0 | now | parts, 0.7.0 | now |
| --- | --- | --- | --- | --- |
| WAV | 1.10 | 0.52 | 2.0 | 2.4 |
| FLAC | 0.55 | 0.57 | 3.4 | 3.4 |
| MP3 | 0.18 | 0.17 | 16.0 | 17.0 |
| Vorbis, before the look for trimming | 0.18 | 0.17 | 4.6 | 7.1 |
| Opus | 0.23 | 0.25 | 15.7 | 30.5 |

Measuring AAC takes about 0.5 ms for each second of audio, and WebM 1.5 ms, where a header took next to nothing.
An export decodes a lossy whole recording again whenever the row before had another.
