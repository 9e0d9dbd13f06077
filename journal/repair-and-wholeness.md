# Repair, and when a node may say "absent"

*Since then, [repair works in batches](repair-in-batches.md), and [five zones keep three copies](three-copies.md).*

**Problem.** Repair must cost what changed, with millions of objects. And a node on an old disk must not deny an
object that it once acknowledged.

**Options, weighed but not built.** Hints kept by the writer die with it, and miss lost disks. A Merkle tree or a journal
written with each put must be shared by every process that writes, and knows nothing of a file that vanishes. Comparing
whole listings for each epoch sends the busy epoch again to every peer in every round.

**Chosen.** The keeper lists only the epochs whose folders or logs changed, and appends new names to a feed. Peers follow it from
an offset. Puts pay nothing, and the feed is rebuilt from the folders at each start, so it cannot disagree with the disk.

| keeper CPU, 1 million files in 901 epochs, cached folders | s |
| --- | --- |
| first scan | 1.32 |
| comparing one peer's whole feed | 0.46 |
| a scan with no change | 0.004 |
| a scan after 2,000 puts into an epoch of 100,000 | 0.14 |

The process peaked at 114 MB. Scans rest so as to use 5% of a core, for 5 s at most. A restart costs the size of the store.

**Whole is a lock, not a file.** A marker file would come back with an old disk. The keeper holds `flock` on the objects
folder once it has caught up, and any process can test that.

**Checked with real processes**, TLS, six writers, 3 and 6 machines, one fault of each kind, 3 s each: no call failed, and
all 15,010 objects ended with three good copies. The slowest put took 0.39 s and the slowest get 0.32 s. All were whole
1.7 and 3.0 s after launch; after a kill, 2.2 and 3.2 s; an old disk, 4.5 and 3.7 s; an empty disk, 10.5 and 7.9 s.
Power cuts, separate machines and more than six nodes were not tried.

**A rollback during a put.** A node could fsync a copy, go back to an old disk, and catch up before any other zone had
stored it. The put was then acknowledged with one real copy. So a keeper waits a second before it starts to catch up,
and a put that took longer has each holder show its copy after the last one is stored. The first version assumed that no
restart is quicker, and skipped the writer's own copy and the holder that answered last, which need not have stored last.

**A damaged feed** hid names from every follower until its keeper restarted, while all nodes counted as whole. The keeper
now checks the file against a running checksum, at 100,000 names a second, and starts again if they differ.

**A loss that the keeper has yet to see.** A flipped header hides a record from any process that walks the log afresh,
and changes no file's times. So a node does not vouch for the absence of a name in its catalog. Fetching such names again
at first undid hand-overs for as long as an audit ran; now only an owner does it.

**Known gaps.**
- A stand-in that is rolled back before its owner fetches leaves that zone without a copy until the owner returns.
  Stand-ins are used only when the owners in a majority of zones have failed, so this takes more than a minority.
- Repair fetches 16 objects at once and does not yield to clients.
- A node that missed a deletion keeps its copy until the collector deletes it again. A name that is put again after its
  deletion is not repaired, which is sound only because every caller deletes in closed epochs alone.

## What a node keeps and notices, as of 0.9.0

`index/`, `repair/`, `high-water`, `refused-by-bucket` and `joined.*` can be made again, as can `map` while any node has its own.

A node packs objects of up to 2 MiB into sparse files, so measure its folder with `du`. With less than 1 GiB free (a tenth, on a disk under 10 GiB) it refuses objects,
to leave room for the journal and for `gc`. The other zones take the writes, and it catches up later.

A node notices missed writes within seconds, and looks for deleted files in about 2,000 epochs a second, newest first. It compares the sizes of about 1,000 files a second. Readers, `check` and a background scrub
of up to 16 MiB a second find flipped bits. After a start, a node hashes the writes that a power cut may have torn, before it counts them.
