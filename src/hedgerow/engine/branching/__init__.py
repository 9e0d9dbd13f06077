"""Making and deleting branches and pins, with `naming`, and the `subsets` that they may start from."""
