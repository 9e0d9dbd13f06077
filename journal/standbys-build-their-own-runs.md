# Standbys build their own runs

**Problem.** All three holders of a share hash every claim and write every run. The index took 7.8 ms of a cycle's 38, and the aim was 2. The plan was that one holder builds, and that its standbys copy the runs and keep the claims since the last.
**The aim is missed, and the plan was dropped:** to copy a run costs about as much as to build it.

## Where a standby's time goes

`benchmarks/index_shard.py` at 800 cycles a second, one share of four, one run. The first holder took 1,164 µs a cycle and each standby 317, which is 170 ns for each of 1,900 claims. By `perf` and `py-spy`, roughly:

| | % | would copying spare it? |
| --- | --- | --- |
| Hearing the claims: TLS, the kernel, the loop | 30 | No. A takeover needs every claim since the last run. |
| Unpacking them, and hashing them into the table | 25 | Yes |
| Writing runs | 27 | Yes, but a copy is written too. |
| Guides | 6 | No. Without them a takeover searches every run. |
| Following the log | 10 | Yes |

So copying would spare about 100 ns a claim.

## Options

| | CPU, ns a claim | wire, kB a cycle | a takeover must |
| --- | --- | --- | --- |
| Hash and build, as before | About 100 | 0 | Nothing |
| Copy [the stored runs](runs-as-objects.md) | About 105, with the objects' holders | 180 more, of 1,600 | Read the log and hash up to 16 million claims: 0.7 s by arithmetic, after 0.35 s to notice |
| Copy from the first holder | About 60 by arithmetic; not built | 180 more, all on that holder's link | The same |
| **Append unhashed, and build** | About 85 | 0 | Link the table: 0.15 s for 16 million claims |

The copy was timed on seven nodes: an emptied standby fetched 190 MB for 1.8 s of CPU in `index` and `blobs`, after 0.3 s was taken off for its start. That is 9.5 ns a byte.
Alone, a table of 16 million claims takes 26 ns for each if they are hashed as they come. It takes 7.5 to append them, and 9 more if they are linked later, a part of the keys at a time.

**Chosen: a shard that has had no question for 0.5 s appends claims without hashing them.** The standbys went from 317 to 293 µs in one run each. But the first holder, which was unchanged, went from 1,164 to 1,098, so that is within the noise. In the profile, `table_add` fell from 21% to 12.

## Standbys that copy, in a cluster

`experiments/standbys_that_copy.patch` has a standby that has had no question for 10 s only keep what it hears, and take the stored runs. 13 nodes of two cores, 640 workers, 25 s, in turn:

| | the index, ms a cycle | kB on the wire | cycles a second |
| --- | --- | --- | --- |
| Building | 8.5, 8.2, 6.6 | 1,632, 1,659, 1,610 | 762, 550, 792 |
| Copying | 7.0, 8.4, 7.4 | 1,621, 1,652, 1,667 | 781, 581, 705 |

The wire did not grow, so **those standbys hardly copied, and this says little of what copying costs.** A profile of seven saturated nodes shows the likely reason: fronts leave a first holder that is slow, so standbys are asked every few seconds. Each question makes one take in all that it has kept.

**Wrong guess: that a standby is idle until a failure.** At the top rate it is spare capacity. For the same reason the 10 s became 0.5, since to link late costs no more than to hash at once.

## What is left

Eight standbys still take about 2.3 ms of a cycle. On a real cluster a seventh of that is the kernel clearing fresh pages, for tables that grow, for guides and for the files.
With three copies that all hear every claim, 2 ms for the whole role is out of reach. It needs fewer copies in memory, and so a pause after two failures.
