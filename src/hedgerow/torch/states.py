"""Copies of what decides a loader's next batch, which stay as they are while it goes on."""

import io
import pickle
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import Any

import numpy as np
import torch
from xxhash import xxh3_128_digest


class Frozen:
    """A pickle that shares its arrays with an earlier one. Most of a buffer is the same from step to step."""

    def __init__(self, value: object, earlier: "Frozen | None" = None) -> None:
        self._arrays: dict[object, pickle.PickleBuffer] = {}
        self._buffers: list[pickle.PickleBuffer] = []
        self._names: list[object] = []
        _Pickler(file := io.BytesIO(), self, earlier or self).dump(value)
        self._data = file.getvalue()

    def thawed(self) -> Any:
        return pickle.loads(self._data, buffers=self._buffers)

    def equals(self, other: "Frozen | None") -> bool:
        """It may miss that two are equal, but never takes others for equal."""
        return other is not None and (self._data, self._names) == (other._data, other._names)

    def _is_in_band(self, buffer: pickle.PickleBuffer) -> bool:
        return not (self._buffers and buffer is self._buffers[-1])


class _Pickler(pickle.Pickler):
    def __init__(self, file: io.BytesIO, frozen: Frozen, earlier: Frozen) -> None:
        super().__init__(file, 5, buffer_callback=frozen._is_in_band)
        self._frozen, self._known = frozen, earlier._arrays

    def reducer_override(self, value: Any) -> Any:
        if not (name := _name_of(value)):
            return NotImplemented
        buffer = self._known[name] if name in self._known else pickle.PickleBuffer(pickle.dumps(value))
        self._frozen._arrays[name] = buffer
        self._frozen._buffers.append(buffer)
        self._frozen._names.append(name)
        return pickle.loads, (buffer,)


def _name_of(value: Any) -> object:
    if type(value) in (torch.Tensor, np.ndarray):
        with suppress(RuntimeError, TypeError, ValueError):  # Its bytes are not plain, or not in one piece.
            if not (array := np.asarray(value)).dtype.hasobject:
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


class Generators:
    """Those that a loader and its samplers were given. Its state may lack them, as torchdata's does."""

    def __init__(self, loader: Any) -> None:
        samplers = [getattr(loader, name, None) for name in ("sampler", "batch_sampler")]
        held = (
            getattr(it, "generator", None)
            for it in (loader, *samplers, getattr(samplers[1], "sampler", None))
        )
        self._all = list({id(it): it for it in held if isinstance(it, torch.Generator)}.values())
        self._has_workers = bool(getattr(loader, "num_workers", 0))

    def states(self) -> list[torch.Tensor]:
        return [generator.get_state() for generator in self._all]

    def restore(self, states: Sequence[torch.Tensor], is_inside: bool = False) -> None:
        """Inside a pass, a loader with workers may have drawn any way ahead, and is left as it is."""
        if len(states) == len(self._all) and not (is_inside and self._has_workers):
            for generator, state in zip(self._all, states, strict=True):
                generator.set_state(state.cpu())
