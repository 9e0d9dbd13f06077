# Puts go in rounds

**Problem.** Each put called up to twelve holders, with a future, a task and a synced append for each fragment. On 13 machines `blobs` took a quarter of a cycle's CPU.

**The design.** A round makes one call to each holder, which appends it with one write (`cluster/replicas/rounds.py`).
