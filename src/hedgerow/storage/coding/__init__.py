"""Erasure coding: an object as fragments, any k of which give it back. Nothing here does I/O.

`codec` is the arithmetic, `pieces` cuts an object and finds a range of it, and `fragments` is the stored form.
"""
