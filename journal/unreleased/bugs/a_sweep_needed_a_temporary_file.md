# A sweep needed a temporary file

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**What was wrong.** Sets of names were made to spill to `TMPDIR` beyond 32 MB, for the sake of backups. The sweep used the same class. With 1.6 million objects in unswept epochs and a full disk, every round and every `gc` would have failed, and only they make room.

**How it was found.** A model that tested the collector read the class's users. The simulator spills at 300 bytes, and shows it once temporary files are refused.

**The fix.** The collector's sets stay in memory. A sweep holds its packs' names as text anyway, so spilling saved it little.
