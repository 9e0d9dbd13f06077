# A copy back detached a restored hidden value

**Found by** a model that tested the fixes of 0.8.0.

**It showed** as a lost value. The lab detached it, removed its row and reverted the detach, with copies between. The merge of the laptop's unrelated work detached it again. No release had it.

**Cause.** A copy carries no new value of a removed row, so the laptop kept the detach. It then sent every detach of a value that the lab's pin held, old or new.

**Fix.** A detach is not sent if the sender had it already in each shared pin that holds the value. So the detach of a hidden value that 0.7.0 left behind is not made up for until a pin shows the row.

**Test.** `test_a_value_that_was_restored_under_a_removed_row_stays`.
