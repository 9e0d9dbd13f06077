# Retiring a machine after new addresses stops the cluster

**Found by** a model that tested the core on real clusters.

**The promise.** A machine gets another address by an edit of every cluster file and a restart. Machines are added, retired and replaced while the cluster serves.

**How it shows.** Four machines that `cluster init` listed, so with no `name`, all get new addresses as the manual says. The cluster becomes whole. Then `cluster retire` is run for the first.

- The command records the change, and then fails with "2 nodes have the folder". So do `add` and `replace`, and one founder with a new address is enough for that. The cluster file is not rewritten, and the successor of a `replace` exits when it is started from it.
- Two seconds later every write is `Unavailable`, with "too few zones took object". It stayed so for the 60 s watched, in both runs. No machine had failed.

**Cause.** `Local.follow` does not know that an entry with a new address stands for a machine of the map, so it lists that machine again.
`entries.by_id` pairs such entries in order with the machines that are not retired. Once the first is retired, its entry goes to the second machine, the second's to the third, and so on. Every process then calls each peer at another's address.

**Fix.** An entry stands first for the machine that the map has at its address, retired or not. `Local.follow` uses the same match.

**Test.** `tests/cluster/node/test_who_a_node_is.py`. [The script](scripts/retiring_a_machine_after_new_addresses_stops_the_cluster.py) first showed it.
