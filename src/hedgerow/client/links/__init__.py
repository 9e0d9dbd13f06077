"""The client's side of audio that stays where it is. Only this package opens a source, and only to read it.

`fetching` is the one way from a link to its bytes, by `sources`. See also `admin.links`.
"""
