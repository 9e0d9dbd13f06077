# A moved clip keeps an omitted time

**Found by** a model that tested the connectors.

**It showed** as a row that ended before it started, after a correction gave `start` and `duration` but no `end`.

**Cause.** `--replace` kept every column that a line omits.

**Fix.** A line with audio clears the times that its new start or length contradicts.

**Test.** `tests/corpus/test_moved_clips.py`.
