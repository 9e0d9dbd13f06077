# A host that was killed as it took the turn stopped readers

**Found by** the model that designed the turns.

**It showed** as `Unavailable` for every reader with no right to write, until somebody with that right used the folder.

**Cause.** A closed generation may gain a late commit that a paused host's copy lacks, so nobody read it.

**Fix.** A host names its new folder after the revision that it has seen, and only then copies. A reader reads, lists those names, and answers if none has an earlier revision. A folder that it did not see is copied later, and so has all that it read. It still refuses if the old host committed after the new one looked and both have stopped, since it cannot know whether that commit will count, or if the new host runs 0.7.0.

**Test.** `tests/storage/test_passing_turns.py`, which pauses the new host at each of its steps beside a late commit.
