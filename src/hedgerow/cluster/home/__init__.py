"""The `home` role: state that one node keeps in memory for all. Losing it costs only repeated work.

`enrich` coordinates runs of enrichment, and `board` holds the answers that readers share. The same process adds up
its node's metrics (`front.metrics`), and on the leader's node it runs the branches' queues (`journal.homes`).
"""
