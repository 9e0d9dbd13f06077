# `retire` gave a silent machine up too late

**Found by** a model that read the changes to moves.

**It showed** as a version of the map in which the machine was retiring, and not given up. A move could end there with no roll call.

**Cause.** The command recorded two changes in turn.

**Fix.** `changes.dismissed` makes both in one version, after one question to the guard.

**Test.** `tests/simulation/test_commands.py`.
