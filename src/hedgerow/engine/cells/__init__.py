"""Cells: a sample's row, or one of its keys. Which revision of each does a commit hold?

`lookup` finds a cell by asking the index. `row_revisions` and `value_revisions` read the stored ones, and `old` adds
what earlier formats did not store. `reruns` says when equal work can just be left out.
"""
