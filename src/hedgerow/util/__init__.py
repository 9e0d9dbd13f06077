"""Helpers for the event loop, for threads and for TLS. They know nothing of stores."""
