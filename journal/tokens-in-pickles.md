# A pickle holds a handle to its token

**Problem.** A pickled snapshot held the token, so `torch.save` of a dataset put it in the checkpoint. Child processes get
their snapshots by pickle too, and must go on working.

| option | verdict |
| --- | --- |
| Send the token only while `multiprocessing` starts a child. | A pool's tasks are pickled later, and would have none. |
| Put it in the environment for children. | Every program that the job runs would get it. |
| Encrypt it under the process's `authkey`. | Programs often set that key to a constant, and the checkpoint would then give the token away. |
| Register a reducer with the pickler of `multiprocessing`. | Kept. It covers every pipe, queue and pool, but not a plain pickle that is passed to a child, as joblib's are. |
| A random handle, into a table that children inherit. | Kept, for those. The table lies beside `authkey`, in a private attribute of the process object, so tests cover all three start methods. |

The handle also keeps a copy of a read-only store read-only, in a program that has an administrator's token too.

## As of 0.9.0

A pickled `Store`, `Snapshot` or dataset holds no token, so it is safe in a checkpoint, and later releases load it if 0.8.0 or later made it. The program's own children, from `multiprocessing` or a `DataLoader`,
inherit its token, and its pipes and queues carry it. Any other program, such as a Ray or Dask worker, needs `HEDGEROW_TOKEN`, or must first `connect` to the same URL.
A pickle names its maker's CA file. Where that is absent, it takes the file of that `connect`, a file of the same relative name, or else `HEDGEROW_CA`.
