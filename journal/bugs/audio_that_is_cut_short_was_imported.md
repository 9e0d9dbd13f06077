# Audio that is cut short was imported

**Found by** a model that looked for wrong answers in 0.6.0.

**How it showed.** A third of a FLAC file was stored with status 0, and with the 3.6 s that were left as its length. libsndfile could not read it.

**Cause.** A header that claimed more was taken for a misleading one, as a writer on a pipe leaves.

**Fix.** A file that ends before an exact length is reported: WAV, FLAC, MP3 with a Xing header, AIFF, AU, CAF, SPHERE, RF64, Wave64, WMA, MP4 and WebM. A size of 0, or of about 2 GiB or more, is a placeholder.
A FLAC file that is cut in its last frame has all its frame headers, so that frame's checksum is tested. Files from ffmpeg and sox, also through pipes, were all judged rightly.
FLAC that `ffmpeg -c copy` took out of a longer file keeps its source's total, and is reported too. libsndfile fails on it.

Ogg, AAC and AMR state no total, and were at first imported with what was left. But each page or frame states its size, so a file that ends inside one is reported.
That check at first took a tag or padding after the last frame for more frames, and so refused whole AMR and AAC files (never released). 0.6.0 had counted them into an AMR file's length.

**Not caught.** A tear exactly between two pages or frames, which is how a live recording may end. What is left is valid audio, and is measured. Less than one AAC frame is not known to be audio.

**Test.** `tests/corpus/test_corpus_cut_short.py`.
