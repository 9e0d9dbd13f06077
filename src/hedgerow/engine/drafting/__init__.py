"""A commit in the making, which writes, merges and undos all fill in the same way.

Nothing that is planned here is visible until it lands, and a refused plan changes no branch. Start at `draft`, which
says why a plan is right. `rows` and `keys` join cells into it, by the rules of `engine.rules`.
"""
