# What the simulation caught, and what it missed

The first version passed 400 seeds, and also passed 40 seeds with the full collection's second mark removed. Its
collector was as quick as the writers, so nothing moved during a scan. With a collector six times slower, and a
commit that hops between names against the scan, that planted bug is caught.

Random histories still reach narrow windows seldom, so a second suite stops one party at its calls to storage in turn.
Five safeguards were then removed, one at a time.

| removed | caught |
| --- | --- |
| Marking the heads in op records since the doubts | yes |
| Marking from packs too new for doubt | yes |
| The sweep's check that no other collector overtook it | yes |
| Erasing log entries before deleting objects | yes |
| Keeping op records until their epoch is swept | no: it only matters under a lease. It has its own test now. |

Requiring every patient client to get an answer found a real fault. Any lost call restarted a full collection from its
beginning, so under steady loss it did not finish, and a merge by commit id waited on its doubt for over a minute.
Its calls are now repeated. That lets a first try arrive late, so the fence is renewed before doubts are withdrawn.

No seed has shown a wrong answer from the engine.

## Doubts that outlive their collection

A call that names a doubted commit by its id waits. Through four restarts of all, one checker saw that last 93 s: each successor waited out the dead collector's lease,
then the dead operations' leases, and was killed before it decided. Reading the code showed worse: with nobody calling `gc()`, one killed keeper left the doubts until another's turn came, after 90 s or more.

- *The waiting request could fence the dead collection.* That bounds the wait at one lapse, but holds a request for 10 s, teaches the engine the collector's keys, and does not help once some doubts are final.
- *A doubt older than the current collection could count as void.* That needs no writes, and does nothing until there is a successor.
- **Chosen:** a successor first withdraws the doubts, and any keeper that sees doubts and a lapsed lease becomes one. It costs each keeper one read in 30 s.

Doubts cannot be withdrawn once some are final, since a pack's parent may then be gone. The collection's key says which stage it is in, and an older release's empty value reads as the cautious one.

**Our first version could lose data.** Calls are repeated, so a first try at withdrawing can arrive after the same collection has written its own doubts, under the same guard. A pack that escapes doubt can be pinned
after the second mark, and is deleted all the same. We saw it on rereading, before any run. The fence is now renewed after withdrawing, and `test_abandoned_doubts.py` fails without that.
It also changed the stage back at the end, with a swap that cannot be repeated, so one lost reply restarted the collection: 13.6 s against 1.6. Review found that. A successor now looks whether any doubts are left.
