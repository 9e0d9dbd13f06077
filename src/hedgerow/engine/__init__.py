"""The engine: operations over refs, objects and the index. A cluster and a folder run the same one.

A write stores a segment, gets its number from the log, asks the index for rivals, and lands a commit. It is
acknowledged only after one guarded transaction has moved the branch and saved the answer under its op id.

    writing, reading    plan a write or a merge; read a commit. Start at `writing.writes`, then `writing.draft`
    cells               what a commit holds for an id or a key, and the merge rules
    operations          run an operation exactly once, and resolve the names that it is given
    core                `Engine`: the parts of an open store, which are made of all that follows
    landing             each branch's queue, which turns plans into commits
    graph               commits, and the content of each
    data                the log of segments, and reading their pages
    coordination        leases and shared work, which save time and decide nothing
    identity            whether these refs and these objects belong together
    sorted_tables       where idle refs are parked
"""
