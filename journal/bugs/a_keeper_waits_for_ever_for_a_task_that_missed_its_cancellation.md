# A keeper waits for ever for a task that missed its cancellation

**Found by** reading, after a run of CI hung in one test, past that test's timeout. The log did not name the test, so that this was its cause is likely but unproved.

**It showed** once the order was forced: a test of keepers hung in just that way, since uvloop swallows pytest's timeout. In the simulator, a node went on following the old machines after a change. It has not been seen on a real cluster. 0.7.0 has the same code.

**Cause.** A task that is cancelled in a `gather`, in the turn of the loop in which one of its calls fails, gets the failure instead. The keeper's loops carry on after `Unavailable`, so their `TaskGroup` never ended. A `TaskGroup` also raises a child's failure in place of a cancellation, and the keeper then started again. The storms missed it since no two of their events share an instant.

**Fix.** `side_by_side` cancels until the tasks have ended, and never trades a cancellation for a failure. The jobs that follow the map, such as the collector, and the tests' leftover tasks are ended the same way. A test that outlives its timeout now ends its process and prints every stack.

**Test.** `tests/simulation/test_lost_cancellations.py`.
