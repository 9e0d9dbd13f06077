"""Fault tests: clients that record what a store tells them, and a checker that holds the record to its promises.

Only hedgerow's public interface is used here. `faults/README.md` has the commands.

    scenarios -> client -> record -> history + model -> checks
    nemesis -> injections -> cluster, network, files, revisions
"""
