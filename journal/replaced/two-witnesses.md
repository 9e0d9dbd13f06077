# Believing etcd only when two members agree

*Superseded: etcd no longer holds the refs, and [is thrown away](../disposable-etcd.md) when in doubt.*

**Problem.** etcd's database has no checksums. Our checksum on each value cannot cover its revision, which is not known
before the write. Each member evaluates a transaction's guards against its own file, so one flipped revision makes that
member apply what the others refuse, or the reverse, and from then on it serves a history of its own. A review found this.
`tests/supervisor/test_confirmed_refs.py` makes the flip in a running member's file and shows that member, asked alone,
returning it.

| option | cost | why not, or why |
| --- | --- | --- |
| Compare hashes more often | a pass over the database | It shortens the window and never closes it. |
| Guard on values that hold a nonce, not on revisions | none at run time | Reasoned only. A flip could then turn only success into failure, so confirming the rare failures would do. But the collector orders keys by revision, so it needs a new format. |
| Store each key twice, and guard on both | half the keys in a transaction | Reasoned only. It too needs the failures confirmed, and covers nothing but that one field. |
| Send each commit to two members, made idempotent by a marker | twice the Raft log | Reasoned only. It saves a round trip, but a late twin outlives its marker. |
| **Two members vouch for every answer** | twice the calls, and one more round trip for a commit | Chosen. It assumes nothing about where the damage lies. |

**Reads** go to both at once, so they take no longer unless a write comes between the two. Only the later of two revisions
is safe to settle on: the earlier may be the damaged member's, and stale.

**The verdict.** Our first sketch confirmed a commit by reading back one of its keys. That says nothing about a refusal or
a transaction that only deletes. And a member that wrongly refuses does not advance its revision, so all its later revisions
are off by one, and "the same revision" means nothing. Writing one key on both branches cures both. The second member is
asked without a Raft round, since the past at a given revision does not change.

**Damage can be copied.** A rejoining member gets the leader's file, and two copies of one flip would agree.
`ref-store-recovery.md` has the answer to that.
