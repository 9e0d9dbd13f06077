"""Corpora in and out: the Python side of `hedgerow import`, `attach` and `export`.

Every file of a corpus is read or is named in the report (`inventory`). Start at `writes`, then `corpus`: it has
`detect` choose one of the `formats`, checks all rows in a first pass, and gives them in a second. `export` writes one.
"""

from hedgerow.corpus.export import export_snapshot
from hedgerow.corpus.model import Options, Problem, Report
from hedgerow.corpus.writes import attach_file, import_corpus

__all__ = ["Options", "Problem", "Report", "attach_file", "export_snapshot", "import_corpus"]
