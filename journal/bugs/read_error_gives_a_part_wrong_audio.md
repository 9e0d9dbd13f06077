# A read error gives a part wrong audio

**Found by** a model that tested the clients.

**It showed** when one read of a WAV's header failed with EIO: the part was stored as noise, with status 0. 0.7.0 has it too. Failed reads of MP3, Vorbis and Opus gave parts that differ by one step from a sound import's. Others left a row out, where the import should stop.

**Cause.** libsndfile opens the recording by its path, and parses on after a failed read. Here it took 16 bits for 8.

**Fix.** `errno` is cleared before each open, seek and read, and a fault in it afterwards stops the import. It rests on a private name of `soundfile`. Reading through Python worked too, but a part of MP3 took 12 ms of CPU for 4.1, and now takes 4.3.

**Test.** `tests/corpus/test_failed_reads_of_a_part.py`, and `scripts/read_error_gives_a_part_wrong_audio.py`.
