# `add` is refused beside a disk with no byte free

**Found by** a model that tested the operator's tools.

**It showed** when another program had filled one disk of three. The runbook says to free space or add machines, but `cluster add` of two says "there is no room for the data on node3, since old fragments stay while a machine is down. Start or replace node3 first". That node is running. With 20 MiB free the change is recorded, as 0.7.0 records it with none.

**Cause.** By reading: its member cannot write, so `objection` counts it as away. But it still reports its room, and `overfilled(drops=False)` asks it for room beside its old fragments. So the failed machine itself blocks the change, though all the others have room.

**Fix.** That second check leaves out the machines that are away, as it always did the silent ones. They must still have room for their share at the end. In the script's story the move then ends, with the disk still full.

**Test.** `test_a_machine_that_has_failed_for_a_full_disk_needs_no_room_while_it_is_away`, and `scripts/add_is_refused_beside_a_disk_with_no_byte_free.py`.
