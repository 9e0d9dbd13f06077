# Pins swamp a node that was paused

**Found by** a model that tested the core on real clusters.

**The promise.** A pause costs only time, and a node needs no command to become whole again.

**How it shows.** Forty clients make pins, about 300 a second, on three nodes. One node is paused for 12 s. In about one pause of three, it then shows `blobs stopped` for as long as the pins go on: three minutes were watched. Its `blobs` grew from 200 to 740 MB. The cluster serves, but has no failure to spare. The node recovered 40 and 100 s after the last client had stopped. That showed in four of four runs that repeated the pause, and not without pauses. Lower rates were hardly tried.

**Cause.** Since 0.7.0, each pin has come to stamp the objects, with calls to list, put and delete marks on every node. Nothing shares those among the pins of a front. `Stragglers.each` goes on sending them to a suspect without waiting, so nothing slows the senders.
`stalls.waiting` then copies and walks all waits whenever one ends that took over 0.1 s. So a backlog costs its square, and a profile of that process had 98% of its samples there. It misses its pings, stays a suspect, and gets more.

After such a pause, the node's other processes also restart, and log that "the refs have gone back in time". They had not: over 32 stamps had passed.

**Script.** `scripts/pins_swamp_a_node_that_was_paused.py`.

**Fix.** The end of a wait only leaves a note, which a watching caller applies at its next look. So a backlog costs its length. The calls to a suspect, and the restart, are unchanged.

**Test.** `test_the_end_of_a_wait_does_not_go_through_the_others`, in `tests/client/test_hung_folder.py`.
