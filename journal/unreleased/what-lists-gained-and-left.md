# What the work on speed gained, and left

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

This follows [the account of coding and age](../what-coding-and-age-left.md). Each change's own gain is in its entry, and [separate machines](coding-on-separate-machines.md) have theirs.

## The main job

`hedgerow bench --seconds 6`, saturated, on one machine of 32 cores, in turn with 0.6.0 under the same driver. Each cell has three runs, in order. The code was `eb31b5a2` for the first three rows, and `e939f7d7` for the others.

| | cycles a second, 0.6.0 | now | server CPU, ms, 0.6.0 | now |
| --- | --- | --- | --- | --- |
| 3 nodes, 192 lean workers | 578, 905, 897 | 770, 922, 917 | 28.4, 21.7, 22.1 | 21.7, 19.1, 19.3 |
| The same, 768 with 100 rows | 2,725, 2,997, 2,831 | 3,602, 3,661, 3,627 | 7.3, 7.0, 7.2 | 5.4, 5.3, 5.5 |
| 3 nodes, 48 clients | 468, 523, 506 | 565, 529, 530 | 24.7, 21.3, 21.7 | 19.4, 20.9, 20.8 |
| 13 nodes, 384 lean workers | 392, 550, 566 | 886, 975, 894 | about 59, 42, 40 | 24, 22, 25 |
| 3 nodes, a lone client | 37, 42, 45 | 45, 47, 47 | | |
| 3 nodes, the bad day | 452, 510, 467 | 581, 611, 571 | | |
| A folder | 166, 168, 177 | **153, 166, 159** | | |

So CPU fell by 1.15 times on three nodes, 1.3 with small writes and 1.8 on thirteen. The aims were 2.2, 3.5 and 3.5. A folder is 8% slower.

These runs end before the collector has archived an op id. After that [every call asks the index](coding-on-separate-machines.md#longer-waits-and-what-the-rate-is-bound-by), so runs of a minute cost more.

## Where to look next

1. **A front's Python,** 3.7 ms of a small cycle's 5.4. Only the calls became lists; [each request still runs by itself](requests-as-lists.md).
2. **The index,** 7 ms of a large cycle's 19. On three nodes it has not gained.
3. **Op ids in the archive.** They cost a lone cycle four calls, and [no safe short cut is known](look-ups-at-the-second-holder.md#op-ids-are-still-sought).
4. **Waits on separate machines:** a busy trunk's pack is a coded put, and the leader shares its machine with fronts and a bundler.

## Still slower than 0.6.0, or open

- A scan of clips on 13 nodes is [2.3 times slower](reading-from-holders.md). On five it is level.
- `check` is 4.6 times as fast, not ten: 9.0, 8.8 and 8.7 s after 20,000 merges on three nodes, in turn with 40.2 and 40.9. A third run of 0.6.0 passed our limit of 100 s.
- `bench --age` makes 770 jobs a second on 32 cores, so three million take over an hour. That store has not been made.
- A refill and a move of small objects [still go by their count](relaying.md).
- The pause after a share of the index is lost [grows with its keys and the log](a-lost-share-answers-early.md).
- After slow puts, a hung disk can cost one up to 15 s in the simulator.
- With one call in 50 lost, 3 of 33 simulated histories never land one merge, since any lost read ends a try.
- Nothing rebuilds a [shelf](../shelving-the-log.md) that is lost beyond the promise.
