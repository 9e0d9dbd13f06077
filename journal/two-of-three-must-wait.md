# When two of three must wait

**Problem.** Two stories end with two intact machines that wait for the third. Both stay, since any rule that served would lose a write to one bad disk.

**C falls silent, and B restarts before C is marked away.** Consider another run. A is paused, B and C elect B and commit a write, C falls silent, and B restarts on a disk from before that. A's pause may have stopped its clocks. A and B then hold and hear just what they do in the story, and only C has the write.
Marking C away sooner shortens this case, and lengthens the next.

**C is marked away, and B dies as C wakes.** If A and C could go on, they could commit a write that B never hears of. A's disk then goes back, and C is off. A and B both say that C is away, so they start without it, as they must after a plain power cut, and the write is gone.

A promise to restart beside a dead machine, and one to count a returning machine at once, cannot both hold. `recover --without` ends either wait.
