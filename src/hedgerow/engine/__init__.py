"""The engine: operations over refs, objects and the index. A cluster and a folder run the same one.

A write stores a segment, gets its number from the log, asks the index for rivals, and lands a commit. It is
acknowledged only after one guarded transaction has moved the branch and saved the answer under its op id.

    writing, merging,   plan each kind of change. Start at `writing.writes`, then `drafting.draft`
    undoing, branching
    notes               what a commit remembers of reverts, detaches and repeated merges
    drafting            a commit in the making
    payloads            large payloads, which are stored apart from their rows
    history             which commit comes from which
    reading             read a commit
    cells               what a commit holds for an id or a key
    rules               which of two revisions of a cell stands
    operations          run an operation exactly once, and resolve the names that it is given
    core                `Engine`: the parts of an open store, which are made of all that follows
    landing             each branch's queue, which turns plans into commits
    graph               commits, and the content of each
    data                the log of segments, and reading their pages
    coordination        leases and shared work, which save time and decide nothing
    identity            whether these refs and these objects belong together
    sorted_tables       where idle refs are parked
"""
