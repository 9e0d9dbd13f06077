# Reading where `RWF_NOWAIT` is refused, and other unusual machines

## The problem

An event loop reads an object itself if the page cache has it, and asks by `RWF_NOWAIT`. Any failure counted as a miss. But tmpfs, ramfs and overlayfs refuse that flag, so every read went to a thread, one for each clip. overlayfs is a container's usual root. A model that compared file systems found it.

conda's Pythons have no `os.RWF_NOWAIT`, so there the same befell every small read that Python makes, on any disk.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Notice the refusal, and read on the loop | Right for tmpfs. Under overlayfs there is a disk, so cold reads would go one at a time, and a hung disk would silence the process. |
| Notice it, and make the native read in one thread | It helps only the two native callers, and cold reads lose their 16 threads. Headers and log records would still pay a thread each. |
| `cachestat(2)` | It needs Linux 6.5. |
| Copy from a mapping | A file that is cut meanwhile would kill the process. |
| **After a refusal, ask `mincore`, and then read** | One function, `storage/at_hand.h`, serves C and Python. No caller changes, and a cold read still goes to a thread. |

tmpfs needs no look, and shows itself by answering `F_GET_SEALS`. FUSE and NFS are left as they were, since a read of cached pages may still ask their server. Linux tells a user that every page of another's file is cached, so on overlayfs only the owner and root gain. A page that is evicted between the look and the read costs the loop one read of the disk.

## What it gains

CPU in ms for a `take` of 32 of 2,000 cached clips of 40 kB, from a folder, on three cores of a busy machine. Each figure is the best of four rounds of 60. Before is one run, and after three.

| | before | after |
| --- | --- | --- |
| ext4 | 1.7 | 1.5, 1.6, 1.8 |
| tmpfs | 16.6 | 1.5, 1.5, 1.4 |
| overlayfs on ext4 | 15.1 | 2.8, 2.1, 1.9 |
| ramfs | "the disk is full" | 2.0, 2.1, 1.7 |

**Wrong guess:** that ten small keys would gain too. They took 4.4 ms on tmpfs and 5.8 on overlayfs before, and 3.5 to 3.8 and 5.5 to 7.5 after, with ext4 at 4.0 to 5.3. Their pages probably stayed in the process's own cache.

## ramfs is not full

ramfs, tmpfs with `size=0`, and some FUSE mounts report no blocks at all, which a dozen callers read as no room. All now ask `storage/mounts.py`. The first two get the machine's available memory, so the reserve still refuses objects before memory ends. A container's own limit is not counted. Any other is full only when a write fails.

## conda

We compared the names of eleven modules of the standard library in conda-forge's 3.11, 3.12 and 3.13 with an ordinary build's. The source used two that they lack: `os.memfd_create`, without which the index never made its union, and the flag above. `tests/test_portability.py` now refuses the others that it might want.

## The lowest NumPy

`isin` of 2.0.0 overflows on uint64, which failed about half of a cluster's listings. The bound is now 2.0.1. `scripts/test-oldest` should have shown it, but could not even install: pip refuses constraints that have extras. It now gives them as requirements.
