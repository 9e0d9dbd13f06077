# Machines with an old map deny what only newcomers hold

**Fixed, and never released.** The simulator found it, growing one machine to three.

Just after `cluster add`, a put can be acknowledged by new machines alone: two of three, or five of nine. If a reader and all the old machines had yet to hear of the new map, they agreed on its version, and "proved" the object absent. A listing likewise called itself complete.

Agreement among those asked shows nothing about those not asked. So "absent", "lost" and a complete listing now also take a read of the map from the journal.

`test_a_machine_that_has_yet_to_hear_of_newcomers_denies_nothing_that_only_they_hold` has both.
