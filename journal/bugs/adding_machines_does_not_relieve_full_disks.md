# Adding machines did not relieve full disks

**Found by** a model that tested fragments and moves.

**How it showed.** The move stayed at 1%, and each keeper grew by up to 40 MB a second.

**Cause.** A gift comes before its drop, and could not use the reserve. One refusal ended the walk, which read and encoded the same batches again each second.

**Fix.** A gift that lets its holder drop as much may use half the reserve. A refusal is an answer, and defers one object. A mover reads nothing that it knows would be refused, and rests while it can place nothing.

**Test.** `tests/simulation/test_room_for_moves.py`.
