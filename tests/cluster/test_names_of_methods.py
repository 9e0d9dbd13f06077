"""A process puts its handlers together from several modules, and one would silently hide its namesake."""

import sys
from collections import Counter

import hedgerow.cluster.worker.roles  # noqa: F401
from hedgerow.cluster.calls.methods import Method


def test_no_two_methods_of_a_role_share_a_name():
    modules = [it for name, it in sys.modules.copy().items() if name.startswith("hedgerow.cluster.")]
    methods = {id(it): it for module in modules for it in vars(module).values() if isinstance(it, Method)}
    counts = Counter((it._role, it.name) for it in methods.values())
    assert len(counts) > 30 and [name for name, count in counts.items() if count > 1] == []
