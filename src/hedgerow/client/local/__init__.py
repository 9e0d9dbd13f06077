"""The client's way to a folder: the engine and the service's handlers, run inside the caller's process.

Any number of processes on one host may open a folder. Start at `embedded`; `folder` puts the engine together.
"""
