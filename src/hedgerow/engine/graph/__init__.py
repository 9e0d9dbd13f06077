"""The commit graph. A commit never changes, so all that is read here may be cached.

`commits` reads and writes the packs that hold them. Start at `version`, which is the content of one commit.
"""
