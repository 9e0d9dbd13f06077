# A listing counted a node that had not caught up

**Found by** a model that read the collector. A simulation confirmed it. Every release has it.

**How it showed.** Two nodes of three acknowledged an object. One died, and the other came back with an old or empty disk. A listing without the object then passed for complete.
So the look after a cold start could miss a lost write, which a later sweep would delete, and old marks could raise a false mix-up. `check` and backups take nothing from a listing that could lose data.

**Cause.** A listing was complete once all machines of most zones had answered, whole or not.

**Fix.** Each answer says under which layout its node was whole before it looked. A listing is complete if the whole ones make up most zones, or if every node answers. That is the rule by which a node catches up.

Refusing every partial listing would have stopped two things for as long as a machine is dead, since after a cold start no node can catch up without it.

- Sweeps, and so op records would fill the refs. After 10 s of partial listings, the look spares the unswept epochs whole, and the next 256.
- The start of older or salvaged refs. A mark of a later stamp shows that they went back, whatever the listing lacks.

A first try waited 60 s, which outlasted the patience of `gc`'s client.

**Cost.** After `recover --without`, the first sweep waits 10 s or a round, and what refused writes leave in about two hours stays for a week.

**Tests.** The three on nodes that have not caught up, older refs and partial listings in `tests/simulation/test_partial_listings.py`. One in `test_hung_reads.py` had demanded that a node which has just restarted make a listing complete, and now demands the opposite.
