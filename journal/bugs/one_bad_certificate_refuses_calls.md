# One bad certificate refuses calls that other nodes would serve

**Found by** a model that tested the clients, by reading.

**It showed** as `Unauthorized` for each call that chose that address.

**Cause.** The client took a failed check of a certificate for its own wrong CA, and tried no other node.

**Fix.** It is a failure of that node. The call is `Unauthorized` once every node has failed, and none of them is known to be trusted.

**Test.** `test_bad_certificates_refuse_a_call_only_if_no_node_is_left`, in `tests/behaviour/test_connecting.py`.
