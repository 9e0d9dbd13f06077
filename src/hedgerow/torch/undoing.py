"""A trial pass must leave no trace in what decides the real one."""

import random
from collections.abc import Callable, Iterable
from contextlib import suppress
from types import CellType, FunctionType
from typing import Any

import numpy as np
import torch

_DEPTH = 4
_MOST_MEMBERS = 1000


def chance_as_now() -> Callable[[], None]:
    """What puts the global generators back."""
    states = random.getstate(), np.random.get_state(), torch.get_rng_state()

    def undo() -> None:
        random.setstate(states[0])
        np.random.set_state(states[1])
        torch.set_rng_state(states[2])

    return undo


def attributes_as_now(holders: Iterable[object]) -> Callable[[], None]:
    """What puts back their attributes, and the small containers and closures among those."""
    copies: list[tuple[Any, Any]] = []

    def note(each: Any, depth: int) -> None:
        members: Iterable[object] = ()
        if type(each) is FunctionType:
            members = each.__closure__ or ()
        elif type(each) is CellType:
            with suppress(ValueError):  # It is empty.
                copies.append((each, each.cell_contents))
                members = [each.cell_contents]
        elif type(each) in (dict, list, set) and len(each) <= _MOST_MEMBERS:
            copies.append((each, each.copy()))
            members = each.values() if type(each) is dict else each
        for member in list(members) if depth else ():
            note(member, depth - 1)

    def undo() -> None:
        for each, copy in copies:
            if type(each) is CellType:
                each.cell_contents = copy
            elif type(each) is list:
                each[:] = copy
            else:
                for key in set(each) - set(copy):
                    each.pop(key) if type(each) is dict else each.remove(key)
                each.update(copy)

    for holder in holders:
        note(holder if type(holder) is FunctionType else getattr(holder, "__dict__", None), _DEPTH)
    return undo
