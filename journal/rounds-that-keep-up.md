# The collector's rounds at the top rate

**Problem.** At 5,456 small cycles a second the metadata grew to a million keys in 45 s. On 13 machines, at only 700 a second, rounds took 7 to 21 s, though the collector's loop was mostly asleep.

**Cause.** The metadata grows until the next round, and a round waited for every chore. Deleting waits for the slowest holder, and the search for strays for the index. And a restarted keeper waited 90 s for its own turn to lapse.

**Now** a round only records ledgers, archives op records and evicts them. Each other chore runs beside the rounds, and is started again when it has ended. A keeper's turn bears its machine's id. These two changes were not timed apart.

`benchmarks/journal.py --seconds 80 --workers 384`, three nodes on eight cores, one run: 4,961 cycles a second. The map had 168,000 to 259,000 keys throughout, and 169,000 at the end. The collector took 55 µs a cycle, with a flat profile.

## When the collector dies

Another took over only after 90 s and more, which is two million keys at that rate. And one `gc()` took 114 s while nodes restarted back to back. No safety rests on a turn or a lease, since rounds may overlap and a full collection is fenced by its key's revision.
But a shorter lapse would restart slow operations, or an hour's collection, at each stall. So all those times stay.

| change | before | after |
| --- | --- | --- |
| The others call the collector's machine each second, and take the turn after five calls in a row fail, or up to eleven by rank. | 90 s or more | 5 to 9 s, simulated, with one or three of six dead |
| A front or keeper that is stopped deletes its leases first, for up to 1 s. | The slowest `gc()` took 18.8 and 18.3 s | 7.9 and 5.7 s |
| The successor of a killed collection watches all leases at once. | Two lapses of 10 s in turn, by the code | One, simulated |

The second row is of three nodes on two cores, with three writers and `cluster restart` in a loop for 70 s, one run each. A usual call took 4 s there. The 114 s did not recur: we infer that each restart ended the process that was waiting for the last one's lease.
Fronts that are *killed* every few seconds could still do that.

A heartbeat in the metadata would need no calls, but an idle store would sync for ever. A keeper takes a turn early only once in 90 s, or two that cannot call each other would trade it every five.
A collector whose machine answers but whose rounds fail is still replaced after 90 s.

## The leader's loop

It took 66 µs a cycle in that run. Transactions are a third: decoding 7%, guards and changes 14%, and applying 7%. The collector's scans are 4%, and sending 14%.
On 13 machines the profile was flat too, and mostly of messages, whose number follows the beat. Deciding in C would save about a fifth at the top rate, and less below. It was not built.

In a later run there, the leader's process took about 0.63 of a core at both 1,286 and 1,563 cycles a second. So its cost follows the beat, but 3,000 has not been tried.
Its loop was queued for a core 27% of the time. In a model of it beside four busy processes on two cores, a scheduler slice of 0.5 ms took that from 13% to 7 to 10, and with nice -19 to 1 to 5. That is a few ms of a trip, and was left.

## Memory

In a soak at 14 cycles a second, one keeper grew from 108 MB to 325 in 26 minutes. Bundling and compaction use a reader for each step, which was in a cycle with its memos. A busy worker searches for cycles only after 256 MB of growth.
The memos are now made when first used.

## A round, as of 0.9.0

An operation's lease that is not renewed for 10 s lapses, which only restarts its operation. While a lease is held, nothing from its epoch on is swept.

One keeper, or a folder's writer, runs a round every 30 s, or sooner under load. A round reads no commit. After about 90 s of failed retries, another keeper takes over.

1. **Close** every epoch but the newest.
2. **Mark** the objects that those epochs' op records name. So branches may move meanwhile.
3. **Sweep.** Save the marked names as the epoch's **ledger**, and delete its other objects, unless they may be lost writes.
4. **Archive.** Move op records, old log entries and packs that still ride from the metadata store into objects. The records of 1,024 old blocks of the log then move onto one **shelf**.
5. **Delete strays:** objects that a paused writer put in an epoch after its sweep. Each round looks in a few old epochs.
6. **Park** the idlest refs beyond 50,000 in sorted tables among the objects. An operation that names a parked ref first puts it back.

7. **Compact** swept segments of up to 128 rows and 16 KiB: copy those of each 4,096 log entries into large ones, which scans read in their place. A full collection drops each copy that has a row which it frees.

The next round waits only for the ledgers and the op records' move, so a slow holder or index does not make the metadata grow.
An archived key leaves only in a round that has read it back from its segment. So an interrupted round can only archive a key twice.

With that, the keeper had 194 MB after 24 minutes, against 322. `blobs`, `home`, the journal and all descriptors were level by then. The keeper, fronts and the index still gained 1 to 3 MB a minute, within their caches' limits. No run of two hours was made.
