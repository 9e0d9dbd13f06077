# A retiring machine that was cut off was taken for empty

**Fixed, and never released.** A model that read the mover found it. It lost acknowledged data.

An object is on a and b. The living a is retired, and is cut off for 20 s while b loses its disk. Then b called itself whole without hearing from a, the move found nothing to move, and a was barred with the only copy.

The rule was there so that machines which restart beside a dead one can be whole. But "retiring and silent" does not mean dead.
The map now notes a machine as given up only if it is down when an operator retires or replaces it.

The storms missed it because no cut of theirs lasts over 15 s. A fault test must outlast every timeout that it is about.
`test_a_machine_that_was_retired_alive_is_not_taken_for_empty_when_it_is_cut_off` does.
