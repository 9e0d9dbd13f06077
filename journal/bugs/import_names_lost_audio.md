# An import was acknowledged though the audio that it named was lost

**Found by** a model that tested what survives faults of disks.

**It showed** when a clip rotted in a folder, and its owner imported the good bytes again. The import succeeded, and could not be read.

**Cause.** A write named any part that the log had, unless `check` had marked it. Nothing read the part, so the client never sent its bytes.

**Fix.** `parts.find` has every copy of a part hashed before it offers it, and puts it again if fewer than a majority of zones have it. Parts that are as new as the upload are exempt.
The client sends what fails. Rows that exist name their part for good, so `engine/payloads/healing.py` makes that object again, bit for bit: from all its chunks and the
`nonce` and `token` that its entry now keeps, or by patching a copy that is damaged only within the chunks at hand. If neither works and a row of the branch needs it, the import is `InvalidInput`.

**Cost.** A rerun has every node that holds one of its parts read and hash it whole, where it read nothing. Every import of large payloads makes one more probe of the index. Merges, reverts and corrections without a payload read no audio.

**Tried on paper.** A stand-in part that readers turn to would heal from any one clip, but the lost object would fail `check` and backups for ever, and the collector would need a new rule.
Storing the row again at a new address would heal no pin, and an unchanged import must change no ruling.

**A wrong guess** was that a lost part could be encoded again from its chunks alone. It starts with random bytes, so a part of format 3 can only be patched.

**Test.** `tests/behaviour/test_lost_audio.py`.
