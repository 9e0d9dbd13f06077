"""What a map promises, in words."""

from hedgerow.cluster.map.record import Layout, Map


def survives(map: Map, has_bucket: bool = False) -> str:
    """The failures that lose nothing once any move has ended, and what that takes."""
    staying = [it for it in map.machines if it.state in ("active", "dead")]
    zones, f = len({it.zone for it in staying if it.storage}), map.layout.f
    if not f:
        return "It survives restarts, but not the loss of a disk."
    cost = "" if has_bucket else _cost(map.layout)
    if zones == len(staying):
        return f"It survives the loss of any {f} of its {zones} storage nodes.{cost}"
    said = f"It survives the loss of any {f} of its {zones} zones, with all their nodes.{cost}"
    if f + 1 < len(staying) / 2:
        said += f" A minority is not covered: {f + 1} of its {len(staying)} nodes can be too many."
    return said


def _cost(layout: Layout) -> str:
    if layout.k == 1:
        return f" It keeps {len(layout.owners(0, 1))} copies of the data."
    return f" Audio takes {(layout.k + layout.f) / layout.k:.2g} times its size."
