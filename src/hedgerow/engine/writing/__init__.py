"""Planning writes, merges and changes of names. `engine.landing` lands what they propose.

Nothing that is planned here is visible until it lands, and a refused plan changes no branch. Start at `writes`, then
`draft` and `merges`, which say why a plan is right. `rows` and `keys` join cells into a draft, and `undo` and
`subsets` take them away. `naming` makes and deletes branches and pins, and `merged` says when a delete loses nothing.
"""
