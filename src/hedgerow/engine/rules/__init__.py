"""The rules of merging and undoing. Nothing here does I/O.

Start at `merge_rules`, the only place that decides between two revisions of a cell. `rulings` applies it to many
cells, once for each of their shapes, and `questions` asks what undoing must know. `stored_cells` is their encoding.
"""
