# No move ended beside a dead minority, once the others had restarted

**Found by** a model that ran the simulator.

**How it showed.** With two of five down, replacing one never ended.

**Cause.** Only an operator could make all f count as empty, so nobody became whole.

**Fix.** A machine that is silent for a minute during a move is excused. Others may count it as empty, since the map now [notes the doubt](objects_of_a_dead_machine_are_called_absent.md).

**Test.** `tests/simulation/test_last_copies.py`, and the storm "replace beside the dead".
