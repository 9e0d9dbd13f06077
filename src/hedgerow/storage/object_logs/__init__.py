"""A node's objects: the small ones are appended to a log for each epoch, and the rest are files.

`records` frames objects and finds them again, `listing` indexes a log, `objects` is the store, and `held` reads it for
other nodes. docs/reference/format.md specifies the log.
"""

from hedgerow.storage.object_logs.held import HeldObjects
from hedgerow.storage.object_logs.objects import LoggedObjects

__all__ = ["HeldObjects", "LoggedObjects"]
