"""Cells: a sample's row, or one of its keys. Which revision of each does a commit hold?

`lookup` finds a cell by asking the index. `row_revisions` and `value_revisions` read the stored ones, and `dating`
gives those of format 2 their times. `reruns` says when equal work can just be left out.
"""
