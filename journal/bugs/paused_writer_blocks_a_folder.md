# A paused writer blocks a folder (open)

**Found by** a model that tested the store for hangs.

**How it shows.** While a job is stopped in the middle of a commit, writes to other branches time out. Reads go on, and the error has the holder's process id.

**Cause.** SQLite has one writer at a time. A paused one has chosen its offsets in the WAL, and writes there when it wakes, so its lock cannot be taken away.

**Open.** These ways were weighed, and none was built:

| way | why not |
| --- | --- |
| Block signals during a commit | `SIGSTOP`, a debugger and a frozen container cannot be blocked. |
| Commit in a child process | Ctrl-Z and schedulers stop the whole group. |
| Wake or kill the holder | It is another user's program, and was stopped on purpose. |
| [Put new files in place of its own](../../docs/internals/folder.md#hosts) | SQLite opens and deletes the WAL by its path, so a pause as it opens or closes would still block, as would a pause of the process that replaces them. A slow sync looks like a pause, so healthy stores would have their refs replaced under every open process. |
| [A file for each commit](../a-folder-on-two-hosts.md#options) | It would end this, but is a new ref store and a new format. |

**Test.** The expected failure `test_a_writer_that_is_paused_in_a_commit_does_not_keep_others_waiting`, in `tests/storage/test_hosts.py`.
