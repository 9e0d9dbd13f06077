# A late mark outranked a later seat

**What happened.** Before its release, the rule of [away seats](../away-seats.md) could lose an acknowledged write on five or more members, with two disks emptied.

A leader has committed D's vacancy, and is deposed without knowing it. It asks for votes to mark D as away, in a term above that of the seat which the others give D meanwhile. It gets no vote, and they commit a write with D.
A later candidate hears the old leader, and takes its mark for the latest seat. Its voters thereby forget that D came back. The write's other two holders lose their disks, and the cold start skips D, even while D answers.

**Why it was missed.** The proof said that a good disk "would know" that D had been seated again, and nothing kept that knowledge from being replaced.
On three members the old leader must itself vote for D's seat, and the model was only searched for three. The storms need two rivals to fail in one term, only one of whom heard D, and 3,000 never had that.
A model that tested the elections found it by asking what else can change a member's seats.

**The fix.** The mark says that one vacancy was committed, so it keeps that vacancy's term. Any seat that is given later outranks it. `tests/consensus/test_late_away_marks.py` plays the case on the real replicas.

**A late report did the same.** A voter checked only that its life and promise were as it had reported. But a cold start also goes by the report's seats, and by whether it was sound, and both can change within one promise.
So a member could report while its disk was bad, recover, and vote on that report after two others were harmed. The one good disk that knew of D's return was then not asked.
It takes a report that is late by a whole restart, and no storm met it. A second model found it by asking at what moment the proof counts the bad disks. A member now votes only if its whole standing is as reported. The same file plays both cases.

**The kind.** A fact was stamped with the time at which it was said, and not the time at which it was true.
