import numpy as np
import numpy.typing as npt

from hedgerow.format.claims import I64

def place(slots: npt.NDArray[np.int32], pages: I64, used: int, numbers: I64, out: I64, may_add: bool) -> int:
    """Writes each number's place to `out`, and returns how many pages are now used.

    A page is for eight neighbouring numbers, and the first stands for any that is absent. There must be twice as many
    slots as pages, and a power of two.
    """
