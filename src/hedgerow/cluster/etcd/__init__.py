"""etcd, through its public interface alone: its command line and its JSON gateway.

It names the journal's leader and holds nothing else. The zones vote for terms themselves, so an etcd that forgets, or
that names two leaders, costs time and never a write.
"""
