"""The client's way to a cluster. Start at `remote`, which sends over a `connection` to one of the `nodes`.

A request that may have arrived, and got no answer from hedgerow itself, raises `Unavailable`. The session then sends
it again under the same op id.
"""
