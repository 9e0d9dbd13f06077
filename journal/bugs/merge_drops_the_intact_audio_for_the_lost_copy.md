# A merge kept the trunk's lost audio, and dropped the job's intact copy

**Found by** a model that tested the healing of lost audio.

**It showed** when a part was lost, and a job imported only some of its clips on a branch that lacked those rows. The job could read them. After its merge, the trunk still could not.

**Cause.** A merge read no audio. It found the two rows equal by their keys and kept the target's, which named the lost part.

**Fix.** Where both sides' rows have the same audio in different places, the merge verifies both (`engine/payloads/mending.py`). If the row that wins names the lost copy,
it is stored again with the other's places. Its cell and the counts stay as they would have been.

Holding the source's row instead would have mended only equal rows, and an older branch's correction of the transcript would then have brought the lost copy back.
Looking for another copy on each failed read would mend pins too, but a reader has only the row, and that does not name the chunks of a long clip.

**Cost.** Such a merge has the parts of both sides hashed. Audio is stored once, so ordinary merges verify nothing. A mended row moves to the end of the scan.

**Tests.** `test_a_merge_brings_intact_audio_for_a_lost_copy` and the two after it, in `tests/behaviour/test_lost_audio.py`.
The audit's model also passed 700 random histories in which every pair of rows with one payload was mended.
