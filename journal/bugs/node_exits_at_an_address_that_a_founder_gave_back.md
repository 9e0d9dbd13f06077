# A node exits at an address that a founder gave back

**Found by** a model that tested the matching of readdressed entries. Its account was lost, so this one was made again.

**It showed** on three founders with no `name`, at A, B and C. The third moves to D. If it later returns to C and the first gets D, or if the first gets C, the first exits with "the folder is another cluster's, machine's or release's". By reading, an empty folder at C would have run as the third machine. [The script](scripts/node_exits_at_an_address_that_a_founder_gave_back.py) shows both exits.

**Cause.** `by_id` tried the order of the file only if the map's addresses gave the node another entry, and not if they gave it none. And an entry at a founder's first address always stood for that founder.

**Fix.** The file has three readings: by the map's addresses, by order for new addresses, and wholly by order. A node takes the first that agrees with its mark. With no map it waits for one, and with no mark it is the machine that the map has at its address. Founders that only exchange their first addresses look as if one had a copy of a folder that is in use. So such a node asks the supervisor at its old address, for up to a minute, and goes on if that has another's folder too. The script shows that with `--exchange`.

**Test.** `tests/cluster/node/test_who_a_node_is.py` gives four machines every order of five addresses, from five states of the map.
