import numpy as np
from numpy.typing import NDArray

def find_order(numbers: NDArray[np.int64], order: NDArray[np.int64], /) -> bool:
    """Fills `order` with the stable `argsort` of the numbers. False if they lie too far apart for that."""
