# A reverted merge ends a withdrawal that 0.6.0 noted

**Found by** a model that tested undoing and imports.

**Promise.** The revert of a merge ends no withdrawal that another branch has by its own route.

**How it shows.** Under 0.6.0, a trunk reverts a row and then removes its id. An older fork now merges the trunk, reverts that, and is merged. The row returns to the trunk with no conflict. Release 0.7.0 does the same. If a later release made the removal, the merge is refused.

**Cause.** Probably, by reading: such a withdrawal has the time 0, which `routes.held_apart` drops, so `renewals` never renews it.

**Open.**
