# One seal, and two times for a commit

**Problem.** [Answers about a time](answers-about-a-time.md) left two wrong answers. After `snapshot(at=now)` by a clock that was set forward, later commits were dated in the future. And after `log(since=)` by such a clock, a commit could land in the span that it had covered, so a poller missed it.
The two tests demanded opposite dates from the same clocks: one field was both the order of commits and their date.

| option | verdict |
| --- | --- |
| Seals, polls, and the disk's clock between them, as in 0.8.0 | Each trades one wrong answer for the other. A host that is set forward takes its disk with it. |
| Questions never write | In a folder on busy cores, a poller missed 18 of 684 commits, against 0 of 632 with the write. |
| Refuse times after the last commit, as Delta Lake does | Not built. `at=now` and `since` are the common questions. |
| **One seal for every question. A stamp orders, and `time` dates** | Chosen. Polls and the disk's clock are deleted. |

- `time` is the stamp unless the writer's clock was over 2 s behind it. With the bare reading, right clocks would give a log whose times do not rise, and `at=commit.time` would often give the parent.
- The stamp keeps the old field's place in answers. Clients of 0.8.0 filter `since` by that field, so their pollers miss nothing either, unless their clock is ahead of a cluster's. They show the stamp as the date.
- A writer that was paused after it read its clock also finds a later stamp or seal. That is no disagreement, so the queue's clock is asked too, unless the planner had already seen that stamp.
- 0.8.0 raised a recorded clock to the seal, which kept answers by recorded clocks from changing. But then, once a fast seal had passed, the span before it got the old head with no word. Now the reading is kept as it is, and the commit records the seal beside it.

**A wrong guess.** We first stamped a proposal anew whenever a seal had overtaken it, as 0.8.0 did for polls. Readers of the present then saw no commit between the first and the last, in all four seeds of `test_late_stamps.py`. Just after the seal is enough.

**Price.** One `log(since=)` by a clock a year ahead has `at=` and `until=` refused on that branch for that year. Name a commit, or give its `stamp`. A slow writer looks the same, so it can turn an answer into a refusal, though never into another answer.

**No leap.** Recorded clocks at first still answered under a stamp over 30 days ahead. But a host whose clock is slow sees the same after a quiet spell, and got a commit from after the time that it asked about. The rule is deleted, so one *write* by a fast clock now has the price above too.
Two more guesses hid commits. A reading from before the previous stamp was ignored, which was wrong once a fast host had written twice. And `clock` keeps only the latest reading, so a second fast host hid a right one. Commits now record the readings that `clock` misses, as `set_back`.
A question hops over one such run at a time, and a single wrong clock makes none. The price: a write by a clock a year behind has that year refused, except at stamps.

**Left.** A wrong clock gives its own commits wrong dates.

## The rules, as of 0.9.0

If those that answer differ by over 2 s, and are too few to outvote each other, a newly started node answers `Unavailable` to writes, questions about a time, and tokens that may have expired.

**Stamps** order commits: each is later than its parents'. A commit is stamped before it lands. So any question about a time after a branch's head, and any `log(since=)`, **seals** the ref with that time.
That fails the swaps under way, and every later commit is stamped after the seal, whatever its writer's clock. A reader that cannot write, as of a backup or a full disk, is refused beyond both head and seal, and told the head's id.

So a fast clock's stamp or seal passes on to later commits. A writer whose own clock is over 2 s behind its stamp records that too, and `Commit.time` shows it.
`since` goes by stamps, so a poller misses nothing, though it may see a commit again. For that, a log's present is the later of the store's clock and the caller's: it waits up to 30 s for the latter, and is refused beyond. `at` and `until` are refused between such a commit's time and its stamp, and while the next stamp is over 2 s in the future. The stamp of a commit, and the seal that one followed, are always answered.
