# A paused writer blocks a folder (a limit)

**Found by** a model that tested the store for hangs.

**How it shows.** While a job is stopped in the middle of a commit, writes to other branches time out. Reads go on, and the error has the holder's process id.

**Cause.** SQLite has one writer at a time. A paused one has chosen its offsets in the WAL, and writes there when it wakes, so its lock cannot be taken away.

**It stays,** among the processes of one host. Another host [takes the turn](../a-generation-for-each-turn.md), and a waiting call keeps its timeout. These ways were weighed, and none was built:

| way | why not |
| --- | --- |
| Block signals during a commit | `SIGSTOP`, a debugger and a frozen container cannot be blocked. |
| Commit in a child process | Ctrl-Z and schedulers stop the whole group. |
| Wake or kill the holder | It is another user's program, and was stopped on purpose. |
| [Put new files in place of its own](../../docs/internals/folder.md#hosts) | SQLite opens and deletes the WAL by its path, so a pause as it opens or closes would still block, as would a pause of the process that replaces them. A slow sync looks like a pause, so healthy stores would have their refs replaced under every open process. |
| [A file for each commit](../a-folder-on-two-hosts.md#options) | It would end this, but is a new ref store and a new format. |

**Test.** `test_so_does_one_behind_a_paused_writer`, in `tests/client/test_hung_folder.py`.
