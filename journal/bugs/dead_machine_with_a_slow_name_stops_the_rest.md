# A dead machine with a slow name stopped the rest

**Found by** a model that tested voters and their addresses.

**How it showed.** Once a dead machine's name took 4 s to be denied, the two living nodes could open no connection.

**Cause.** Every dial began a look-up, and all shared the loop's few threads.

**Fix.** Each name has one look-up at a time, in a thread of its own (`calls/dialling.py`).

**Test.** `tests/cluster/replicas/test_names_of_hosts.py`.
