"""Which release this process runs. It is read once, since another may be installed while a node serves."""

from importlib.metadata import version

RELEASE = version("hedgerow")
