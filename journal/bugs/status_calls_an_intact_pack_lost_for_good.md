# `status` said for good that intact objects were lost

**Found by** a model that checked a record of requests under faults. `status` said that every copy of some packs was gone, and allowed no failure, though all their owners had them. Only `check` cleared it. No release had it.

**Cause.** A pack that still rode in the journal had a copy only on a spare, which lost it and noted a loss. The pack then moved to its owners, but the keeper reviewed its notes against its own disk alone.

**Fix.** A loss is forgotten once any node gives an intact copy, or if it is of a pack that still rides.

**Cost.** While a node has notes of losses, it asks every node about them, once a second at most.

**Test.** `test_a_spare_stops_counting_a_loss_once_the_owners_have_the_object`, in `tests/cluster/replicas/test_lost_copies.py`, and `test_no_keeper_misses_a_pack_until_it_has_stopped_riding`, in `tests/simulation/test_cold_starts.py`.
