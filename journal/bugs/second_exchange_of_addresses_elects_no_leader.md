# A second exchange of addresses elects no leader

**Found by** a model that tested the last fixes.

**It showed** as a cluster that did not serve. Three founders with no `name` had passed their addresses round, and two then exchanged theirs while the log of the first was behind. It served once each entry had its first address as its `name`.

**Cause.** By reading: `by_id` takes the first reading of the file that has the node itself where it is. Two of the three take a wrong one, and can ask nobody for a vote.

**Fix.** None yet.

**Test.** `test_and_so_they_may_a_second_time`, an expected failure, and [a script](scripts/second_exchange_of_addresses_elects_no_leader.py).
