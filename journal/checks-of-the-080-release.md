# Checks of the 0.8.0 release

A model that wrote none of the fixes made these, on `667260e5` and again on `1cf8de6e`, with Python 3.11 on x86-64. Its four cores ran other clusters too, so no rate here is a figure.

## Installing

A wheel (`pip wheel .`, in a clone that was then deleted) and a git URL (`pip install git+file://...@COMMIT`) each went into a new virtual environment, with no extras. Both gave these results, on both commits.

| step | result |
| --- | --- |
| `pip check` | Nothing is broken. |
| `cluster up --nodes 3`, and `down` | It serves, and no log has a traceback. |
| Branch, import 10,000 samples, attach a key, merge and pin | The pin's scan equals what was written. |
| `hedgerow bench` on that cluster | No wrong answer, in a million rows and about 120 merges. |
| `hedgerow check` | Nothing is missing, damaged or short of copies. |
| `hedgerow bench` on a folder | No wrong answer. Two of the four runs said `OVERLOADED`, and one of those left 16 cycles unanswered. |

## The examples of 0.7.0's manual

None needs an upgrade step. These ran in the environment of the tests, which has PyTorch.

| examples | result |
| --- | --- |
| The 39 blocks, on 16 pages, that 0.7.0's tests of its manual run | All ran, on both commits. This manual has the same blocks. |
| `examples/pitch.py` | It ran, on the later commit, as did the next two. |
| `cluster up --host`, `restore` into it, and `cluster add --nodes 2` | They ran, with `localhost`. |
| `bench --nodes 3 --saturate` | No wrong answer, at a hundredth of the rows. |
| The long benchmarks, `scripts/demo`, `scripts/test`, and those for separate machines, a lost quorum or a bucket | Not run as written. |

## A false alarm of the fault test

A run with `--upheavals`, seed 702 and 150 s reported a violation: a trunk of clips was `NotFound`. The record has no other call on that name. A new trunk is due every 30 s, so the last was due just as the load ended, and nobody had made it.

`read_back` now makes each trunk first, under the op id that the load uses. The model that found this, and did not write the change, holds it to be as strict: a trunk that was lost and is made again lacks its acknowledged commits, which the checker demands. That is by reading. A run of 30 s on `efa33a71` reached the same case, and was clean.
