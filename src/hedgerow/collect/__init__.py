"""The garbage collector. docs/internals/collector.md gives the argument for its safety.

`routine` runs a round every half minute: it closes `epochs`, has `sweep` free what they never published, and moves
old keys to the `archive`, the log to objects (`logparts`) and idle refs to tables (`parking`). `full` frees what no
ref reaches, and `check` verifies what they do.

Every deletion rests on a fact that can never change again, so collectors may overlap, pause or crash.
"""
