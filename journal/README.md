# Design decisions

Each entry gives a problem, the options that were tried with their figures, and the choice. Entries are history: they keep the names, paths and figures of their
day. [The manual](../README.md#documentation) describes today's product. Start with [the way from the baseline](from-the-baseline.md), and then [the layout](layout.md).

A section that is headed "as of 0.9.0" has the finer steps and corner cases of that release, which the manual leaves out.

**Stands** means that the code still works this way. **In part** and **replaced** say what took its place. A **record** holds measurements and decides nothing.

[`bugs/`](bugs) has an account of each bug that testing found in 0.5.0 or since, fixed or open. The testers were models.
Leads that changed nothing are in [leads-losses](leads-losses.md), [leads-merges](leads-merges.md), [leads-copying](leads-copying.md), [leads-imports](leads-imports.md) and [leads-stalls](leads-stalls.md). Those of 0.8.0 are in `leads-080-*.md`.
[`unreleased/`](unreleased) is the journal of [work that was not released](../experiments/README.md#work-that-was-not-released).

## Commits, merges and undoing

| entry | decision | status |
| --- | --- | --- |
| [layout](layout.md) | A commit is a set of segments, and overlap is found at the write. | Stands, but masks have replaced its rewriting of overlaps. |
| [layout-against-keyed-tree](layout-against-keyed-tree.md) | Segments in order of arrival, and no tree keyed by id. | Stands |
| [masks-and-premises](masks-and-premises.md) | Overlap is masked out, and a stale plan is mended in parts. | Stands |
| [merge-queue](merge-queue.md) | Merges land through a queue. | Stands. The queue now runs beside the journal's leader. |
| [merges-in-bulk](merges-in-bulk.md) | A large merge copies leaves, and lands as a prepared tree. | Stands |
| [crowds-of-merges](crowds-of-merges.md) | A merge that must wait its turn plans once more at once. | Stands, on a simulation alone. The bad day missed its aim. |
| [cells-that-only-grow](cells-that-only-grow.md) | A cell is sets that only grow, and a merge is their union. | Stands. Bulk work now goes by shapes. |
| [shapes-of-cells](shapes-of-cells.md) | The rules run once for each shape of cell. | Stands |
| [reverted-merges](reverted-merges.md) | Which merges a reverted merge refuses. | Stands |
| [work-left-out](work-left-out.md) | A merge counts what a reverted merge keeps out. | Stands |
| [partial-corrections](partial-corrections.md) | A replace changes only the columns that it gives, and a result goes with its inputs. | Stands |
| [superseded-names](superseded-names.md) | What was superseded stays superseded. | In part: an equal write no longer gains a name. |
| [old-cells](old-cells.md) | The code for the cells of earlier formats is one package, which a new store never enters. | Stands |
| [linked-pasts](linked-pasts.md) | A revision links to its past, and does not copy it. | In part: a replacement is named by its content and what it supersedes. |
| [undo](undo.md) | A removal keeps out what it removed, by content. | In part: its exceptions ended with cells that only grow. |
| [lineage](lineage.md) | A commit shares a growing set of its sources, functions and filters with its parent. | Stands |
| [restricting-a-prefix](restricting-a-prefix.md) | A mark in a ref's line says what is restricted, and one key keeps the sums of the log. | Stands |
| [ray-and-buckets](ray-and-buckets.md) | Ray's sink looks again only after a conflict, and `bucket` is XXH64 in Python. | Stands |
| [subsets](subsets.md) | A subset has seen only what it holds. | In part: it now keeps removals too. |
| [subsets-keep-removals](subsets-keep-removals.md) | A subset keeps removals, a revert needs its whole commit, and a detach takes what the branch has. | Stands |
| [subsets-by-the-index](subsets-by-the-index.md) | A small subset asks the index for its values, and fronts divide a large one. | Stands |
| [undoing-whole-keys](undoing-whole-keys.md) | A whole key is undone by ordinary removals, whose links count up. | Stands |
| [a-withdrawal-is-a-marked-removal](a-withdrawal-is-a-marked-removal.md) | A withdrawn id stays out of imports, merges and reverts. | Stands |
| [times-follow-landings](times-follow-landings.md) | A write and a removal are dated in the order in which they land. | Stands |
| [a-place-is-part-of-the-payload](a-place-is-part-of-the-payload.md) | A row that moves in its recording loses its keys. | Stands |
| [stale-keys](stale-keys.md) | Each batch records its inputs and commit, and a search for stale values starts from the last check. | Stands |
| [what-counts-as-merged](what-counts-as-merged.md) | A branch is merged while a living branch holds it. | Stands. Forks have places of their own in a merge record. |
| [finding-commits](finding-commits.md) | Commits are found by time and short id, with nothing more stored. | In part: short ids come from ledgers and op records, not from a listing. |
| [joining-resubmissions](joining-resubmissions.md) | A resubmission waits for the running attempt. | Stands |
| [struct-order-and-extensions](struct-order-and-extensions.md) | Struct fields match by name, and Arrow's extension types stay. | Stands |
| [copy-builds-on-a-twin](copy-builds-on-a-twin.md) | A copy builds on an earlier copy. | In part: twins stand, and the replay has gone. |
| [copy-sends-names-of-payloads](copy-sends-names-of-payloads.md) | A payload that neither the pin nor the receiver had travelled as its hash. | Undone: it [lost imports](bugs/import_is_acknowledged_without_its_audio.md). |
| [copy-refuses-old-payloads](copy-refuses-old-payloads.md) | A copy refuses to send a payload that the earlier copy kept back. | Replaced: a copy carries content. |
| [copy-carries-content](copy-carries-content.md) | A copy merges the pins that both stores have, and writes the pin's content over them. | Stands |
| [notes-that-versions-share](notes-that-versions-share.md) | Notes of reverts and detaches are typed, in tries that versions share. | Stands |
| [what-a-copy-cannot-know](what-a-copy-cannot-know.md) | A copy names the fields with replaced words, and every pin that it cannot correct. | In part: doubtful cuts are refused. |
| [reviews](reviews.md) | A review is the merge on a scratch engine, which spills to a file, and a sample has each kind of change. | Stands |
| [doubtful-cuts](doubtful-cuts.md) | A cut that may hold replaced words is refused, and no word is searched for. | Stands |
| [a-copy-refuses-what-it-cannot-carry](a-copy-refuses-what-it-cannot-carry.md) | Stale values, doubtful cuts and undos that would stay behind stop a copy before it pins. | Stands |

## The index

| entry | decision | status |
| --- | --- | --- |
| [where-the-index-lives](where-the-index-lives.md) | One index for the store, outside the commits. | Stands. Not every zone has a copy now. |
| [native-module](native-module.md) | The index is written in C. | Stands. Its figures are of an earlier layout. |
| [index-layout](index-layout.md) | A table in memory, and packed runs. | In part: tags have replaced its layout for ids. |
| [one-table-or-runs](one-table-or-runs.md) | Runs keep short tags of ids apart from their entries. | In part: a node now guides probes through its runs, and seldom merges them. |
| [twins](twins.md) | Segments that make the same claims are indexed once. | Stands |
| [which-index-answers](which-index-answers.md) | Every copy of the index is told, and the quickest is asked. | Stands for a quiet cluster |
| [what-a-shard-costs](what-a-shard-costs.md) | Held announcements, and prefetches in bursts. | Stands. Two copies at any size were undone. |
| [guides-to-runs](guides-to-runs.md) | Probes are guided through unmerged runs, so a claim is written once. | In part: one-guide replaces its filters. |
| [one-guide](one-guide.md) | One filter answers for all runs, and fronts keep to first holders through common stalls. | Stands |
| [crowds](crowds.md) | Reruns with other cuts get a lane of their own. | Stands. A crowd now starts at 16 matches a cell, not eight. |
| [stalls-on-one-disk](stalls-on-one-disk.md) | The index paces its writes. | Stands |
| [values-by-address](values-by-address.md) | Values lie on disk by producer and address. It replaces the values of index-layout and guides-to-runs. | Stands |
| [an-index-that-starts-at-any-age](an-index-that-starts-at-any-age.md) | A run keeps only its newest checkpoints and holders. | Stands |
| [runs-as-objects](runs-as-objects.md) | The index's runs are stored as objects, and searched before they are copied. | In part: holders no longer copy in turn. |
| [the-first-answer-after-a-loss](the-first-answer-after-a-loss.md) | Emptied holders deal a share's slots among them, and repair pauses until they have one copy. | Stands |
| [the-index-by-rounds](the-index-by-rounds.md) | A busy front sends each share one message a round, and keeps to its first holder. | Stands |
| [a-share-for-op-ids](a-share-for-op-ids.md) | Archived op ids have a share of the index to themselves. | Stands |
| [standbys-build-their-own-runs](standbys-build-their-own-runs.md) | A standby appends claims unhashed, and writes its own runs. To copy them costs as much, and wire. | Stands |
| [index-shares](index-shares.md) | Three copies of the index, in shares that move. | Stands |

## The metadata store

| entry | decision | status |
| --- | --- | --- |
| [a-journal-of-batches](a-journal-of-batches.md) | The refs are a replicated journal, and etcd only names its leader. | In part: etcd has gone. |
| [calls-to-the-leader](calls-to-the-leader.md) | Calls reach the leader through funnels, and merges land in its process. | In part: first reads are still unconfirmed, but the funnels are gone and the queues have left the leader. |
| [a-leader-that-only-orders](a-leader-that-only-orders.md) | Guesses replace reads, and the queues run beside the leader. | Stands |
| [relays](relays.md) | Relays to the leader through each node's `home`, and a map that lies in pages. | In part: the relays were removed. |
| [riding-packs](riding-packs.md) | Small packs ride in the journal, but not in a folder. | Stands |
| [disposable-etcd](disposable-etcd.md) | etcd is thrown away whenever it is in doubt. | Replaced: the members elect their leader. |
| [elections-without-etcd](elections-without-etcd.md) | Candidates take turns by rank, and a refusal ends a split vote. | Stands |
| [away-seats](away-seats.md) | A cold start skips members that the others have marked away. | Stands |
| [founding-once](founding-once.md) | Empty disks found a cluster only where that can be recorded, or by a command. | Stands |
| [leaving-etcd](leaving-etcd.md) | How 0.3.0's refs are read out of etcd. | Stands |
| [cluster-time](cluster-time.md) | Commits take the time of most nodes. | Stands |
| [answers-about-a-time](answers-about-a-time.md) | A time is answered only behind a later head or a seal. | In part: polls and the disk's clock are gone. |
| [one-seal](one-seal.md) | Every question seals. A stamp orders commits, and the writer's clock dates them. | Stands |
| [chained-swaps](chained-swaps.md) | Several swaps of one trunk in flight. | In part: they went with etcd, and came back when the queues left the leader. |
| [one-voter-for-each-zone](one-voter-for-each-zone.md) | A zone has one seat in the journal, which an election gives to one process. | In part: seats now go by machine. |
| [cut-links](cut-links.md) | A node that is cut off declines work, and callers avoid one that failed. The leader stays. | Stands |
| [changing-machines](changing-machines.md) | Commands change one map in the journal, and a machine gets its share only once it runs. | Stands |
| [changing-voters](changing-voters.md) | A term's opening batch adds or removes one voter. | Stands |
| [batches-in-bulk](batches-in-bulk.md) | Only the quickest majority, and one more, get each batch at once. | Stands |
| [ancestry-of-journals](ancestry-of-journals.md) | Journals are compared by their ancestry. | Stands |
| [two-votes-in-a-zone](two-votes-in-a-zone.md) | A zone may fail while its vote passes. | Stands |
| [two-of-three-must-wait](two-of-three-must-wait.md) | Two waits that no rule can end safely. | Stands |

## Objects, garbage and backups

| entry | decision | status |
| --- | --- | --- |
| [reading-without-the-flag](reading-without-the-flag.md) | Where `RWF_NOWAIT` is refused, `mincore` says what is cached. A file system with no size is not full. | Stands |
| [replicas-or-s3](replicas-or-s3.md) | Built-in replicas by default, and S3 as an option. | Stands |
| [files-or-packs](files-or-packs.md) | Small objects share a file. | Stands |
| [audio-by-hash](audio-by-hash.md) | Large payloads lie apart, in parts that claim their hashes. | Stands. An import now [verifies the parts that it names](bugs/import_names_lost_audio.md). |
| [writing-audio](writing-audio.md) | Parts go past the page cache, and give way to small writes. | Stands |
| [chosen-copies](chosen-copies.md) | Writers choose machines by trying several names. | Stands |
| [puts-in-rounds](puts-in-rounds.md) | A busy front calls each holder once for a round of puts. | Stands |
| [a-holders-costs](a-holders-costs.md) | Holders share syncs, drop pages behind a stream, and tidy after a peak. There are no stripes. | Stands |
| [three-copies](three-copies.md) | Five zones keep three copies, with spares. | In part: from five zones, objects are [coded](coded-objects.md). |
| [light-pages](light-pages.md) | Pages have light encodings, and claims are worked out from them. | Stands |
| [repair-and-wholeness](repair-and-wholeness.md) | Only a whole node may say that an object is absent. | In part: the catalog now outlasts a start. Repair works in batches, and covers spares. |
| [repair-in-batches](repair-in-batches.md) | Repair works in batches, and `gc` works on a full disk. | In part: the catalog now outlasts a start. |
| [refilling-several-disks](refilling-several-disks.md) | One reading of an object refills every disk that lacks a fragment. | Stands |
| [a-catalog-that-lasts](a-catalog-that-lasts.md) | A node's catalog, and its place in the others' feeds, outlast a start. | Stands |
| [marks-and-anchors](marks-and-anchors.md) | Refs, objects and index are tied together. | Stands |
| [a-folder-on-two-hosts](a-folder-on-two-hosts.md) | Hosts take turns to write a folder. | In part: generations have replaced the lock. |
| [a-generation-for-each-turn](a-generation-for-each-turn.md) | Each host's turn has its own copy of a folder's refs, and one rename passes it on. | Stands |
| [marks-for-pins](marks-for-pins.md) | A folder is stamped before a pin, a branch or a delete is acknowledged. | Stands |
| [erasure-codec](erasure-codec.md) | The erasure code is ISA-L's Cauchy code, from pyeclib's wheel. | Stands |
| [fragments](fragments.md) | Fragments are contiguous pieces, with one size for nearly full parts. | Stands |
| [cluster-map](cluster-map.md) | Rows are stored, and one function says whether an object is covered. | Stands |
| [coding-plan](coding-plan.md) | How the map, the mover and coded objects were divided. | Record |
| [a-folder-without-sqlites-locks](a-folder-without-sqlites-locks.md) | A folder's safety rests on locks of descriptors, and on copies that end where the WAL's index says. | Stands |
| [archive-by-reading-back](archive-by-reading-back.md) | Only what has been shown decides a deletion or a refusal. | Stands |
| [marking-from-op-records](marking-from-op-records.md) | The routine collector marks from op records. | Stands |
| [collections-that-fell-behind](collections-that-fell-behind.md) | A full collection remembers its survivors. | Replaced by counting-links |
| [parked-refs](parked-refs.md) | Idle refs move to sorted tables. | Stands. It now spares the journal's memory. |
| [incarnations](incarnations.md) | Work lands only in the store that it was prepared for, and files that are not ours are left alone. | Stands |
| [backups](backups.md) | A backup is one scan of the refs, and the objects that they name. | Stands. Objects now come in batches. |
| [backups-of-small-objects](backups-of-small-objects.md) | A backup asks for many objects at once, and syncs once. | In part: it now joins small objects. |
| [coded-objects](coded-objects.md) | Objects are coded as they are written, and a copy is the case k = 1. | Stands |
| [one-mover](one-mover.md) | A machine takes what it lacks, and one mover gives what is misplaced. | In part: it gives nothing up. |
| [moves-give-nothing-up](moves-give-nothing-up.md) | One guard judges changes, and only an operator accepts a loss. | Stands |
| [counting-links](counting-links.md) | A full collection counts links. | Stands |
| [backups-that-build-on-the-last](backups-that-build-on-the-last.md) | A backup joins small objects, and builds on the last run. | Stands |
| [checking-by-epochs](checking-by-epochs.md) | A check goes back a few epochs at a time. | Stands |
| [dividing-upkeep](dividing-upkeep.md) | One front follows the links, and the others vouch for packs. | Stands |
| [shelving-the-log](shelving-the-log.md) | The records of 1,024 old blocks lie in one object. | Stands |
| [rounds-that-keep-up](rounds-that-keep-up.md) | A round of the collector waits for no chore, and another takes over within seconds of its machine's silence. | Stands |

## Serving

| entry | decision | status |
| --- | --- | --- |
| [forking-the-roles](forking-the-roles.md) | A node's roles are forked from one process that has imported everything. | Stands |
| [huge-pages-after-a-fork](huge-pages-after-a-fork.md) | A busy worker collapses what it inherited into huge pages of its own. | Stands |
| [rolling-restarts](rolling-restarts.md) | A rolling restart waits until each node counts, and a stopping node hands its enrichment runs over. | Stands |
| [peer-calls](peer-calls.md) | One connection for each pair of processes, with a watchdog. | Stands. Clients now leave a silent node sooner. |
| [one-score-for-peers](one-score-for-peers.md) | One score orders peers, and one table has the timeouts. Puts and the index keep their measured times. | Stands |
| [one-question-a-request](one-question-a-request.md) | Ten requests replace three with switches, and what old clients send is converted. | Stands |
| [no-stall](no-stall.md) | Clients spread their calls by cost, elections start at once, and a starved leader resigns. | Stands |
| [crowds-of-workers](crowds-of-workers.md) | Handshakes wait their turn, TLS runs in C, and clients bear with a crowded node. | Stands |
| [overload](overload.md) | Requests wait their turn unread. | In part: classes have replaced its gates, and masks and premises changed its reservations. |
| [classes-and-costs](classes-and-costs.md) | Every request has a class and a cost, and a slow client holds nothing. | Stands |
| [scaling-out](scaling-out.md) | The bottlenecks from 9 machines to 49. | In part: the relay went with etcd. |
| [bound-by-packets](bound-by-packets.md) | On separate machines a cycle costs its packets, and the aim of 2,000 was missed. | Record. Packs now ride, and the funnels are gone. |
| [messages-a-cycle](messages-a-cycle.md) | Fewer messages in a cycle. | In part: claims are still announced, and the relay is gone. Guesses and chosen names, which it left, are now built. |
| [work-in-a-front](work-in-a-front.md) | Less work for each request, and batched commits in a folder. | Stands |
| [processes-on-a-node](processes-on-a-node.md) | A process for each role, and a front for each core. | Stands. Writers now gather on a few of the fronts. |
| [few-busy-fronts](few-busy-fronts.md) | Writers gather on as few fronts as their load needs, which send at once. | Stands |
| [sparing-the-leader](sparing-the-leader.md) | A wide cluster's leader tells clients under load to write through other nodes. | Stands |
| [loops-on-two-processors](loops-on-two-processors.md) | Hashing, sorting and prefetching that suit both AVX2 and AVX-512. | Stands |
| [handing-writers-over](handing-writers-over.md) | A front passes a writer's socket to a needed front before the TLS handshake. | Stands |
| [what-is-left-in-a-front](what-is-left-in-a-front.md) | Where a front's time goes, and what would not shorten it. | Record |
| [what-a-message-costs](what-a-message-costs.md) | Wake-ups and page faults are dear, so heaps lie in huge pages. | Stands |
| [the-plain-path](the-plain-path.md) | A fork's first write needs no draft and no queue, and every operation's wrapping is lean. | Stands |
| [overlapping-merges](overlapping-merges.md) | A merge that has rivals reads them ahead. | Stands |
| [what-a-cycle-executes](what-a-cycle-executes.md) | A front waits for memory, not instructions. It makes fewer calls, and an idle node does less. | Stands |
| [one-place-for-access](one-place-for-access.md) | One module rules on access. | Stands |
| [tokens-in-pickles](tokens-in-pickles.md) | A pickle holds no token. | Stands |
| [names-in-pickles](names-in-pickles.md) | A pickle names only the top of the package. | Stands |
| [enrichment-leases](enrichment-leases.md) | Enrichment leases live in one node's memory. | In part: deposits are gone. |
| [undoing-asks-revisions](undoing-asks-revisions.md) | Undoing asks a cell's revisions, and guesses nothing. | Stands |
| [checksums-in-a-folders-refs](checksums-in-a-folders-refs.md) | Rows have checksums, and the trees and the WAL are checked. | Stands |
| [proving-a-key-absent](proving-a-key-absent.md) | A folder's keys are in two indexes, which must agree at every read and commit. | Stands |
| [lent-room](lent-room.md) | On a full disk, SQLite is lent files that have their blocks. | Stands |
| [spare-runs](spare-runs.md) | Voters keep spare copies of the index's small runs. | Replaced by runs-as-objects |
| [screening-reverts](screening-reverts.md) | A revert notes which forks it can concern, and other merges pass over it. | Stands |
| [a-copied-removal-asks-the-index](a-copied-removal-asks-the-index.md) | A copied removal conflicts with every write that the copy lacks. | Stands |
| [what-a-late-copy-cannot-settle](what-a-late-copy-cannot-settle.md) | An older value that is copied second stays a conflict. | Stands |
| [no-deposits](no-deposits.md) | A result is committed before the next batch. | Stands |
| [room-for-reads](room-for-reads.md) | A request waits for the room of what it reads. | Stands |
| [swamped-holders](swamped-holders.md) | Abandoned questions are dropped, and repair gives way to the index. | Stands |
| [moves-and-deletions](moves-and-deletions.md) | A data folder has moved if its `lock` was opened, and is gone. | Stands |
| [noticing-a-suspension](noticing-a-suspension.md) | Each call says what the receiver's clock should read. | Stands |
| [bad-input](bad-input.md) | Bad input is refused before it is expanded. | Stands |

## Reading, training and importing

| entry | decision | status |
| --- | --- | --- |
| [read-path](read-path.md) | Pages are kept, and copied once. | In part: pages are now lighter, folders read on threads, and the store evaluates filters. |
| [native-page-reads](native-page-reads.md) | Pages are read and checked in one native call. | Stands |
| [looking-up-ids](looking-up-ids.md) | A page that was checked once is read by its blocks. | Stands |
| [reading-from-holders](reading-from-holders.md) | Clients fetch clips from their holders by a sealed plan, and `enrich` commits behind `fn`. | Stands |
| [what-a-clip-costs](what-a-clip-costs.md) | Batches are fetched in bunches, a silent holder is left early, and TLS stays OpenSSL's. | Stands |
| [importing-audio](importing-audio.md) | A folder's engine takes an import's chunks from the caller's memory. A cluster's imports are bound by their CPU. | Stands |
| [summands](summands.md) | A client sums a dead holder's range from k others, under pads that hide all other audio. | Stands |
| [read-cliffs](read-cliffs.md) | Tiny writes and unread columns do not slow a read. | Stands |
| [pages-of-the-log](pages-of-the-log.md) | Scattered rows read a page of the log each. | Stands |
| [bundles](bundles.md) | Scattered values are cached in row order. | Stands |
| [compacting-small-rows](compacting-small-rows.md) | Small segments of rows are copied into large ones. | Stands |
| [filters-that-skip](filters-that-skip.md) | A filter skips segments by statistics, and starts from another commit's answer. | Stands |
| [shared-filters](shared-filters.md) | A filter is fitted to its columns, bounded, and evaluated once for all readers. | Stands |
| [batches](batches.md) | A batch's number names its window. | Stands |
| [loaders](loaders.md) | A dataset finds its loader among its callers. | Stands |
| [corpus-import](corpus-import.md) | A corpus is read in two passes, and its segments are cut. | Stands |
| [the-audio-meant](the-audio-meant.md) | The importer stores the audio that a row means, or reports it. | In part: whole numbers need a unit, and are not tried against the audio. |
| [corrections-without-guesses](corrections-without-guesses.md) | A line with audio gives the payload and its place, one without writes its cells, and a dump is refused. | Stands |
| [lengths-with-their-rows](lengths-with-their-rows.md) | A clip's length lands in the commit of its row. | Stands |
| [cells-read-back](cells-read-back.md) | Inferred cells are read back, Series have one rule, and `enrich` has `types`. | Stands |
| [lightning](lightning.md) | A callback follows Lightning's trainer. | In part: only a plain loader resumes inside an epoch. |
| [a-loader-proves-its-place](a-loader-proves-its-place.md) | Inside an epoch, only a loader that proves its place resumes. | In part: the proofs went, and workers are still briefed. |
| [only-a-plain-loader-resumes](only-a-plain-loader-resumes.md) | Any other loader is refused inside an epoch, or unchecked. | Stands |
| [sources-in-one-version](sources-in-one-version.md) | An import notes each source's version at first sight. | Stands, and a source must now show one |
| [busy-sources](busy-sources.md) | A busy source is read again until the timeout, once for each piece of work. | Stands |
| [outputs-of-other-tools](outputs-of-other-tools.md) | Whisper's output, YODAS, saved datasets and attached manifests are read by facts in them. | Stands |
| [finding-the-parts-of-a-recording](finding-the-parts-of-a-recording.md) | A segment's entry lists the recordings that its ids name. | Stands |
| [text-in-the-place-of-audio](text-in-the-place-of-audio.md) | A pointer or an error page is reported, and other clips of unknown length are named. | Stands |
| [one-clock-for-audio](one-clock-for-audio.md) | Lengths and parts go by decoding from the start. | Stands |
| [times-that-nothing-recorded](times-that-nothing-recorded.md) | Where no key says that a row's times cut its clip, its file and its numbers do. | Replaced by new-audio-comes-with-its-times |
| [new-audio-comes-with-its-times](new-audio-comes-with-its-times.md) | A line that changes a row's audio gives all its times, or is reported. | Stands |
| [the-same-clip-under-another-id](the-same-clip-under-another-id.md) | An import stops at a clip that the branch has under another id. | Stands |
| [reads-in-a-long-log](reads-in-a-long-log.md) | Checked states are kept by leaf, in tables that have a budget. | Stands |
| [the-page](the-page.md) | Ticks stay in the browser, and a notebook embeds small clips. | Stands |
| [links](links.md) | Clients fetch linked audio, and absorbed bytes are rows of a hidden branch. | Stands |

## Testing and measuring

| entry | decision | status |
| --- | --- | --- |
| [lanes](lanes.md) | Tests that start processes or watch a clock run on cores of their own. | Stands |
| [fault-testing](fault-testing.md) | The promises are tested from outside. | The method stands, but its model is now that of the second checker. Its runs were of 0.3.0 and earlier. |
| [disagreements](disagreements.md) | Where two documents disagreed, the stronger reading holds. | Stands |
| [stricter-checkers](stricter-checkers.md) | A stall fails the fault test, and the audit demands one answer to each question. | Stands |
| [rulings-on-checks](rulings-on-checks.md) | Which checks are as strict as in 0.7.0, and as their promises. | Record |
| [a-second-checker](a-second-checker.md) | A checker is written from the documents alone. | Stands |
| [testing-the-laws](testing-the-laws.md) | The laws of merging are tested with no model. | Stands |
| [failed-syncs-and-changing-machines-in-the-tests](failed-syncs-and-changing-machines-in-the-tests.md) | Syncs fail, and machines change, under load and on the code as released. | Stands |
| [faults-while-machines-change](faults-while-machines-change.md) | The fault runs of 0.7.0 with changes of machines. | Record |
| [collector-simulation](collector-simulation.md) | The collector is tested in a seeded simulator. | Stands |
| [stricter-witness-on-subsets](stricter-witness-on-subsets.md) | The laws' witness demands each refusal on a subset's branch. | In part: the notes of missed undos have gone. |
| [ending-the-known-bugs](ending-the-known-bugs.md) | What the redesigns cost in lines and speed, what testers found in them, and what they left. | Record |
| [long-tests-first](long-tests-first.md) | One run on most cores, with the long tests first on half of the workers. | Stands |
| [benchmark-oracle](benchmark-oracle.md) | Every benchmark value is a function of its row number. | Stands |
| [bad-day-benchmark](bad-day-benchmark.md) | A mix in which half of the cycles overlap. | Stands |
| [where-the-time-goes](where-the-time-goes.md) | The main job at full size, beside the limits of its machines. | Record |
| [the-main-job-in-090](the-main-job-in-090.md) | The main job on one machine, in turn with 0.8.0 and the first version. | Record |
| [targets-of-090](targets-of-090.md) | Each target of 0.9.0, met or missed, with its figure. | Record |
| [the-lab-itself](the-lab-itself.md) | 4,000 worker processes on 800 million samples, with a machine lost. | Record |
| [separate-machines-of-0.5.0](separate-machines-of-0.5.0.md) | 0.5.0 against 0.4.0 on 3, 5 and 15 machines, with every run and the limits. | Record |
| [a-real-day](a-real-day.md) | A mix with teams, audio, readers and reruns, and counts of what a cycle sends. | Stands |
| [neighbours-measured](neighbours-measured.md) | Each aim for audio and busy neighbours, at two sizes. | Record |
| [history-measured](history-measured.md) | What months of history cost. | Record |
| [feature-timings](feature-timings.md) | Timings of the other features, before 0.3.0. | Record |
| [figures-up-to-0.3.0](figures-up-to-0.3.0.md) | The benchmarks and fault runs of 0.2.0 and 0.3.0. | Record |
| [figures-by-feature](figures-by-feature.md) | Figures taken as each feature was built. | Record |
| [round-figures](round-figures.md) | 0.4.0 against 0.3.0, with every run. | Record |
| [one-machine-figures-of-0.5.0](one-machine-figures-of-0.5.0.md) | 0.5.0 against 0.4.0, the baseline and other stores, with every run. | Record |
| [cost-of-the-corrections](cost-of-the-corrections.md) | The main job on 0.6.0, against 0.5.0. | Record |
| [lean-workers](lean-workers.md) | The benchmark's plan from an event loop, and the roofline of a cycle. | Stands |
| [what-coding-and-age-left](what-coding-and-age-left.md) | Their joint effect on the main job, what testers found, and what is open. | Record |
| [joining-modules](joining-modules.md) | Small modules are joined by subject, and private terms take the words of the field. | Stands |
| [fixes-from-unreleased-work](fixes-from-unreleased-work.md) | The fixes of the unreleased work that 0.8.0 lacked. | Record |
| [known-bugs-of-070](known-bugs-of-070.md) | What became of each known bug, and of those of the unreleased work. | Record |
| [rulings-on-checks-of-090](rulings-on-checks-of-090.md) | Whether the changed checks are as strict, and what broke in the rules for words, copies and time. | Record |
| [breaking-the-newest-rules](breaking-the-newest-rules.md) | What broke in the rules for sources, times, text and founding, and in the newest features. | Record |
| [recorded-check-of-090](recorded-check-of-090.md) | Crowds under faults, aimed at rounds and the stored index, judged against the promises. | Record |
| [recorded-check-of-080](recorded-check-of-080.md) | Recorded loads under faults, judged against the promises. | Record |
| [checks-of-the-090-release](checks-of-the-090-release.md) | Stores of every earlier format, 0.8.0's manual, and installs from a wheel and from git. | Record |
| [checks-of-the-080-release](checks-of-the-080-release.md) | Installs from a wheel and from git, and the examples of 0.7.0's manual. | Record |
| [cost-of-the-fixes-in-080](cost-of-the-fixes-in-080.md) | The main job is level, and undoing costs more. | Record |
| [a-writes-bytes](a-writes-bytes.md) | A write keeps its pages, fronts are filled further, and Python's collector rests. | Stands |
| [rounds](rounds.md) | Under load the leader commits on a beat, and each front sends one round of calls for it. | Stands |
| [cluster-version](cluster-version.md) | The map has a version, nodes refuse unknown fields, and upgrades go one node at a time. | Stands |

## Replaced

| entry | decision | status |
| --- | --- | --- |
| [etcd-at-a-thousand](replaced/etcd-at-a-thousand.md) | Sparing etcd at 1,000 cycles a second. | Replaced by the journal |
| [etcd-failover](replaced/etcd-failover.md) | Failing over between etcd's members. | Replaced by the journal |
| [two-witnesses](replaced/two-witnesses.md) | Believing etcd only when two members agree. | Replaced by the journal |
| [ref-store-recovery](replaced/ref-store-recovery.md) | Bringing etcd's members back safely. | Replaced by the journal, which keeps the rule that no disk is trusted. |
| [disk-lost-in-a-rejoin](replaced/disk-lost-in-a-rejoin.md) | Surviving a lost disk while an etcd member rejoins. | Replaced by the journal |
| [flood-after-a-pause](replaced/flood-after-a-pause.md) | Cutting etcd's connections after a pause. | Replaced by the journal |
