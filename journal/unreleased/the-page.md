# A page for listening

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Problem.** A model that worked through a week as a lab's data lead could hear a clip only by saving it with `get --payload`, one id at a time.

| choice | rejected | why |
| --- | --- | --- |
| Templates that escape by default, and 80 lines of script | A JSON interface, with the page built in the browser | The texts of `diff`, `log`, `history` and `status` are written once, in Python. Every view has an address. A policy forbids inline script, in case an escape is missed. |
| The standard library's threaded server | aiohttp | The client blocks, so each request needs a thread anyway. |
| A secret in the path, and no referrer | A cookie | Browsers send a cookie of 127.0.0.1 to every port there. |
| The browser decodes a clip once it is in view, for the player and the waveform | A picture from the server | That reads each clip twice, and libsndfile lacks AAC. The server only cuts a row out of its recording. |
| The browser asks for a WAV once it has failed to play a clip | A list of the containers that browsers play | It came first, and was wrong both ways: Chromium plays no WAV of GSM, ADPCM or doubles, and does play bare AAC. |
| Each node counts its merges, and the page plots their growth | Reading a trunk's log | At 2,000 merges a second, five minutes are 600,000 commits, of one trunk. The price is a plot that starts empty. |
| A filter's next page finds the earlier rows again | Counting all that pass | A count scans the whole column. So the page shows no total. |

## Times

`benchmarks/page.py`, in seconds until Chromium has loaded the page, the first time. One run, on a busy machine.

| | a folder's pin of 100 million rows | 3 nodes after 250,000 merges of ten rows |
| --- | --- | --- |
| Samples, from the start and from the middle | 0.26, 0.17 | 0.53, 0.17 |
| One sample, its history, the keys or the log | 0.12 at most | 0.14 at most |
| Branches and pins | 0.41, with 4,000 | 0.23 |
| A filter that many pass | 0.25 | **5.1,** then 0.33 |
| A filter that none passes | **4.3,** then 0.52 | |

A filter is evaluated for a whole span of rows at once, which on the aged store lies in tens of thousands of segments.
