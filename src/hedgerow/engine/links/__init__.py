"""The store's side of audio that stays where it is. It never opens a source: clients do.

`absorbed` has the names that links may use, and what readers get. `drafting.absorbing` stores a link's bytes.
"""
