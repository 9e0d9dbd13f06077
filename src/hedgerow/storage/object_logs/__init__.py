"""A node's objects: the small ones are appended to a log for each epoch, and the rest are files.

`records` frames objects and finds them again, `listing` indexes a log, and `objects` is the store.
docs/reference/format.md specifies the log.
"""

from hedgerow.storage.object_logs.objects import LoggedObjects

__all__ = ["LoggedObjects"]
