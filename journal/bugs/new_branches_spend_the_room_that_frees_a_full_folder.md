# New branches spend the room that frees a full folder

A model that tested the spare WAL found this. It is no regression: on such a disk 0.7.0 deletes nothing at all. **Open.**

It breaks the promise that `gc` works on a full disk.

**How it shows.** An ext4 disk is full into its reserved blocks. A store of 30 MiB accepts about 110 new branches, and refuses the next. From then on a forced delete is `Unavailable`, and `gc` had not returned when we stopped it after about a minute. With no new branches, both work.

**The cause.** Any commit may use the lent WAL. The main file cannot grow, so no checkpoint empties the WAL, and the room of the ballast goes to the reserved blocks. Commits that free nothing should be refused while the WAL is lent and cannot be emptied.

The script is `scripts/new_branches_spend_the_room_that_frees_a_full_folder.py`.
