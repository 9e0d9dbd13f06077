"""Reading a snapshot with Ray Data, and attaching a dataset's columns as keys. It needs the extra `ray`.

`attach` returns `added`, `unchanged` and `suppressed`, as of each task's last run.

NumPy arrays of one shape become fixed-size lists. Return those of several shapes as lists.
"""

from hedgerow.ray.sink import Attached, attach
from hedgerow.ray.source import read

__all__ = ["Attached", "attach", "read"]
