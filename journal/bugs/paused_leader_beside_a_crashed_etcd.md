# A paused leader beside a crashed etcd stopped merges for 5.3 s

*Superseded: [elections need no etcd](../elections-without-etcd.md). The code and tests named here are in release 0.6.0.*

**Found by** a model that ran the fault test. Pausing the leader of three, and killing another node's etcd at that moment, repeats it: 4.0 s, against 0.5 for the pause alone.

**Cause.** One etcd of three names no leader, so a new generation is founded, after 1.3 s. Each of its members then asks all its peers before it serves, and waits 1 s for the paused one and 1 s for another that is starting. That took 2.7 s.

**Fix.** A generation that replaces one which served leaves out the nodes that are silent (`cluster/node/etcd_member.py`). A node that finds itself left out founds the next with all of them, so two that cannot reach each other do not take turns.
With etcd killed at five moments around the pause, twice each on an overloaded machine, the gaps were 0.5 to 2.1 s, and once 3.05.

**Not built.** Electing without etcd would be quicker still, but is a change of the election.

**Cost.** When such a node returns, etcd is founded once more, which a journal with a leader does not notice.

**Test.** `tests/cluster/node/test_etcd_generations.py`.
