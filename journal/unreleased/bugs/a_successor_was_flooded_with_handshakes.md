# A successor was flooded with handshakes for the machine that it replaced

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

Fixed, and never released. It cost only time.

A fault run (seed 90418, six nodes and their load on four shared cores) replaced two machines at their own addresses, and the move ended about 5 s past the limit of 120 s. The leader resigned eight times meanwhile.
We ran that seed again with a log of each step of the movers, to see where the time went.

- **Handshakes.** The old machine stays in the map until the move ends, and every process kept dialling it. The successor completed each TLS handshake, read a greeting for another id, and hung up.
  Each successor accepted about 100 connections a second, and the other nodes 2 to 6. Their journals lost half of their time, and the others' a sixth. Every step of the move waits for a successor.
  A link that is hung up on now rests for ever longer, up to 2 s, and its calls fail at once meanwhile.
- **Resignations were not the cause,** though they were our first guess: each took 0.4 s at most. But they gained nothing. A follower lost 15% of its time, and the same machine 20 to 40% once it led, which passed for twice as starved.
  A leader that loses under half now needs a follower that loses under a quarter as much.
- **New versions of the map,** which we left as they are. Each step of the voters or the index is one, and voids the drops that are under way. One mover relayed the same 179 objects three times.
  That ends when the index has moved, which took 35 s of this move's 94.

With both fixes, the same move took about 47 s from the second successor's admission, and no leader resigned. That is one run of each on a busy machine, and only the first logged each step, so it does not measure the gain.
A successor still accepted about 50 connections a second. We did not trace those. The links could be ended by never dialling a machine whose address the map has given to another.
Every move of that run ended in time, but the run did not pass: its checker did not yet allow for a denied revert's running twin, and we broke its audit by updating the source under it.
