# Bringing etcd members back safely

*Superseded: etcd no longer holds the refs, and [is thrown away](../disposable-etcd.md) when in doubt.*

**Problem.** Raft assumes that a disk never goes back in time. An earlier study of stock etcd 3.4 lost all of 50
acknowledged writes whenever one member came back with an old folder while the only other holder was away. It
gave two procedures, which we built: rejoin as a new member while the others have a quorum, and otherwise a cold
start around the best log. These are the places where we had to decide something more.

**The lock lists what it may remove.** A lease cannot stop a supervisor that pauses after checking the voter
floor and removes its member later. The lock is therefore a plain key that names the member ids its holder may
remove, and whoever takes it over counts them as gone. The floor then rests on no clock, and workers need not
check the number of voters.

**Voters come from the log.** The study started the best member alone and waited for its member list to settle.
The list follows from the snapshot and the configuration entries, so we read it from disk with the log's position.

**A trial port.** etcd's database has no checksums, and a member with flipped bits starts happily. A cold start
runs its quorum on a port that workers do not know, compares hashes, brings in the spare members if they differ,
and only then restarts the equal ones on the real port. While serving, each value carries its own checksum, and
members compare hashes.

**The wrong hash.** A healthy member under load was once evicted as damaged. We had asked the gateway's
`maintenance/hash` for the hash at a revision. It ignores the revision and hashes the whole file: asked three times
for revision 2, with writes in between, it gave three hashes. So two members that happened to be level outvoted the
third. The peer port's `/members/hashkv` gave one hash all three times, and we now use that. It refuses a revision
that is compacted, so each comparison starts with a write.

**Damage must not be copied.** Workers believe what [two members say](two-witnesses.md), which fails if two share
their damage. etcd copies the leader's whole database to any member that needs entries older than its log. We flipped
a revision in the leader, and the damage reached a second serving member in all three ways that we could think of: an
ordinary restart, a voter resumed after a long pause, and a laggard in a cold start. Of three, those two then outvote
the healthy one. `tests/supervisor/test_damage_spread.py` has the cases.

- *Who is a witness.* Two equal members that are not copies of each other, and outnumber every other group. Asking
  for a quorum would leave five zones stuck with one machine dead, one damaged and one restarting.
- *A new member* learns on the trial port, is compared, and restarts on the workers' port. A learner serves
  serializable reads, so on that port it would confirm the leader's damage. With 221 MiB, the two comparisons and the
  restart took a rejoin from 2.0 s to 3.9 s; with a small database, from 0.6 s to 0.7 s.
- *The old member goes only once there are witnesses.* If there are none, its folder may break the tie, in a cold
  start.
- *A voter that is sent a database* is stopped, and goes through the same check. etcd 3.4 has no setting for this. Polling its folder
  would leave a window that grows with the supervisor's delays. etcd renames the received file before it uses it, so we
  have dnotify send it `SIGSTOP` on any rename there. Not `SIGKILL`: defragmenting renames too, and inotify tells the two
  apart. At first we had it rejoin as a new member. That was wrong: if it wakes just as another fails, the quorum needs
  its vote, and a rejoin needs the quorum. Its log is sound, so it now keeps its vote on the trial port. Writes resumed
  0.9 s after such a waking, with three members and with five.
- *In a cold start* a laggard must take a database, or there may be no quorum. It is marked on disk first, and
  does not count as a witness. If the sound members are short of a quorum, one member with each kind of damage is opened
  with them: nothing confirms its answers, and it is replaced as soon as the others have rejoined.
- *One against one.* A flip can lie unread until another node comes back empty. That is two failures of three, but
  waiting for an operator would be worse than before, when a healthy leader repaired it by luck. etcd files each record
  under its revision and repeats the number inside, and our values have checksums. So we read both databases, and
  believe the one that does not contradict itself: 3.3 s for 221 MiB. This misses a member that has acted on its
  damage and compacted the evidence, so it only breaks ties.
- *The turn* is taken through a witness and read back from a second.

A member that has diverged may count revisions differently, and the lowest revision may be compacted on the others.
So each is hashed at the revision that it gave to one marked write. With workers asking for a comparison when they see
a member outvoted, a flipped member was voting again with a fresh copy 0.8 to 1.6 s after the read that met the flip.

**Hashing stalls the member.** A busy cluster stalled for 2 s about once a minute. We had timed a hash of 197 MiB at
53 ms, but etcd applies nothing while it hashes, and many small keys take far longer. With 1.1 million keys in 361 MiB and a
light load, a hash took 0.62 to 0.73 s. That member's writes waited as long, its reads nearly so, and in three tries of four so
did a client that could use any member; between hashes they took at most 33 ms. With 32 MiB it took 40 ms. Each member was
hashed twice a minute. Hashing in pages would not stall, but a revision is compacted after 10 s. So the routine interval is now
a second for each 64 KiB, and a routine comparison that a compaction spoils is not repeated. Damage can lie unread for longer,
but no answer rests on the routine: unread damage still contradicts itself, and a member that acts on it is outvoted.

Five hashes in turn cannot fit between two compactions once each takes 2.5 s, so a rejoin could never pass; on a simulated
clock, two tries failed from 2 s. An urgent comparison that took over 5 s and was spoiled is now made again on all members
at once. That stalls them together, which is why it is not the first try. No database that large was tested.

**A hung member.** A damaged leader once hung, with its Raft still running, while another node's disk was full. Its
supervisor took 30 s to give up. A shorter limit everywhere would replace busy members, and each rejoin hashes the others.
So it is short only where nothing is being served anyway: too few others serve, and a cold start is possible. A disk that
stalls for 3 s just then costs a needless cold start. Reading the old watch showed three more faults. A member that always took
over 0.5 s counted as hung, and three such as leaderless, so a read with 4 s to finish now counts as life. One that answered
and applied nothing counted as healthy. And the watch stood still during a comparison, which can wait 20 s for each hash.

**Whole too soon.** A rejoining node found the leader damaged, asked all to compare, and voted; the status said whole until
the leader had finished comparing. Each member now reports the latest request that it has seen, and the latest that it has
passed. It is suspect until it has passed the latest that any member has seen, so a slow poll opens no window.

**The leader as the only witness** remains, for a waking member of three whose third peer does not answer within 0.5 s. To do
harm, the leader must have gone its own way and compacted the evidence while that member was away, which is two failures of
three. Waiting for the third would stop a cluster that has only one.

**Founding needs a permit.** "All disks are empty" is also what unmounted disks look like. `cluster init` writes a
file beside the secrets, which a node deletes before it first serves; and a mark in any data folder vetoes it.

**No cold start with a member absent.** It would be safe when absent and rolled-back members are a minority
together, but a rolled-back disk cannot be recognised. So it is an operator's command, as is starting from a
single copy. That one marks the log's tail as committed first, since `--force-new-cluster` drops it.

**Retrying sooner gained nothing.** With one folder damaged and another disk full, we tried a refused cold start again after
0.2 s in place of 3 s. The median gap was 6.0 s against 5.7 s, of 13 and 12 tries, so 3 s stays. The trial did expose a race: a
node's own attempt could stop a salvaged member just as it opened, after `recover` had reported success. A salvage now waits
until its member leads, and starts again otherwise.

**The 6 s rejoin.** In five whole restarts of five members, all were voting after 8.3, 14.5, 14.4, 7.9 and 1.9 s.
It did not recur in 16 restarts with a short log, and came back at once with 11,000 entries. etcd's log showed
why: a new member serves only once it has applied its own announcement, the snapshot it received had swallowed
that entry, and it waited 6 s to send another. We now restart a learner that has its snapshot and does not
answer. Sixteen restarts then took 1.9 to 3.4 s.

**The 11 s rejoin.** While another member was paused, a rejoin took 11 to 22 s. In etcd 3.4's source, a member with
no log asks the others in turn for the member list, and then each for its version, and a paused one accepts the
connection and says nothing. A member with a log asks nothing. So we write the empty log ourselves, with the two ids
that `member/add` returned. The rejoin then took 1.7 to 2.5 s.

**Checks.** Four seeded soaks of 50 rounds, on three and five members, with kills, pauses during recovery, and old
and empty disks: 147,911 acknowledged writes, none lost. Choosing the quorum by name instead of by log makes the
whole-restart test lose writes, as it should. These are process kills on one machine, not power cuts.
