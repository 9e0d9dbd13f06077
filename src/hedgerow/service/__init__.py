"""The requests that a store serves, over HTTP or in process: their messages, framing and handlers.

A folder and a cluster run the same handlers. Start at `messages`. A new request needs a class there, a function in
`handlers`, and a method in `hedgerow.client`. The names in `fingerprints` are stored, and must never change.
"""
