# A retired member ran on, and a partition then lost acknowledged writes

**Found by** a model that tested the operator's tools.

**How it showed.** A zone's first machine was retired by the manual, and was still on. One partition gave two leaders, both acknowledged writes, and one side's were lost.

**Cause.** Removing the entry made the zone's next machine its member. The others took letters from both, and the old one never stopped being a voter. So two majorities shared a zone, but no machine.
A dead machine that booted after its entry was removed could come to vote in the same way.

**Fix.** Each zone has one seat: see [the design, with its cost](../one-voter-for-each-zone.md). The manual moves the member before it retires the machine.

**Tests.** `tests/consensus/test_rival_machines.py` has the model and the storms. Its first mutation is the old rule. `tests/cluster/journal/test_replaced_members.py` has real processes.
