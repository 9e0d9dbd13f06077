# A pickle names only the top of the package

**Problem.** Checkpoints hold datasets, snapshots and commits. Those of 0.3.0 could not be loaded by 0.4.0 at all, since a pickle names the module
of each class, and we had moved them. Looking at what 0.4.0 pickled showed more: a snapshot brought its caches, down to a filter's rows, and `Batches` its whole plan.
Those cached rows would have outlived the correction of filters on float32.

| option | verdict |
| --- | --- |
| Leave a stub at every old path. | Code for old programs alone, and it grows with each move. The inner objects' fields would be frozen too. |
| One function that rebuilds anything from a tag and a dict. | A second list of all classes, and errors would have to import the top of the package. |
| Set each public class's `__module__` to the package that exports it, and pickle arguments only. | Chosen. Tracebacks say `hedgerow.NotFound` too. But `inspect.getsource` no longer finds those classes. |

Loading must not need the store, since the token may come later. So `Batches` plans again on first use, which reads four windows.
What `multiprocessing` sends to a child keeps its caches, as both ends run one release.

The pickles of 0.4.0 name inner modules, which now have to stay importable. A fixture written by that release fails if one moves.
