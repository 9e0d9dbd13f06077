# The main job in 0.9.0

**The question.** How much less does a cycle cost than in 0.8.0 (`b425ade8`), when neither release is overloaded? [The last comparison](where-the-time-goes.md#the-release-on-one-machine-9e5f20df) could not say for five nodes, since 0.8.0 had too many workers.

| on one machine | times less server CPU, in the fair pairs | by the medians of all runs | floor | aim |
| --- | --- | --- | --- | --- |
| Five nodes | 2.05 | 1.96 | 2: **borderline.** The one fair pair meets it, and the medians miss it. | 2.5: missed |
| 13 nodes | 2.29, 2.24 | 2.04 | 2.2: **borderline.** Both fair pairs meet it, and the medians miss it. | 3: missed |
| Five nodes, 100 rows | 5.7, 5.1 | 5.6 | 2.5: met | 4: met, but see [the doubt](#writes-of-100-rows) |
| Three nodes, against the first version | 4.4, 4.3, 4.5 | 4.5 | | |

## Method

Each comparison had a fresh virtual machine of 32 EPYC cores that ran nothing else, though its host had other tenants. Each release was installed with `pip install .`, and ran its own driver on default settings.
They ran in turn, the older first: a warm-up each, and then three runs. Cells list those three in order. No answer was wrong, in the warm-ups either.

```sh
B="hedgerow bench --seconds 20 --check-fraction 0.05 --dir /dev/shm/new-folder"
$B --lean --processes 6 --nodes 5 --cores 4 --saturate $WORKERS
$B --lean --processes 6 --nodes 13 --cores 2 --saturate $WORKERS
$B --lean --processes 6 --nodes 5 --cores 4 --batch-rows 100 --saturate $WORKERS
$B --processes 12 --nodes 3 --cores 6 --saturate 144  # against the first version
```

A † marks a run past the limits: 1 s for the merge's p99, and 2 for the cycle's. A pair is fair if it has no such run. The numbers of workers were chosen from earlier runs, to come near those limits, and were not searched for.
"Host's delay" is the seconds for which the 32 cores, in all, waited for the host's. A whole run has about 1,100 to 1,600 core-seconds. We did not check whether op ids are archived in runs this short.

## Five nodes

| release, workers | cycles a second | server CPU, ms | merge's p99, ms | cycle's p99, ms | sends | kB on the wire | host's delay, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `4b78227d`, 1,400 | 915†, 1,157†, 1,390 | 18.4†, 17.0†, 15.0 | 759, 649, 533 | 2,921, 2,059, 1,689 | 6.8–8.6 | 1,392–1,404 | 180, 97, 28 |
| 0.8.0, 160 | 436, 418, 485 | 33.3, 33.5, 30.8 | 755, 897, 528 | 1,425, 1,517, 1,349 | 26–28 | 1,385–1,441 | 158, 81, 33 |

**The host disturbed the first two pairs,** which gave 1.81† and 1.97†. The warm-ups, new and then old, took 21.9† and 40.4 ms, with delays of 195 and 25 s.
In the last pair, fronts went from 11.7 ms to 7.1, `blobs` from 6.2 to 1.5, keepers from 3.5 to 1.0, the journal from 2.9 to 0.5, and the index only from 5.9 to 4.6. Fronts and the index are now 78% of a cycle.

An earlier comparison, of `f01673ac`, took 22.2, 14.4 and 15.4 ms, where 0.8.0 with 160 workers took 38.7, 38.2† and 31.7. Its fair pairs give 1.74 and 2.06.

## Thirteen nodes

| release, workers | cycles a second | server CPU, ms | merge's p99, ms | cycle's p99, ms | sends | kB on the wire | host's delay, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `0f01444a`, 1,200 | 1,127†, 1,382, 1,225 | 18.5†, 15.2, 17.8 | 634, 409, 477 | 2,384, 1,370, 1,559 | 9.8–11.4 | 1,597–1,624 | 66, 0, 22 |
| 0.8.0, 640 | 651, 736, 670 | 36.3, 34.8, 39.9 | 885, 821, 875 | 1,984, 1,685, 1,891 | 43–45 | 1,542–1,604 | 46, 27, 11 |

The first pair was the most disturbed, and gave 1.96†. The warm-ups took 24.3† and 46.9† ms, with delays of 188 and 145 s. Bytes on the wire did not fall.

## Writes of 100 rows

| release, workers | cycles a second | server CPU, ms | merge's p99, ms | cycle's p99, ms | sends | kB on the wire | host's delay, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bec985aa`, 2,400 | 4,188, 4,354, 4,233 | 4.0, 3.9, 4.0 | 334, 308, 311 | 931, 862, 875 | 1.8 | 58–59 | Under 1 |
| 0.8.0, 144 | 600†, 630, 686 | 22.4†, 22.2, 20.4 | 954, 757, 702 | 2,677, 1,189, 1,159 | 19–20 | 64–69 | 2, 1, 1 |

The warm-ups took 4.6 and 31.1† ms. The new code had room for more workers.
`f01673ac` took 4.8, 3.8 and 3.9 ms, where 0.8.0 with 192 workers took 17.3, 25.8† and 23.5†. That one fair pair gives 3.6, which is short of the aim.

**0.8.0 costs twice what it did when the target was set,** 9.3 to 10.5 ms. Against those figures the gain would be 2.3 to 2.6, which is about the floor.
It made 240 to 601 cycles a second in the first fifth of these runs, and 834 to 1,007 in the last, and half of its CPU went to keepers and `blobs`. So it may still be busy with the load before the run. We did not confirm that.

## Thirty-one nodes

These runs were of 12 s, with no warm-up: `--lean --processes 6 --nodes 31 --cores 1`. The target is for sends among servers a cycle, with a floor of 45 and an aim of 25.

| release, workers | sends | cycles a second | server CPU, ms | merge's p99, ms | cycle's p99, ms | kB on the wire | host's delay, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `8842d488`, 640 | 27.0, 22.6, 23.7 | 692, 866, 927 | 34.1, 23.6, 24.1 | 452, 332, 286 | 1,479, 1,221, 1,043 | 1,797–1,871 | 11, 1, 1 |
| 0.8.0, 256 | 162†, 140†, 150 | 266†, 347†, 346 | 92.4†, 71.1†, 75.9 | 1,005, 1,205, 956 | 2,341, 2,349, 1,709 | 1,690–1,742 | 18, 8, 4 |

**The floor is met, and the aim by the median,** but not by the first run. `f01673ac` made 29.3, 24.0 and 24.9 sends. Bytes on the wire rose by 4 to 7%.

A lone cycle and a folder were not timed again. [Their last figures](where-the-time-goes.md#the-release-on-one-machine-9e5f20df) are of `067feaf9`.

## Against the first version

That is `2b7351b`, [built as the scripts' page says](../benchmarks/README.md#the-baseline-and-earlier-releases), with etcd from today's `scripts/get-etcd`. It has no `--lean`, so both used the real client, and 144 workers.

| release | cycles a second | server CPU, ms | client's | merge's p99, ms | cycle's p99, ms | kB sent; stored | host's delay, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `97f161de` | 825, 815, 877 | 15.8, 16.7, 15.7 | 3.3–3.6 | 106, 109, 102 | 362, 353, 333 | 399–407; 1,520–1,554 | 1, 14, 3 |
| `2b7351b` | 320, 314, 307 | 69.9, 71.3, 71.4 | 3.5–3.6 | 258, 257, 256 | 766, 791, 789 | 672–680; 530–730 | 3, 16, 26 |

That is **2.6 times the rate, for 4.5 times less server CPU.** Both had room for more workers. The warm-ups took 21.1 and 90.9 ms.
The new code reports over twice the bytes stored for a cycle. We did not check that the two versions count the same files.
