"""Copies of what decides a loader's next batch, which stay as they are while it goes on."""

import io
import pickle
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import numpy as np
import torch
from xxhash import xxh3_128_digest

_LARGE_BYTES = 1 << 14


class Frozen:
    """A pickle that shares its large arrays with an earlier one. Most of a buffer is the same from step to step."""

    def __init__(self, value: object, earlier: "Frozen | None" = None) -> None:
        self._arrays: dict[object, pickle.PickleBuffer] = {}
        self._buffers: list[pickle.PickleBuffer] = []
        _Pickler(file := io.BytesIO(), self, earlier or self).dump(value)
        self._data = file.getvalue()

    def thawed(self) -> Any:
        return pickle.loads(self._data, buffers=self._buffers)

    def _is_in_band(self, buffer: pickle.PickleBuffer) -> bool:
        return not (self._buffers and buffer is self._buffers[-1])


class _Pickler(pickle.Pickler):
    def __init__(self, file: io.BytesIO, frozen: Frozen, earlier: Frozen) -> None:
        super().__init__(file, 5, buffer_callback=frozen._is_in_band)
        self._frozen, self._known = frozen, earlier._arrays

    def reducer_override(self, value: Any) -> Any:
        if not (name := _name_of_large(value)):
            return NotImplemented
        buffer = self._known[name] if name in self._known else pickle.PickleBuffer(pickle.dumps(value))
        self._frozen._arrays[name] = buffer
        self._frozen._buffers.append(buffer)
        return pickle.loads, (buffer,)


def _name_of_large(value: Any) -> object:
    if type(value) in (torch.Tensor, np.ndarray):
        with suppress(RuntimeError, TypeError, ValueError):  # Its bytes are not plain, or not in one piece.
            if (array := np.asarray(value)).nbytes >= _LARGE_BYTES and not array.dtype.hasobject:
                return (
                    type(value),
                    array.dtype,
                    array.shape,
                    array.strides,
                    xxh3_128_digest(array.data.cast("B")),
                )
    return None


class Shuffle:
    """Draws the order of a sampler that Lightning divides among the ranks. No loader's state has it.

    A loader may draw several times as it begins a pass, and the last order counts.
    """

    def __init__(self, indexes: Any) -> None:
        self._indexes, self._generator = indexes, indexes._sampler.generator
        self.state: torch.Tensor = self._generator.get_state()
        """From which the last order was drawn."""
        self.repeats = False
        indexes.reset = self

    def __call__(self) -> None:
        if self.repeats:
            self._generator.set_state(self.state.cpu())
        self.state = self._generator.get_state()
        type(self._indexes).reset(self._indexes)

    def close(self) -> None:
        vars(self._indexes).pop("reset", None)


def shuffles_of(loaders: list[Any]) -> Iterator[Shuffle]:
    for loader in loaders:
        with suppress(AttributeError):
            yield Shuffle(getattr(loader.batch_sampler, "sampler", loader.sampler).dataset)
