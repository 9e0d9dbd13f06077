"""Settings under which tiny histories take the paths of huge ones."""

import numpy as np

from hedgerow.engine.drafting import draft
from hedgerow.engine.merging import bulk
from hedgerow.engine.operations import preparing
from hedgerow.format import tree

IN_BULK = [
    # Both kinds of merge must cope with what the other leaves behind.
    (bulk, "is_worthwhile", lambda difference: difference.numbers.sum() % 4 != 0),
    (bulk, "MAX_ROWS", 5),
    (bulk, "_SEGMENTS_A_STEP", 3),
    (draft, "MOST_QUEUED_SEGMENTS", 4),
    (preparing, "PACK_BYTES", 100),
    (tree, "LEAF_BITS", 2),
    (tree, "LEAF_MASK", 3),
    (tree, "EMPTY_LEAF", tree.EMPTY_LEAF._replace(states=np.zeros(4, np.int64))),
]
