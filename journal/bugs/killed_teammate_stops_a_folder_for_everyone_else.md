# A killed teammate stops a folder for everyone else

**Found by** a model that tested the operator's tools.

**The promise.** A team's folder works whatever each user's umask, and a job can crash anywhere.

**How it shows.** A teammate with umask 077 is killed just after making an epoch's folder. The owner's write is then `Unavailable`, with "Permission denied". So is `gc`, though it opens another epoch, after which writes work. The script times the kill with strace, since the window is a few system calls wide.

**Cause.** `rights.mkdir` makes the folder under its name, and only then gives it its rights. Nothing mends one that exists. Files get their rights before their names.

**Fix.** In a shared store, a folder is made under a hidden name, given its rights, and renamed without replacing. NFS has no such rename, so the window stays there.

**Test.** `test_a_teams_folder_has_its_rights_before_its_name` in `tests/storage/test_rights.py`. [The script](scripts/killed_teammate_stops_a_folder_for_everyone_else.py) first showed it.
