# A killed writer broke a folder of several users

**Found by** a model that tested [the takeover after a kill](killed_writer_blocks_other_hosts.md). No release has it.

**How it showed,** after another user wrote from another host:

- In a world-writable folder, `refs.sqlite` was his, with mode 0644. Everyone else was refused.
- In a folder with the sticky bit, every write of his timed out, and both documented cures failed.
- In a team's folder, his `enrich` tried to keep its leases in the founder's `runs/`.

**Cause.** A dead writer was displaced, as a paused clone is, so every kill had `refs.sqlite` replaced by a copy. That changes its owner, and needs room and the right to rename over it.

**Fix.** A writer that is known to be dead only loses its file under `writer/lock/`, as it does on its own host. Looking at a witness no longer removes it, so a process that is killed as it looks takes no evidence along.

A reboot still replaces the file. There the copy now stays open to everyone who could write before, a new owner keeps off the founder's working files, and a failure removes the draft and names the folder to delete.

**Wrong guess.** That a dead writer's last writes may still be on their way. Linux flushes each file of a process that ends, and only afterwards lets go of the hidden one. That is from knowledge of the kernel, and has run only on `bindfs`.

**Cost.** Whoever deletes the hidden file of a writer that is paused in a commit does as much harm as by deleting its lock.

**Lead, not reproduced.** NFS and FUSE hide a file that is open before they rename over it. So after a reboot, `refs.sqlite` may be missing for a moment if a reader on that host has it open, and for good if the host fails just then. `refs.sqlite.new` is then whole, and can be renamed by hand.

**Tests.** `test_a_killed_writers_turn_passes_on_with_no_new_refs_that_would_need_rights_or_room` and the two after it, in `tests/storage/test_hosts.py`. The two about a reboot in `tests/storage/test_several_users.py`.
