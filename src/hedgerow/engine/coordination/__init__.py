"""How processes keep out of each other's way. All of it only saves work: no answer rests on it.

A `lease` asks the collector to wait for slow work, and makes a resubmitted op id wait for its first attempt.
`answers` lets many readers share one computation, and `scheduling` keeps the slow ones from delaying the quick.
"""
