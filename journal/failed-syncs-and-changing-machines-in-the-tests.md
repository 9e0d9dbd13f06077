# Tests of failed syncs, of changing machines, and of the journal as released

**Failed syncs.** `python -m faults syncs` gets its errors from the kernel, since the trouble lies in what the page cache does after one. It is a command of its own: a loop device needs real root, which `run` does not, and a new kind would change what every seed draws.
With the rewriting of the journal's last record and of the WAL taken out, it failed 9 runs of 9, on a folder, one node and three. Its first run found [a bug](bugs/a_bad_block_hides_the_records_behind_it.md).

**Changing machines.** Nodes on loopback cannot be cut off, and share one cluster file. So the procedures now run on machines with their own addresses and copies of the file. A restart takes about 6 s on a busy machine, and seven zones need 32 in a row, so procedures share clusters.

**Resignation.** The journal's rig patched it out by default. With a leader forced to resign every 5 s, 95 of 96 tests passed, so the default is now the released code. Six tests that demand one leader throughout, or that no call fails, keep the patch.

**A test that failed now and then.** The rig listed a process group with a glob of `/proc`, which raises `ProcessLookupError` if a process ends under it. It now lists the ids first.
