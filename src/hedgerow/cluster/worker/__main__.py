"""Sets up the interpreter, which must come before the imports that fill it. See `journal/what-a-cycle-executes.md`."""

import gc
import sys
from importlib.abc import MetaPathFinder

from hedgerow.cluster.worker import _arenas


class _NoPandas(MetaPathFinder):
    """Arrow imports pandas wherever it is installed. No role uses it, and it would be a third of an idle process."""

    def find_spec(self, name: str, *_: object) -> None:
        if name == "pandas":
            raise ModuleNotFoundError("a node does without pandas", name=name)


if __name__ == "__main__":
    _arenas.use_huge_pages()
    sys.meta_path.insert(0, _NoPandas())
    gc.disable()
    from hedgerow.cluster.worker import template

    template.fork_workers()
    gc.enable()
    from hedgerow.cluster.worker.roles import run

    run(*sys.argv[1:])
