# A rerun reopened a conflict that `prefer` had settled

**Found by** a model that tested the fix which brought it. No release had it.

**How it showed.** A value was changed and changed back, and `prefer` left it out of a branch that had detached it. After a rerun of the first write was merged, the next merge was a `Conflict` again.

**Cause.** `_loses_late_work` knew what was left out by the put's name, and the rerun made another put of that content late.

**Fix.** A side that has any late put of the content has left it out. A late put is then no news to it if it knows that put, at whatever time. The plain model and the audit's follow. The laws' witness needed no change.

**Rejected.** Excusing every put of the content would also suppress a new change back, which is work that nobody has ruled on.

**Test.** `test_a_rerun_does_not_reopen_what_prefer_settled` in `tests/laws/test_laws.py`.
