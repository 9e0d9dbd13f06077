"""PyTorch datasets over a snapshot. They need the `torch` extra."""

from hedgerow.torch.datasets import IterableDataset, MapDataset

__all__ = ["IterableDataset", "MapDataset"]
