# One rotted block in a Garage stopped all writes, and `check` did not name it

**Found by** a model that tested the operator's tools, by flipping a bit in a Garage that had one copy.

**Cause.** Garage breaks off a read that fails its own checksum. Only `NoSuchKey` counted as a loss, so the index waited for the object for ever.

**Fix.** After a whole read breaks off, `storage/s3_damage.py` reads on from where it stops. If it gets no further three times, while another object is sent in between, the object is `Damaged`. Every failed read names its object.
Two breaks at one byte would not do: a gateway that cuts every answer in half gives that for a sound object.

**Cost.** Up to 10 s more for a read that fails anyway. A bucket that for a time has lost every copy of one block shows that object as damaged. A collection keeps all that such an object may reach, and the index goes on asking for it.

**Test.** `test_reads_that_break_off_show_damage_only_if_other_objects_are_sent` in `tests/storage/test_s3_calls.py`.
