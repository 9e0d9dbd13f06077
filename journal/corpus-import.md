# Importing a corpus

All times are for 100,000 clips of 8 kB, on a 32-core machine shared with other jobs. Its load average was between 20
and 110, so only figures from the same run compare. Later ones are in `figures-by-feature.md`.

## Two passes

Types must be settled for a whole corpus, in bounded memory, and a file that cannot be read should be refused before
the first write. So a first pass reads the manifests without audio. It cost 0.66 s and the second 0.42 s; a first pass
under 64 MiB is now kept, which cut the second to 0.01 s.

A rerun sends every row again and lets the store count what is unchanged. A checkpoint would be quicker, but would not
notice a clip that changed, or a branch that was made again.

## Segments are cut

Storing the recording under each of its segments multiplies its size by their number, and a trainer that reads
`payload` and `text` gets the wrong audio. So the payload is the cut, and `--whole-recordings` is the explicit
alternative. The WAV header is our own, so that a rerun gives the same bytes. Cuts of an MP3 at three offsets matched a full
decode, which was luck: see `the-audio-meant.md`.

## Where the time goes

The goal was half the speed of `tar`. Reading is not the limit: a small C function reads files without the GIL, and
eight threads load all the clips in 0.3 s, where `tar` takes 1.3 to 2 s. Writing is: `import_rows` alone, on batches
already in memory, took 3.8 to 5.6 s one at a time and 2.1 to 2.8 s four at a time.

| batches of 32 MiB | embedded | peak memory | three nodes, 30,000 clips |
| --- | --- | --- | --- |
| one at a time | 5.6 to 9.7 s | 486 MiB | 5.4 and 7.9 s |
| four at a time | 4.8 to 5.6 s | 913 MiB | 3.1 and 4.0 s |

Four at a time is the default. It gives up the order between batches, which `--in-order` restores. In another run, eight
at a time was no faster than four and took 1,385 MiB, and 16 MiB batches changed little.

A wrong guess was that the disk was the limit: a store on tmpfs was no faster. The process is bound by the GIL. The
largest share is `segment.encode`, which takes the GIL back for each 64 KiB page (3.2 thread-seconds) and holds it for
its `bytes.join` (0.7 s). A trial that joined with Arrow instead gave 4.4 to 5.0 s. The goal is met when the clips come
from disk, and missed when they are in the page cache.

## Quotes in files of tabs and bars

Reading them always as text misread files that a CSV writer had saved again: `"say ""hi"""` kept its quoting. Reading
them always as quoting loses Common Voice rows. The file now decides: quoting is honoured only if every quote in it is
where a writer would put it, and at least one is doubled.

A cell that holds a tab or a line break has no doubled quote, and its row was reported with no hint. Now quoting is also honoured
if the rows are even with it and ragged without. Common Voice's stray quotes leave them even without.

## Joining by name

VCTK lost its text with exit status 0, and VoxPopuli, GigaSpeech and FLEURS in tars were refused. A reader for each would have
been four more lists of names. Instead one index holds every clip under the corpus, loose or in a tar, by its stem. The danger is the wrong
clip, since `1.wav` is in every split. What lost:

- Any file of that name when a path is missing. `noisy/a.wav` would stand in for `clean/a.wav`, so the found path must end in the written one.
- The only file of that name. If `dev/2.wav` is lost, `test/2.wav` is the only one. A clip in another split's or manifest's folder is not taken.
- Any text whose name begins the clip's. That is right for `x_mic1`, and gives `talk_part1` the whole talk. Only a microphone's
  number is dropped, and other such files stop the import.
- Searching beside every table that is named alone. A table of ids 1, 2, 3 in a home folder would take its owner's music.
- A gzipped tar's bytes in the rows, or a small cache of unpacked tars. The first is unbounded for a chunk of Parquet rows, and the second
  unpacks a tar for each row of a shuffled table. A copy now lasts as long as the rows that point to it.

For 50,000 small FLAC clips on a busy machine (medians of three), a table of paths took 3.6 s before and 3.3 s after, and a bare folder 3.7 and
3.8 s. Joining them by name took 4.5 s.

## Which column is the id

FLEURS's `id` numbers the sentence, so most clips were refused as conflicts after the first of each had landed. Switching to another column
unasked lost: which column repeats depends on which shards are imported, so one clip could get two ids. The first pass keeps a hash of
each id, reads again only if one repeats, and stops if it has other audio. Rows that contradict each other about one clip are still reported singly, up to 1%.

Taking `segment_id` as the id, or nested clips as rows, gives other ids than before, and a rerun would have doubled the corpus. So the
branch is asked whether it holds the first row with that column as an ordinary one, and if so it stays one. An older import that lacks
that very row is not recognised. A folder with a list such as `train.scp` is asked about in the same way, by its clips' paths, before any pass.
That once took three passes: one by the list, and two as a folder. Choosing one reading for the whole corpus would be simpler still, but two tables
that were imported apart, one in each way, would then be doubled by a rerun of both.

A manifest may come from a stranger. So its shell commands run only with `--run-commands`, and a file that is not audio must lie within the corpus.
That check first covered whole payloads only. Reading the importer again showed two ways round it, NeMo's `text_filepath` and fairseq's `x.zip:offset:size`.

A list of ids is first tried as it stands, since an id may hold a comma or be `id`. Only if the store refuses that is it read as a table.
Variants of a table of segments found a fault that we had not known of: `NaN` in the first row hid the column of starts, and every row got its whole recording.

## What is reported, as of 0.9.0

Name only the manifests, or `--skip` a pattern: a name, or a path from the current folder or any in the corpus.

A tar that is damaged, joined by `cat` or padded by `tar -b` is reported, and read up to there. A header in another order stops the import.
Rows with NUL bytes, open quotes and repeated headers are reported. So is a Git LFS pointer, and HTML, XML or JSON that has an audio suffix or lies in a column of audio other than `payload`. An export's payloads may be any bytes.
Audio is reported if it ends before its header's exact length, or inside a page or frame of Ogg, AAC or AMR, or is a whole FLAC or Ogg clip that fails a checksum. So is a part that a block of zeros would shift. An MP3 with no Xing header, or a file from a pipe, states no length. Other damage goes unseen inside a clip, in a tar's last 11 KiB, or in a Parquet page with no checksum.

Whole files are stored byte for byte. `import/duration` is in seconds, and comes and goes with its row's audio. A rerun keeps a value that you replaced.
