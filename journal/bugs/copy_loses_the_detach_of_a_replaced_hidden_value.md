# A copy loses the detach of a hidden value that was replaced first

**Found by** a model that tested the last fixes of 0.8.0.

**It showed** as a detached value that returned in both stores, with no warning. Between two copies the lab replaced a value, detached it and removed its row. The laptop restored the row, which showed the first value, and its copy back wrote that into the lab. One store leaves it missing. New audio hides a value likewise. 0.7.0 has it too.

**Cause.** `_take_back` asks whether the sender keeps out the very content that the receiver hides. The detach took only its successor.

**Fix.** A hidden value is also detached if the sender has had it, and now has no value in its place, as a shown one always was.

**Test.** `test_a_detached_value_does_not_return_with_its_row`, with a replacement first.
