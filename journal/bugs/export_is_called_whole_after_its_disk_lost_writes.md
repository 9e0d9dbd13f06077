# An export succeeded though its disk had lost writes

**Found by** a model that tested the exports.

**It showed** as clips of zeros, with status 0.

**Cause.** Its `syncfs` used a descriptor that was opened at the end. Linux tells that nothing of an error which another program has been told of.

**Fix.** The descriptor is opened before the first write. The only other `syncfs`, of backups, is followed by reading the disk.

**Test.** The first in `tests/corpus/test_export_holds_up.py`.
