"""The refs of a folder or a backup, in SQLite. Start at `sqlite`. docs/internals/folder.md has the reasons."""
