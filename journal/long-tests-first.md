# The long tests start first, on most cores

**The problem.** `.ci/run` took 22 to 29 minutes on 32 cores. It used eight workers, since a starved cluster's heartbeats are late.

**Where the time was.** One run of the 9,400 tests of 0.6.0 on 20 workers, beside other work, took 12 min 40 s, and nothing failed at a load of over 60.
So the fear of starving was worth less than it cost. Without the last four tests:

| tests | how many | seconds | CPU seconds, with their children |
| --- | --- | --- | --- |
| In one process | 7,642 | 5,884 | 3,617 |
| That start programs, most of them clusters | 584 | 4,315 | 6,461 |
| On a worker's shared cluster | 1,170 | 435 | not counted |

That run was at 99% after ten minutes. The rest was two workers finishing the procedures of seven zones, which take up to 200 s each and had begun last.
It left 35 GB of temporary files.

**Options.** Only the last was run.

- Two runs, of the tests without a cluster and then those with. Each has a tail of its own, and every test needs a mark that stays true.
- `--dist load`, longest first. A worker always holds its next test too, so the long ones pair up. Each module's fixtures would be made on every worker.
- **`--dist worksteal`, with the list dealt out.** Tests of over 15 s head the runs of every other worker, so at most twelve large clusters are up at once, and files stay together.

Besides, the linters run beside the tests, the package is built once, four shared clusters start at a time, and a test that passes empties its folder.
pytest's own `tmp_path_retention_policy` would do the last, but it hands the same path to the next test while the last one's store may still be open.

**The result.** `.ci/run` in a new clone on 32 idle cores took 10 min 6 s: 8 min 44 s for 10,547 tests, and the rest to install. It leaves about 1 GB. The changes were not timed apart, and the nodes had lost etcd meanwhile.
The longest test takes over three minutes, so more workers would gain little.

Not tried: forking a node's roles from one process that has done the imports.
