"""How processes keep out of each other's way. All of it only saves work: no answer rests on it.

A `lease` asks the collector to wait for slow work, `joining` makes a resubmitted op id wait for its first attempt, and
`answers` lets many readers share one computation, and such computations take `turns`.
"""
