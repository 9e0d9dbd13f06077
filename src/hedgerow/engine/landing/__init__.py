"""Landing: how a plan becomes a branch's head.

A proposal lands only on a head at which its premises hold, and is otherwise sent back to be planned again. The pack is
in or before the one transaction that moves the branch and saves the op records. That transaction is guarded, so two
queues for one branch cost time and lose nothing. Start at `queue`, then `batch`.
"""
