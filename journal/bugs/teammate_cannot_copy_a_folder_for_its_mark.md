# A teammate's mark keeps the others from copying a folder

**Found by** a model that tested the operator's tools.

**The promise.** A team's folder works whatever each user's umask, and may be copied, also by hard links.

**How it shows.** With no fault. After a write by a teammate with umask 077, the owner's `cp -a` and `cp -al` of the folder both fail on the file in `objects/marks/`.

**Cause.** `put_mark` takes that file's rights from the umask, and not from its folder.

**Fix.** It takes those of its folder.

**Test.** `tests/storage/test_several_users.py`.
