"""Calls between nodes. Only a holder of the cluster's secret is answered.

A call that raises `Unavailable` may have run, or may yet run. Start at `peers`, which chooses whom to ask, over a
`link` to each process; `serving` is the other end. A `methods.Method` gives both ends the types of a call. The index's
calls, the journal's, and those that carry objects are framed by hand.
"""
