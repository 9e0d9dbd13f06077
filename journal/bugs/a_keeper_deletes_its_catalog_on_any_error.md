# A keeper deleted its catalog on any error

**Found by** a model that read the keeper.

**How it showed.** In the simulator, a lack of descriptors made it list its whole disk again.

**Cause.** One handler served every exception.

**Fix.** The catalog stays after errors of the system or the network, and when room or memory is lacking.

**Test.** `tests/simulation/test_room_for_moves.py`.
