# Dead machines were dialled without a back-off

**Found by** a model that tested voters and their addresses.

**How it showed.** Three idle nodes began 785 connections a second, a minute after two others had died. A successor at a dead machine's address was flooded with handshakes.

**Cause.** Each link dialled at every tick and for every call. Peers' ports accepted one connection in each turn of the loop.

**Fix.** It is taken from [unreleased work](../unreleased/dialling-the-dead.md): dials get rarer with the absence, a link that is hung up on rests, and a port takes all waiting connections. The same run gives 320 a second at first, and 78 after a minute. A hint for a node that has just lost its index is dropped, where it raised.

**Cost.** A call to a peer that refuses waits up to 0.1 s. An idle link notices a return up to 2 s late.

**Test.** `tests/cluster/replicas/test_redials.py`, `test_crowd_of_dials.py` beside it, and `tests/cluster/map/test_index_shares.py`.
