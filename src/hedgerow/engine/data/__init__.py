"""Segments: the log that numbers them, and reading values out of them.

A segment never changes, and its number is never given to another, so all that is read here may be cached. Every page
is checked before it is used. Start at `segment_log`, then `segments`, which reads through `pages`.
`bundles` is a quicker source for scattered values, and `rowset` says which rows are wanted.
"""
