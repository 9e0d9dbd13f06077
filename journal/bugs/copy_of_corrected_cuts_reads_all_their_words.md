# A copy of corrected cuts reads all their words

**Found by** a model that tested the last fixes of copies and exports.

**It showed** as 19.8 s for a copy of 10,000 aligned cuts that had been given a `split` column. Without that correction it took 0.9 s, and 0.7.0 took 0.5 s.

**Cause.** `cuts._settled` splits the words of every row that has a past, also if no words ever changed.

**Fix.** A cut is passed over if all its rows have the same words and supervisions. The script's corrected copy then took 0.4 s.

**Test.** [A script](scripts/copy_of_corrected_cuts_reads_all_their_words.py).
