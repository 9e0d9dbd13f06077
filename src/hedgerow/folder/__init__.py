"""A store in a folder: the engine and the service's handlers, run inside the caller's process.

`hedgerow.cluster` is the engine's other host. Any number of processes on one host may open a folder.
Start at `embedded`; `opening` puts the engine together.
"""
