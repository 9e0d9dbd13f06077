# Finished recordings fill a small `TMPDIR`

**Found by** a model that tested the clients and connectors.

**The promise.** An import that stops with `SourceChanged` can be run again. The changelog says that recordings take room in `TMPDIR`, but not that it must be over a gigabyte.

**How it shows.** A table takes a second from each of 60 Vorbis recordings, which decode to 5 MB each. `TMPDIR` has 200 MB.
The import stops with "cannot read FILE: No space left on device; it is safe to run the command again". That names a sound source and not `TMPDIR`. Release 0.7.0 imports it.

**The cause.** The shelf keeps the last 64 copies, up to 1 GiB, whatever room there is, and drops none when a write fails. `_opened` takes any `OSError` for the source's.

**Fix.** A copy that finds no room drops those that nobody is using, and is made again. If that fails too, the error names `TMPDIR`.

**Test.** `tests/corpus/test_corpus_stopping.py`. [The script](scripts/finished_recordings_fill_a_small_tmpdir.py) first showed it.
