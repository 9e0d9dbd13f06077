# From the baseline to 0.5.0

The baseline is `2b7351b`, the first commit on which `hedgerow bench` passed on a cluster. [The scripts' page](../benchmarks/README.md#the-baseline-and-earlier-releases) says how to build it.
It already had [commits as sets of segments](layout.md), [one index for the store](where-the-index-lives.md) and [a merge queue](merge-queue.md). It kept its refs in etcd and each object in a file, and nodes called each other over HTTP.

A cycle is a branch, a write of 10,000 samples, a merge and a delete. Each figure below is its entry's, and most are single runs. The machines differ from row to row, and drift by 15% or more,
so **compare within a row, and do not multiply the gains.** "Not alone" means that other changes lie between the two figures. [The manual](../docs/reference/benchmarks.md) has today's figures.

## To 0.3.0: many machines

| step | what it gained | alone? |
| --- | --- | --- |
| [A relay before etcd](scaling-out.md#the-relay) | Nothing: 161 to 143 cycles a second on nine machines. It bounded etcd's load, and went with etcd. | Nearly. The collector began to run in between. |
| [One connection for each pair of processes](peer-calls.md) | 6.9 to 263 a second on 53 machines | Yes |
| [Paced index rounds, frames sent together, fewer polls](scaling-out.md#messages-not-bytes) | 263 to the 333 that were offered | Not alone |
| [The index on four machines a zone, and merges that do not read the trunk](scaling-out.md#the-barrier) | Merge p99 1.36 to 0.12 s | Not alone |
| [Claims sent ahead](messages-a-cycle.md) | 461 to 500 a second | Not alone |
| [A table and packed runs](index-layout.md) | The index's CPU 13.6 to 6.0 ms a cycle. Its pacing [ended stalls of seconds](stalls-on-one-disk.md). | Yes, for the CPU |
| [Small objects share a file](files-or-packs.md) | A third of the CPU of `blobs`, and half of the disk writes. No rate, and longer stalls. | Yes |
| [Sparing etcd](replaced/etcd-at-a-thousand.md) | 1,000 a second held, with a merge p99 of 0.5 s in place of 3.8 | Not alone |
| [Chained swaps](chained-swaps.md) | 1.4 times the merges at round trips of 80 ms. Nothing on one machine, or at full size. | Yes, for the first |

On one machine, [0.2.0 did](figures-up-to-0.3.0.md#one-machine) 237 to 339 a second where the baseline did 152 to 234, for 44 to 46 ms of server CPU against 77 to 98. The host was busier in the baseline's runs.
0.3.0 was level with 0.2.0, and held 500 a second on 128 cores.

## 0.4.0: no etcd in the path, and cheap overlap

| step | what it gained | alone? |
| --- | --- | --- |
| [The refs as a journal](a-journal-of-batches.md) | [144 to 266 a second](calls-to-the-leader.md#the-switch-from-etcd), and a lone cycle 73 to 36 ms | Yes |
| [First reads that are not confirmed](calls-to-the-leader.md#reads-that-are-not-confirmed) | A lone cycle's calls 8.7 to 6.1 ms. Nothing at saturation. | Yes |
| [Funnels before the leader](calls-to-the-leader.md#packets) | The leader's reads and writes 20 to 4.7 a cycle, on one machine. Nothing on separate ones, so 0.5.0 deleted them. | Yes, on one machine |
| [Light pages](light-pages.md) | A row 108 to 57 bytes, for about 1 ms of CPU a cycle | Yes |
| [Tags in the index](one-table-or-runs.md) | 18.6 to 14.2 bytes a claim, and 14.2 to 7.2 ms a cycle at 800 million rows | Yes, outside a cluster |
| [Less work in a front](work-in-a-front.md) | Fronts 10.6 to 6.5 ms a cycle | Not alone |
| [Masks and premises](masks-and-premises.md), and [twins](twins.md) | [The bad day](round-figures.md) 112 to 318 a second | Not alone |
| [One data process on a node](processes-on-a-node.md) | 3 ms at best, where we expected 11. Not kept. | Yes |

Against 0.3.0 that was [1.4 times the rate](round-figures.md) on one machine, for 0.56 of the CPU. [On 128 cores](bound-by-packets.md) the peak went from 386 to 566, and the aim had been 2,000. The baseline was not timed again.

## 0.5.0: right answers, and neighbours

First came [laws for merging](cells-that-only-grow.md), since 0.4.0 gave wrong answers where undoing met merging. They made some bulk work 3 to 15 times slower, and [shapes](shapes-of-cells.md) won most of that back.

The main job, on 15 machines of eight cores unless it says otherwise:

| step | what it gained | alone? |
| --- | --- | --- |
| [Packs ride in the journal](riding-packs.md) | 1,443 to 1,753 a second, with writes of 100 rows | Yes |
| [Guesses, and the queues beside the leader](a-leader-that-only-orders.md) | The leader 460 to 370 µs a cycle. No rate. | Not alone |
| Chained swaps again, in that entry | 2,316 to 3,318 a second, of the journal's calls only, on one machine | Yes |
| Op ids looked up beside the first read, in that entry | A round trip in each operation | Not timed |
| [Shards that do not lag](which-index-answers.md) | 948 to 1,271 a second, and the slowest write 5.6 to 1.2 s | Not alone |
| One answering copy of the index, in that entry | Nothing: 930 a second. Undone, for asking the quickest copy. | The winner was not timed alone. |
| [Guides to runs](guides-to-runs.md) | 48.7 to 13.0 bytes written for a claim, for 1.5 GB of memory. Probes got no quicker. | Nearly, outside a cluster |
| [Few busy fronts](few-busy-fronts.md) | 50.5 to 45.7 ms of CPU a cycle | Yes |
| Three kinds of beat, in that entry | Nothing. Not kept. | Yes |
| [Heaps in huge pages](what-a-message-costs.md) | 44.5 to 40.8 ms. Arrow's part of that was undone. | Yes |
| [Chosen copies](chosen-copies.md) | 13% of the bytes on the wire, and a fifth of `blobs`. No rate. | Yes |
| [Three copies in five zones](three-copies.md) | A third of the bytes written, and 559 to 609 a second, on five machines | Yes |
| [One more try before waiting](crowds-of-merges.md) | Half the time in a simulation. Nothing shown on machines. | Yes, but too noisy to judge |

With those, [run in turn](separate-machines-of-0.5.0.md) at 800 million rows, 15 machines peaked at 1,093 to 1,408 a second, where 0.4.0 did 525 to 870. The later steps left that ratio as it was. On [one machine](one-machine-figures-of-0.5.0.md) it is 1.4 times 0.4.0, and 2.7 times the baseline.

Other work, on three local nodes:

| step | what it gained | alone? |
| --- | --- | --- |
| [Audio by hash](audio-by-hash.md) | A rerun and a correction leave one copy of the audio, not three. A cycle's p99 beside two large uploads, 4,990 to 98 ms. One clip by id is slower. | The copies, yes |
| [Classes of requests](classes-and-costs.md) | A cycle's p99 beside 900 stalled writes, 30 s to 72 ms. Beside many uploads it is still 5 to 18 times the quiet one. | Not alone |
| [A lane for crowds](crowds.md) | A cycle's p99 in a storm of reruns, 20 to 1.3 times the quiet one on a busy machine; 3.9 times in the end, on a quiet one. But [the bad day then waited in that lane](crowds-of-merges.md#the-bad-day-still-misses), so its threshold was raised. | Not alone |
| [Merges in bulk](merges-in-bulk.md) | A branch 500,000 merges behind, 18 to 2.8 s | Not run in turn |
| [Pages of the log](pages-of-the-log.md) | 1,000 random rows of a long history, 0.9 to 0.27 s of CPU. In a short one, 0.1 to 0.2. | Not run in turn |
| [Repair in batches](repair-in-batches.md) | Refilling 300,000 objects, 199 to 18 s. The batches themselves gave 9 s of that. | Yes |
| [Backups in batches](backups-of-small-objects.md) | 35.7 to 3.6 s | Its two changes were not timed apart. |

Together, on five separate machines, they took a clean cycle's p99 on [the lab's real day](a-real-day.md#results) from 110 times its quiet one to 1.3. None was measured alone on that mix.

### The last round

It aimed to halve a cycle's CPU, and missed: on 15 machines, with 10 million rows, [46.2 ms became 37.2](what-a-cycle-executes.md#on-the-machines). The rate, 1,275 and then 1,329 a second, stayed within the machines' drift.
Over a third of that saving was the index's, with two copies, and the third has since come back.

| step | what it gained | alone? |
| --- | --- | --- |
| [Two copies of the index](what-a-shard-costs.md#messages-and-copies), not three | The index 13.1 to 8.8 ms a cycle, and no rate. Undone: at 800 million rows it left the shards no room. | Not alone |
| Held announcements, a short beat, and more native work on a shard's loop, in that entry | 8.8 to 8.2 ms, and five messages of 36. A long beat gained nothing. | The three together |
| Prefetches in bursts, in that entry | A cycle's probes 1.57 to 1.29 ms | Yes, outside a cluster |
| [Six small savings in a front](what-a-cycle-executes.md#tried) | A front 11.6 to 10.7 ms, on one machine | The six together |
| Buffers from the heap, and arenas in huge pages, in that entry | Fronts 19.3 to 18.2 ms. The arenas gave 2% on one machine. | Only the arenas |
| A first write goes to the front that made the branch, in that entry | Reads of the refs 1.44 to 1.00 a cycle | Yes, as a count |
| Shared looks at the refs, and packs that wait longer, in that entry | 88 to 84 ms a cycle at 13 a second, on six local nodes | The two together |
| [Relays](relays.md#relays) | A tenth to a third of the leader's CPU, and its timers 2 ms late in place of 6 to 10. No gain in the rate was proved. Removed. | Nearly |
| The journal's map in pages, in that entry | 31.6 to about 15 µs a cycle | Yes, outside a cluster |
| Merges enter their queue without a task, in that entry | 71 to 49 µs a merge, in batches of 50 | Yes, outside a cluster |
| The collector reads ahead, in that entry | Its first scan under load, from 6–8 s to 1.8 | Not alone |
| [Clients choose nodes by cost, and leave a silent one sooner](no-stall.md#each-change) | The slowest call after the leader is killed, 5.0 to 1.0 s, on five local nodes | The two together |
| Quicker elections, and a starved leader that resigns, in that entry | The gap after a kill, 0.6 to 0.1 s. Nothing shown after a pause. | Not alone |
| [Runs copied through `home`, several parts at once](no-stall.md#an-index-that-returns) | A returning index is level after 5 s, not 14 | Not alone |
| [Parts past the page cache](writing-audio.md#cpu) | Imports 40.7 to 31.3 s of CPU a GB. The first scan of new audio is slower. | Nearly |
| Parts in short steps, and a smaller gate, in that entry | A cycle's p99 beside 64 uploads, from about 520 ms to 360, and then 143, on three local nodes | The steps, yes |
| [A crowd at 16 matches](crowds.md#later-16-matches-a-cell-and-a-native-lane) | A cycle's p99 in a storm, from 2.2–4.0 times the quiet one to 1.8–2.5. The native lane alone gave a fifth more reruns, and no better p99. | Not run in turn |
| [A catalog that lasts](a-catalog-that-lasts.md#results) | A restart with 30,000 epochs, from 7–10 s to 2 | Yes, storage processes only |
| [One write for a batch of repairs, and names as arrays](history-measured.md#refilling-and-backups-what-each-change-gained) | A refill from about 15 s to 12.6, and then 10.5 | Yes |
| Fewer calls for each object of a backup, in that entry | 31.1 to 27.5 s, and half of the fronts' CPU | Yes, within the noise |
| [Upstream's XXH3](native-page-reads.md) | A cached page 4.4 to 3.7 µs, and 60 lines of our C | Yes |

## The lessons that cost the most

1. **One machine does not predict a cluster.** Packets on loopback are nearly free, so 0.4.0 halved the CPU there and [kept little of it](bound-by-packets.md) on separate machines. HTTP did well on 9 machines, and [collapsed on 53](peer-calls.md). Count messages, and go to separate machines early.
2. **Messages and wake-ups cost more than bytes.** We budgeted in bytes [at the start](layout.md#wrong-guesses), and blamed copies [again in 0.5.0](what-a-message-costs.md). Relays, funnels and beats, which gather messages, gained next to no rate on separate machines, though [the last relays](relays.md) did spare the leader. Sending fewer, from fewer processes, did.
3. **A model that follows the engine checks nothing.** Both of ours had copied its exceptions, and agreed with its wrong answers. [Laws](testing-the-laws.md), and [a model written from them alone](a-second-checker.md), found the faults.
4. **Recovery belongs where a simulator can reach it.** Six [replaced entries](README.md#replaced) went into sparing etcd and mending its files. [A journal of our own](a-journal-of-batches.md) made them all needless, and halved a lone cycle.
5. **The slowest machine sets the pace.** A write waits for every part of the index, so [16 shards](scaling-out.md#the-barrier) lost to four, and [one answering copy](which-index-answers.md) to the quickest of several. Machines of one size [differ threefold](chained-swaps.md#the-run-at-1500-failed): time a loop before a long run.
6. **A clean, short benchmark hides the worst.** The index [outgrew memory](scaling-out.md#the-index-outgrew-the-page-cache) after 390 s, and the collector [fell behind](chained-swaps.md#the-queue-was-not-the-only-limit) after a run of 40 s had passed. 0.4.0 looked healthy until it had [neighbours](a-real-day.md).
7. **Saving CPU raises the rate only at the limit.** Shared files, chosen copies and a lighter leader each saved CPU, and gained no rate. Find what is full first, and look again after each change.
