"""Backing a store up, and restoring it. docs/internals/collector.md gives the argument.

A `cut` is the refs at one instant, and `contents` lists the objects that it needs. `passes` copies those from a store
that goes on changing. Only then do `saving` and `restoring` write the refs, which is what makes the copy a store.
`operations` tells whether a run would replace the only copy of a write.
`increments` lets a run build on the last, and `garbage` gives up lost objects that no ref holds.
`checked` finds what has been lost from a backup since its last run.
`promoting` makes a store of a backup, in place.
`filling` is the receiving store's side of a restore, and `sealed` keeps a backup from being written to.
"""
