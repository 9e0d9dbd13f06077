# Ctrl-C waits for whole recordings to be decoded

**Found by** a model that tested the clients and connectors.

**The promise.** Ctrl-C ends a command within seconds, with status 1.

**How it shows.** A table takes one part from each of 16 WebM recordings of an hour. The import is still running 30 s after Ctrl-C.
SIGTERM then ends it, and leaves the decoded recordings in `TMPDIR`, where no rerun removes them. A preempted job can so leave a gigabyte or more each time. Release 0.7.0 decoded no whole recording.

**The cause.** Parts of Vorbis, Opus and FFmpeg's codecs now come from a decoding of the whole recording. The pool waits for each `_load_piece`, which goes through its 16 rows or more and never asks whether it was given up. Nor does `Copy.fill`.
The shelf's files have names, and only a finalizer deletes them.

**Fix.** Each row, packet and block asks whether the work was given up. The copies lie in a folder that their process locks, and the next to make one deletes those that nobody holds. Files with no name would each need a descriptor, and a shuffled manifest keeps thousands.

**Test.** `tests/corpus/test_corpus_stopping.py`. [The script](scripts/ctrl_c_waits_for_whole_recordings_to_be_decoded.py) first showed it.
