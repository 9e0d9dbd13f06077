# `status` failed while one node ran an earlier release

**Found by** a model that tested upgrades.

**How it showed.** An upgrade missed one machine. The cluster served, but `status` ended with a `ValidationError` that named a healthy node, where the runbook promises `DOWN`.

**Cause.** Only `/status` has fields that every release reads. `/usage` was asked at the same time, and its answer did not decode.

**Fix.** An answer of a supervisor that does not decode is `Unavailable`, for every call. Asking `/usage` second would have failed whenever `/status` was late. It costs nothing.

**Test.** `tests/cluster/node/test_status_of_releases.py`.
