# Two lanes for the tests

## The problem

CI had refused four of eight submissions, mostly for tests that failed or hung only now and then. All 13,340 tests shared one pool of 24 workers on 32 cores.
A simulation that took a whole core for a minute ran beside a cluster whose nodes suspect each other after 0.4 s of silence.

One run with a probe on every test, beside other work, gave:

| tests | number | wall, s | own CPU, s |
| --- | --- | --- | --- |
| On the shared cluster | 1,404 | 861 | |
| Others that start a process | 795 | 4,874 | |
| The rest | 11,141 | 12,115 | 5,142 |

So the rest need about 12 cores for seven minutes, and more workers than cores, since they wait for syncs.

## Options

- **A marker in each file.** It would have changed 175 files, and nothing would notice a missing one.
- **Telling from a file's imports.** That is a guess: `enrich` starts a process of its own, and no import shows it.
- **Moving a test to the other lane when it first starts a process.** That is a retry.
- **One list, and a check.** Chosen. Tests of the shared cluster need no entry. An audit hook fails an unlisted test that starts a process, and one test reads the files for real clocks.

## Wrong guesses

- The probe's audit hook saw no process in the benchmark's tests. Python 3.11's `spawn` raises no event, so the check wraps `Process.start`.
- `test_a_failed_sync_leaves_nothing_that_counts` once counted 9 objects of 10, and load was not its cause. A failed backup cancelled its other puts, but their threads went on after the call had freed the folder's lock.
  The next run found that object, and did not send it. It could not have counted unsynced: a file is synced before it gets its name, and a run syncs the folder of each object that it finds. A backup now waits for its threads.
