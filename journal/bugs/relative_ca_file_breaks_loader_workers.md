# A relative CA file, or a pickle's, could not be found by another process

**Found by** a model that tested the clients.

**How it showed.** After `os.chdir`, a loader's workers failed with "the CA file cannot be read". So did a pickle on a machine without its maker's path, though `HEDGEROW_CA` was set.

**Cause.** A session kept the path as it was given, and each process read that path.

**Fix.** `connect` makes the path absolute. Another program's pickle whose file is absent takes the one with which this program connected to that URL, or else `HEDGEROW_CA`. A file that this program named is never replaced.

**Cost.** One `stat` for each call through another program's pickle. If the pickle's path holds another cluster's CA, the node is still refused as not trusted.

**Test.** `tests/client/test_ca_files.py`.
