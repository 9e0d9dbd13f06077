# Leases for enrichment

**Problem.** 4,000 workers must not compute a sample twice, and a dead one's work must move in about 10 s. At a
heartbeat every 2 s, leases in the refs would be 2,000 etcd writes a second. That was ruled out on the estimate, not tried.

**Chosen.** One pure state machine, in a home's memory or in a locked file. A key in the refs names the owner, and is
written only when a run starts, moves or ends. Rendezvous alone was rejected on paper: fronts that disagree on a
node's health would make two coordinators, and a new one could not tell a fresh run from one that needs a grace period.
Workers do the surveying, so the coordinator needs no engine.

**Overlap against "one batch for each kill".** If batch N is being saved while N+1 is computed, a kill costs two. So
the worker first deposits N's result with the coordinator, which hands it to the next worker if need be.

**Heartbeats from a thread** stop when native code holds the interpreter's lock. A child process repeats them after 3 s
of silence; a test holds the lock for 14 s.

## The storm

100 workers passed at once. 4,000 did not. Each line is one run with the same workload, 400 workers and the
coordinator's node killed together, on a machine that others were also loading (load average 100 to 450 on 32 cores).
So some of each difference may be load.

| system | batches in excess (limit 400) | what it showed |
| --- | --- | --- |
| As first written | 2,380, and workers gave up after 60 s | uvloop accepts one connection a turn: 19 of 200 in 20 turns, where asyncio takes all 200. Liveness probes timed out, and clients sent everything again. |
| Accept in bulk, share liveness between threads, batch heartbeats | 2,024 | Every worker finished, but repeats kept coming long after the kill: live workers were losing their leases. |
| Lengthen leases and the grace period while heartbeats are late | 550 | The rest fitted deposits lost with the coordinator. |
| Copy deposits to the next home | 398 | |
| The same, with no kills | 0 | |

**Wrong guess.** The first longer lease decayed with a 20 s half-life, so it ran out during the very silence that it
was meant to cover. The test on a turned clock caught it. Each late heartbeat now holds its length for a fixed time.

**Not solved.** If only the home's process restarts, and it takes its own run back, the deposits on the standby go
unused. A worker killed at that moment can cost two batches.

## As built

Workers find the missing samples from the index, newest rows first, and stop looking once they have found as many
as the branch's counts say are missing. A coordinator leases them out in batches. It is in the memory of one node, or
in a file for a store in a folder. Leases only save compute: a worker reads again what is missing before it
computes, and the commit keeps what is there.

While `fn` runs, other threads read the next batch and commit the last. Before `fn` starts on a batch, the last
result is copied to the coordinator, so that it outlives the worker. A result over 4 MiB is committed first instead,
so `fn` waits for that commit.

## Each failure, with its thresholds

| what happens | result |
| --- | --- |
| A worker is killed or paused. | Others take its batches after 8 seconds. Only the batch that `fn` was computing is computed again. |
| On a folder, a worker is paused in the middle of a commit. | It holds SQLite's lock, so all writes wait until it goes on or is killed. A cluster has no such lock. |
| A batch takes hours. | The worker keeps it, even if native code holds the interpreter's lock: a small child process then sends its heartbeats. |
| SIGTERM, with `enrich` in the main thread. | The batch in progress is finished and saved, the rest is handed back, and `SystemExit(143)` is raised. |
| `fn` raises. | The batch is halved until the bad samples are alone, and each is tried 3 times. The rest is finished. |
| `fn` kills its process. | After two deaths the batch is split, and the parts run one at a time. A sample is given up on after 4 to 6 deaths in all. |
| `fn` fails on 48 samples in a row. | It is tried on a sample that it managed before. If that fails too, the worker stops with the error. If there is none, only a first run stops. |
| `fn` returns missing, extra or repeated ids or columns. | `InvalidInput`, which names them. Nothing of that batch is saved. |
| Rows are removed or corrected during the run. | It is no error. A result is dropped if its row is gone or has another payload, and the next run computes what is missing. |
| Values are detached. | The next run computes them again. A batch that was read before the `detach` does not bring them back. |
| A node dies. | Workers carry on. If it coordinated the run, no new batch starts for about 10 seconds. |
| The store is overloaded. | Leases lengthen, up to 60 seconds, while heartbeats arrive late. |

When samples were given up on, every worker ends with `EnrichmentFailed`. Its `total` counts them, `failures` maps
the first 1,000 ids to their reasons, and `report` is the worker's report. They stay missing, and the next run tries
them again.

## Overlap and failures, as of 0.9.0

| argument | meaning |
| --- | --- |
| `overlap` | Commit a batch while `fn` has the next, and read up to three ahead if `fn` waits for them. It is on by default. In a folder, commits do not overlap an `fn` that keeps its processor busy. |

| what happens | result |
| --- | --- |
| A worker is killed or paused. | Others take its batches after 8 s, or up to 60 s under overload. Two batches at most are computed again, or one with `overlap=False`. A live worker may take hours. In a folder, a paused commit holds up all writes. |
| An input of `fn`, the payload or a column of `where` changes before the result lands. | The sample is computed again, if it still passes. If an input key has gone, or keeps changing, it waits for a later run. |
