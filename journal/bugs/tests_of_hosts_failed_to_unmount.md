# Tests of shared folders sometimes failed with "target is busy"

**Found by** a model that ran `tests/storage/test_hosts.py` under load. The product was not at fault.

**Cause.** A test kills its hosts, waits for them and unmounts their folders. A process that is reading `/proc/PID/cmdline` just then, as `ps` and other tests do, holds the host's memory, and with it SQLite's mapped file.
With such a reader, 3 of 25 unmounts failed. With none, or with one that looked at `/proc/PID/fd`, none did. The original failures left no trace of who held the mount.

**Fix.** The teardown uses `umount --lazy`, which failed in none of 25. No assertion changed.
