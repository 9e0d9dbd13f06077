# A benchmark that shows what retries cost

## The problem

The default mix gives duplicates and conflicts 2% of its cycles, one after another. On that, 0.3.0 held about 200 cycles a
second on three nodes. With half of the cycles reruns or replaces, it had been seen to miss 33 a second, with a merge p99 of 1.05 s.

## How hard the bad day is

Both mixes below make half of the cycles overlap. They ran on 0.3.0: three nodes set to one core each, on a busy 32-core machine,
with 2 million rows, for 20 s. Each figure is a single run.

| mix | 32 workers back to back | merge p99 there | merge p99 at 33 a second |
| --- | --- | --- | --- |
| default | 193 and 194 a second | 76 and 82 ms | |
| First try: a sample is in at most two racing reruns, and a replace touches two earlier writes | 125 | 507 ms | 226 ms |
| Kept: a sample is in eight racing reruns, and eight replaces all touch the same eight earlier writes | 83 | 1,501 ms | 1,035 ms |

Our wrong guess was that the share of overlapping cycles sets the cost. The size of each crowd matters as much. 0.3.0 already kept
64% of its rate on the first mix, so a target of half would have been met with no fix. We enlarged the crowds once, and kept that mix.

## Checking merges that race

A sum over a burst is easy to check, but passes a store that gives two merges each other's counts. A search for some order that
explains the answers passes one whose log tells another order. The trunk's log already names the order, so the audit replays each
job's merges in it and demands the exact counts. We did not build the other two.
