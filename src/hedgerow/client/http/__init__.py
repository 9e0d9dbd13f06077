"""The client's way to a cluster. Start at `remote`, which picks a node and a `connection` to it.

A request that may have arrived, and got no answer from hedgerow itself, raises `Unavailable`. The session then sends
it again under the same op id.
"""
