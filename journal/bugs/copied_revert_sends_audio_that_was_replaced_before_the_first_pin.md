# A copied revert sent audio that was replaced before the first pin

**Found by** a model that tested [the copy of reverts](copied_revert_leaves_other_hidden_values.md), which brought it. No release had it.

**It showed** when a clip was scored, redacted and then sent. The revert of the scores uploaded the unredacted audio.

**Cause.** To change a hidden value, the copy showed its payload on a spare branch, though the target had never had either.

**Fix.** It does so only for a payload that the sample has had in the target. A hidden value of any other stays behind, like all else from before the first copy.

**Cost.** For each sample with such a hidden value, the copy reads its history in the target, and its payloads in both stores.

**Test.** `test_a_revert_sends_no_payload_that_was_replaced_before_the_first_pin` in `tests/client/admin/test_copy_of_reverts.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
