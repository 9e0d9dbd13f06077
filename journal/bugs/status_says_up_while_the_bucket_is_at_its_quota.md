# `status` said `up` while the bucket was at its quota

**Found by** a model that tested losses. Every release has it.

**How it showed.** Every import was refused, while all nodes showed `up` and `status` allowed a failure.

**Cause.** The trial write replaced one empty key, which adds neither a byte nor an object.

**Fix.** Each node adds a key of its own, and deletes it. One byte is not enough, since a bucket mostly stops a little short of its quota, and a large trial each time would cost too much.
So a process whose object a quota refuses notes the size in `refused-by-bucket`, in the data folder. The trial has that size, up to 8 MiB, until a quota no longer refuses it.

**Cost.** A delete for each trial. A bucket that is nearly full shows only once it has refused an object, and only on that node.

**Test.** `test_a_bucket_at_its_quota_is_no_bucket` in `tests/cluster/node/test_status_of_links.py`.
