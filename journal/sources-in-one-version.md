# An import reads each source in one version, or stops

**The problem.** An import reads a source up to four times: to list a tar, to learn a rate, to compare a clip with the branch's, and to store it. Testers broke it between any two, and got wrong audio with status 0. Apart from that, the mirror of a bucket answered "absent" for all that it had not listed. No simulator had ever faulted an import's source.

## Versions and failures

| option | result |
| --- | --- |
| Stop at a bucket's outage, and nothing else | It passes both scripts of outages. A 403 or a 404 that is answered only once still brings a withdrawn clip back. |
| Stop at any failed read | One missing file would refuse a corpus, where the manual promises a report. |
| Carry a version in each place within a tar | It misses recordings that are cut, and manifests. |
| **Note each source's version at first sight, and a failure as one more version** | Chosen. Code that says "its row will be reported later" becomes right. |

A fault that may pass is tried again, and then raises `SourceChanged`. `InvalidInput` would have been wrong twice: it says that nothing was written, and the detection of formats swallows it. So a bad sector now stops an import, where it left out one row.
The ETag of each answer is compared, which needs no server to honour `If-Match`. A whole clip on a disk is usually read once, by the fast path, and is not noted.

## What the mirror lacks

Mirroring the three folders above a manifest could copy a whole bucket. A request for each row would be slow, and a listing of each folder unbounded. So each question lists one more page of its folder, and asks for its own key only while that listing is unfinished.
A listing that is forbidden means "unknown": the named file is read, and no search by name begins. Refusing instead would shut out credentials that are limited to one prefix, as it now does for Parquet alone.

## The check

`tests/corpus/test_corpus_faulty_sources.py` imports 32 corpora from a simulated disk and bucket, with a read failed or a source swapped at seeded places. Run once at every place, it found a bug in the first fix: a folder that could not be looked at was dropped from the search, and a namesake won.

## A source must show its version

The first design accepted weaker signs where the strong one was missing, and each left a wrong answer with status 0.

| what was accepted | what got through | now |
| --- | --- | --- |
| Another ctime with the same inode, to spare an import beside a `chmod` | A shard that `cp -p` overwrote in place gave each row another's audio. | Any change of the ctime stops the import. |
| With no ETag, the time, the size and a member's tar header | A tar whose members kept their names and sizes swapped their audio. | Listings and reads must carry an ETag. |
| Where a log may not be listed, its usual files, and marks in the Parquet | Iceberg's deleted rows, from files with no marks. | Parquet stops, unless `--skip _delta_log` is given. |

Hashing cannot replace the signs: the first pass reads a tar's headers and not its audio, so there is nothing earlier to compare with. The inode no longer counts, since FUSE may renumber a file, and a file that takes another's name has another ctime.
One `--skip` answers for all three kinds of table, or credentials for one prefix would meet three refusals in turn. A folder that may be entered but not listed needs none, since asking for the log by name shows that it is absent.
That takes the very name: when any pattern that fitted it counted, Spark's usual `--skip '_*'` hid the logs of Hudi and Iceberg. A log is looked for above a file's real path too, since a symbolic link to a partition hid it.

## A clip and its sidecars

Testers still got rows with one edition's words and another's audio. A sidecar's version was noted when its chunk was complete, up to 4,096 rows after it was read. It was checked again only if it had the stem of a whole clip, which missed VCTK's `x_mic1.wav` and NeMo's `text_filepath`. One that was deleted between two passes gave a row with no words.

Now the read itself notes the version, and a row carries the names of its own files, so nothing is matched by stem. Its clip is noted at the same moment, since `rsync` may replace the audio first. Each pass must pair a folder's clips with the same sidecars. Requiring the whole listing to stay was rejected: a log that is written beside the clips would stop the import. Of 52 such races, 44 had ended without `SourceChanged`.
A clip with no sidecar keeps its fast path. If the audio was replaced before its words were first read, nothing can show that.
