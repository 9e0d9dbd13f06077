"""The `front` role, which clients call: its HTTP server, tokens, admission and metrics.

A front holds only caches, so a client may turn to any other at any time. Start at `server`.
"""
