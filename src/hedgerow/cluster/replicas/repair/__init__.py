"""The background work that makes each object as the map wants it. docs/internals/repair.md has the reasoning.

A node's `keeper` lists its disk in a `catalog`, and compares that with its duties under the map.

What a machine lacks, it takes: it is `following` the feed of each other machine, and `fetching` what they offer.
What is in the wrong place or form is given: the `mover` finds it in a `census` or in its own catalog, and `placing`
carries out its `plans`, reads the result back, and orders drops. Both are `making` fragments in the same way.
"""
