# One full disk made healthy nodes keep every imported byte

**Found by** a model that tested fragments.

**How it showed.** A front and a `blobs` each grew by 3.6 GB in 36 s.

**Cause.** A refused copy's error was in a cycle with the frames that held its bytes, and Python collects cycles by the count of objects.

**Fix.** Both ends drop such an error's frames, before a future takes it, since that keeps the traceback too. For other cycles, each role collects the young every second, and all once its memory has grown by half. After 1.8 GB of imports, no process has grown by 50 MB.

**Cost.** A full collection, which holds the loop, each time that a process grows by half and by 256 MiB.

**Test.** `tests/cluster/replicas/test_lasting_faults.py`.
