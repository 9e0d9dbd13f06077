# A name with only an IPv6 address never served

**Found by** a model that tested voters and their addresses.

**How it showed.** `cluster up --host NAME` gave up after 120 s.

**Cause.** A node listened on IPv4 alone, unless its host had a colon.

**Fix.** A node whose host is a name listens on both.

**Cost.** A firewall must cover both too.

**Test.** `tests/cluster/replicas/test_names_of_hosts.py`.
