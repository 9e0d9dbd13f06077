"""Reading a snapshot with Ray Data, and attaching a dataset's columns as keys. It needs the extra `ray`."""

from hedgerow.ray.sink import Attached, attach
from hedgerow.ray.source import read

__all__ = ["Attached", "attach", "read"]
