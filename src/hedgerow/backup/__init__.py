"""Backing a store up, and restoring it. docs/internals/collector.md gives the argument.

A `cut` is the refs at one instant, and `contents` lists the objects that it needs. `passes` copies those from a store
that goes on changing. Only then do `saving` and `restoring` write the refs, which is what makes the copy a store.
`increments` lets a run build on the last, and `losses` does without what the store has lost.
`destination` is the backup's folder. It finds what has been damaged since the last run, and keeps readers from writing.
"""
