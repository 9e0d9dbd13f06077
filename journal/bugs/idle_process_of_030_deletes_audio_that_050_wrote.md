# An idle program of 0.3.0 deleted audio that 0.5.0 wrote

**Found by** a model that tested the store for lost writes.

**How it showed.** A program that had made one pin, and then no call, deleted a later release's clips within about a minute.

**Cause.** 0.3.0 reads the format's version only as it opens a store, and its collector goes on in the background.

**Fix.** [Its commits now fail](collection_of_040_erases_audio_that_050_wrote.md), and a round begins with one.

**Test.** `tests/storage/test_earlier_releases.py`.

**It came back** with [generations](../a-generation-for-each-turn.md), on a shared mount: only the new generation got the trigger, and the old process went on with the file that it had open. The file that is left now gets it too.
A process of 0.3.0 on *another* host shares no index, and sees no trigger, as under 0.6.0. Stop it before upgrading.
With 0.3.0 itself on a second `bindfs` mount, a new object was gone within 150 s. It reads no page again that it has cached, so nothing in the file can stop it. That case is an expected failure.
