# A put waited for hung disks, though another machine was back

**Found by** a model that tested coded objects, before 0.7.0 was released.

**It showed** in the simulator, with two of five disks hung and a third machine away for four seconds. A put that began then never ended.

**Cause.** A put looked for others to try only when a call ended. It never went back to a machine that had failed.

**Fix.** While nobody answers, and too few have for a lower k, it looks at each other zone again every half second or so.

**Test.** `tests/simulation/test_coded_objects.py`.
