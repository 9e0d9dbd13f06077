"""Reading commits: their rows and values, what they lack, how they differ, and where they came from.

A commit never changes, so any process gives the same answer for it, and a read may resume on another node. Start at
`reads`, then `selection`. Only the `bundler` writes, and what it writes is a cache.
"""
