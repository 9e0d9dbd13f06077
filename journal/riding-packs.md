# Small packs ride in the journal

**Problem.** A write and a merge each stored a pack of about 1 KB among the objects, and waited for a majority to sync it, before the transaction
that named it. That is two synced rounds of a cycle's eight, and five puts. A prototype that never moved the packs out used 0.89 of the CPU.

## Where a pack ends up

| option | verdict |
| --- | --- |
| It stays in the metadata store | The map would grow with the history. |
| It goes to the archive, as op records do | One object for thousands of packs. But every walk of the history would then need the index, and no pack could be collected. Not built. |
| The collector makes it an object | Built, for what a crash leaves. |
| **The process that landed it does, two seconds later** | Built for clusters. By arithmetic, 5,000 puts a second would fill one keeper's core. The collector moves what a crash leaves. |

The key goes only once the object is durable. So a reader looks for the key and then for the object. For an old pack it tries the object first, and goes round again if that fails.
A sweep does not wait for the move, or a full disk could free nothing. A backup copies the riding packs as objects, so backups and restores have no such keys.

A pack over 8 KiB is still an object first. Every fork of a trunk reads its head's pack, which now comes with the read of the ref, and so from one process. The limit is a guess, and was not varied.

## What it gained alone

| | without | with |
| --- | --- | --- |
| 15 machines, writes of 100 rows, 840 workers, one run each: cycles a second | 1,443 | 1,753 |
| merge p50 and p99, ms | 188, 478 | 130, 385 |
| server CPU a cycle, ms | 26.8 | 23.3 |
| the leader's CPU a cycle, µs | 490 | 460 |
| A lone cycle on three local nodes, median ms, three runs of 2 s | 24.2, 27.2, 25.9 | 21.7, 24.6, 23.8 |
| its merge | 4.7, 5.6, 5.1 | 3.4, 4.0, 3.8 |
| A lone cycle in a folder | 15.5, 18.0, 16.6 | 13.8, 16.2, 17.1 |
| its merge | 2.8, 3.4, 3.2 | 1.9, 2.2, 2.3 |

The members' machines send half as many bytes again. The bytes written to disk for a cycle did not change.

## What nearly went wrong

After a cold start, the collector spares unpublished objects if it finds an unpublished pack from before the start, since the refs may have been put back to before
an acknowledged write. A riding pack goes back with the refs, and leaves no such sign. So a segment now starts with its time.

At first only a segment that the log lacked was a sign. That still lost a write whose refs were copied between its append and its commit. In a cluster, where cold starts
are rare, any unpublished segment from before the start is now a sign. In a folder every opening is a cold start, and refused writes leave such segments all the time, so `gc` would
seldom free anything. **So packs do not ride in a folder,** which gives up the millisecond of its merge in the table above.
